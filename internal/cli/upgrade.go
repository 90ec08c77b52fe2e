package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/version"
)

func newUpgradeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Show each process's version and the cluster's",
		Long: `Show each process's version and the cluster's.

To upgrade, restart one process at a time with the new release. Until "longshore upgrade finish",
the cluster uses nothing new, and any process can go back to the old release in the same way.`,
		Example: "  longshore upgrade\n  longshore upgrade finish",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			state, err := await(ctx, a, a.Upgrade, &api.UpgradeRequest{})
			if err == nil && !env.json {
				err = env.listVersions(state.Processes)
			}
			if err != nil {
				return err
			}
			return env.result(objectOf(state), "\n%s", describeUpgrade(state))
		}),
	}
	command.AddCommand(&cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's version, after which no process can go back to the old release",
		Long: `Raise the cluster's version, after which no process can go back to the old release.

It changes nothing unless every node and coordinator is running the new release. It is safe to repeat.`,
		Example: "  longshore upgrade finish",
		Args:    cobra.NoArgs,
		RunE:    env.withAdmin(env.finishUpgrade),
	})
	return command
}

func (env *environment) listVersions(processes []*api.ProcessVersions) error {
	list := env.list("NAME", "ROLE", "VERSIONS", "RELEASE", "NOTE")
	for _, p := range processes {
		versions, release := "-", "-"
		if p.Versions != nil {
			versions, release = version.Format(p.Versions), p.Versions.Release
		}
		if err := list.row(objectOf(p), p.Name, p.Role, versions, release, p.Error); err != nil {
			return err
		}
	}
	return list.flush()
}

// finishUpgrade repeats its call until the processes have marked their data folders, and the cluster uses the new version.
func (env *environment) finishUpgrade(ctx context.Context, a *admin, _ []string) error {
	if err := a.requireOperator(); err != nil {
		return err
	}
	if _, err := a.reach(ctx); err != nil {
		return err
	}
	for deadline := time.Now().Add(reachTimeout); ; parallel.Sleep(ctx, time.Second) {
		state, err := a.Upgrade(ctx, &api.UpgradeRequest{Finish: true})
		switch {
		case api.ReasonOf(err) == api.Reason_REASON_REFUSED:
			return err
		case err != nil:
			return fmt.Errorf("outcome unknown: %w; before any process goes back, check that `longshore upgrade` allows it", err)
		case state.ClusterVersion == state.RequiredVersion:
			return env.result(objectOf(state), "%s", describeUpgrade(state))
		case time.Now().After(deadline):
			return fmt.Errorf("the upgrade is half finished. %s", describeUpgrade(state))
		}
	}
}

// describeUpgrade says where an upgrade stands, and what to do next.
func describeUpgrade(s *api.UpgradeResponse) string {
	text := fmt.Sprintf("The cluster is at version %d.", s.ClusterVersion)
	switch {
	case s.RequiredVersion > s.ClusterVersion:
		text += fmt.Sprintf(" It is changing to version %d, and no process can go back.", s.RequiredVersion)
	case s.NewestVersion > s.ClusterVersion:
		text += " Any process can still go back."
	default:
		return text + " No process that answers supports a later one."
	}
	if len(s.WaitingFor) > 0 {
		return text + fmt.Sprintf(" Once the new release works on %s, run `longshore upgrade finish`.", units.Some(s.WaitingFor))
	}
	return text + " All are ready for `longshore upgrade finish`."
}

// newestVersion is a process's cell in the column VERSION of `nodes`.
func newestVersion(v *api.Versions) string {
	if v == nil {
		return "-"
	}
	return fmt.Sprint(v.Newest)
}
