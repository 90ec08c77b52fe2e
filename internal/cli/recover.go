package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

func newRecoverCommand(env *environment) *cobra.Command {
	var (
		gone                        string
		shards                      []string
		catalog, force, dryRun, yes bool
	)
	command := &cobra.Command{
		Use:   "recover (--gone NAME | --shard ID | --catalog)",
		Short: "Go on without machines or disks that will never return",
		Long: `Declare that a node or coordinator will never return, so that nothing waits for it any longer.
Make sure that the process is stopped for good. To retire one that still works, use "longshore node remove".

If two of a shard's three disks are lost, --shard rebuilds it from the copy that is left.

If two or all three coordinators' disks are lost, start all three, with empty data folders where needed, and pass --catalog.
It brings the catalog back from the six processes that keep its log. While four of those answer, with most of the nodes among them,
it loses nothing and does not ask, and it is harmless if it was not needed. With fewer it refuses, unless you add --force.
If every disk is lost, --force starts an empty catalog, as "longshore bootstrap" does.

Otherwise the command first says what may be lost, and asks before it acts. Without a terminal it needs --yes.`,
		Example: "  longshore recover --gone node-7 --dry-run\n  longshore recover --gone node-7\n  longshore recover --shard all\n  longshore recover --catalog",
		Args: func(command *cobra.Command, args []string) error {
			if catalog && len(args) > 0 {
				return usagef("--catalog takes no folder; start all three coordinators, and run `longshore recover --catalog` from anywhere")
			}
			return cobra.NoArgs(command, args)
		},
		PreRunE: func(*cobra.Command, []string) error {
			given := slices.DeleteFunc([]bool{gone != "", strings.Join(shards, ",") != "", catalog}, func(set bool) bool { return !set })
			if len(given) != 1 {
				return usagef("pass one of --gone NAME, --shard ID and --catalog")
			}
			return nil
		},
	}
	command.Flags().StringVar(&gone, "gone", "", "`name` of the node or coordinator")
	command.Flags().StringSliceVar(&shards, "shard", nil, "rebuild the shard with this `id` from its last copy (repeatable), or all that need it")
	command.Flags().BoolVar(&catalog, "catalog", false, "bring the catalog back from the processes that keep its log")
	command.Flags().BoolVar(&force, "force", false, "with --catalog, go on from the latest copy even if too few of those processes answer")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "only say what may be lost")
	command.Flags().BoolVar(&yes, "yes", false, "do not ask")
	giveUp := env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
		risks, err := a.recoverEverywhere(ctx, &api.RecoverRequest{Gone: gone, DryRun: true})
		if err != nil {
			return err
		}
		report := fmt.Sprintf("Going on without %s puts nothing at risk.", printable(gone))
		if len(risks) > 0 {
			report = fmt.Sprintf("Going on without %s may lose data:", printable(gone)) + listRisks(risks)
		}
		report += fmt.Sprintf("\nFirst make sure that %s is stopped for good. If it still runs where the cluster cannot reach it, it may give old values and lose writes.", printable(gone))
		result := object{{"gone", gone}, {"dry_run", dryRun}, {"risks", risks}}
		if dryRun {
			return env.result(result, "%s", report)
		}
		if err := env.agree(ctx, report, yes); err != nil {
			return err
		}
		if _, err := a.recoverEverywhere(rpc.WithVoucher(ctx, a.folder), &api.RecoverRequest{Gone: gone}); err != nil {
			return err
		}
		return env.result(result, "The cluster goes on without %s.", printable(gone))
	})
	command.RunE = func(command *cobra.Command, args []string) error {
		if gone != "" {
			return giveUp(command, args)
		}
		if catalog {
			return env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
				return env.recoverCatalog(ctx, a, force, dryRun, yes)
			})(command, args)
		}
		request, err := shardsToRecover(shards)
		if err != nil {
			return err
		}
		return env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			return env.recoverShards(ctx, a, request, dryRun, yes)
		})(command, args)
	}
	return command
}

// recoverEverywhere sends request to every coordinator, since there may be no leader until they
// have it. It returns the risks that they name, once at least one has answered.
func (a *admin) recoverEverywhere(ctx context.Context, request *api.RecoverRequest) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	// The request has no token, so a failure shows that nothing happened only if every try was refused.
	mayHaveActed := false
	fail := func(err error) ([]string, error) {
		if mayHaveActed && !request.DryRun {
			err = fmt.Errorf("outcome unknown: a coordinator may have done it (see `longshore status`), though: %w", err)
		}
		return nil, err
	}
	for {
		replies, errs := make([]*api.RecoverResponse, len(a.coordinators)), make([]error, len(a.coordinators))
		var group sync.WaitGroup
		for i, addr := range a.coordinators {
			group.Go(func() { replies[i], errs[i] = a.recoverAt(ctx, addr, request) })
		}
		group.Wait()
		mayHaveActed = mayHaveActed || slices.ContainsFunc(errs, func(err error) bool {
			return api.ReasonOf(err) != api.Reason_REASON_REFUSED && api.ReasonOf(err) != api.Reason_REASON_INVALID
		})
		risks, answered := []string{}, false
		for i, err := range errs {
			if err != nil && !unavailable(err) {
				return fail(err)
			}
			answered = answered || err == nil
			for _, risk := range replies[i].GetRisks() {
				if !slices.Contains(risks, risk) {
					risks = append(risks, risk)
				}
			}
		}
		if answered {
			return risks, nil
		}
		if !parallel.Sleep(ctx, retryPause) {
			return fail(fmt.Errorf("unavailable: no coordinator could do it:\n%w", errors.Join(errs...)))
		}
	}
}

func (a *admin) recoverAt(ctx context.Context, addr string, request *api.RecoverRequest) (*api.RecoverResponse, error) {
	ctx, cancel := a.pool.Watch(ctx, addr)
	defer cancel()
	reply, err := api.NewAdminClient(a.pool.Conn(addr)).Recover(ctx, request)
	if err != nil && ctx.Err() != nil {
		err = api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "%s: %v", addr, rpc.ErrSilent)
	}
	return reply, err
}
