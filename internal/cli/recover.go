package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/rpc"
)

func newRecoverCommand(env *environment) *cobra.Command {
	var (
		gone        string
		dryRun, yes bool
	)
	command := &cobra.Command{
		Use:   "recover --gone NAME",
		Short: "Go on without a node or coordinator that will never return",
		Long: `Declare that a node or coordinator will never return, so that nothing waits for it any longer.

The command first says what may be lost and, on a terminal, asks before it acts. Make sure that the
process is stopped for good. To retire one that still works, use "longshore node remove".`,
		Example: "  longshore recover --gone node-7 --dry-run\n  longshore recover --gone node-7",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if gone == "" {
				return usagef("nobody is named: pass --gone NAME")
			}
			return nil
		},
	}
	command.Flags().StringVar(&gone, "gone", "", "`name` of the node or coordinator")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "only say what may be lost")
	command.Flags().BoolVar(&yes, "yes", false, "do not ask")
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
		risks, err := a.recoverEverywhere(ctx, &api.RecoverRequest{Gone: gone, DryRun: true})
		if err != nil {
			return err
		}
		report := fmt.Sprintf("Going on without %s puts nothing at risk.", printable(gone))
		if len(risks) > 0 {
			report = fmt.Sprintf("Going on without %s may lose data:", printable(gone))
			for _, risk := range risks {
				report += "\n  " + printable(risk)
			}
		}
		result := object{{"gone", gone}, {"dry_run", dryRun}, {"risks", risks}}
		if dryRun {
			return env.result(result, "%s", report)
		}
		env.logf("%s", report)
		if !yes && isTerminal(env.stdin) && !env.confirm(ctx) {
			return errors.New("not confirmed; nothing was changed")
		}
		if _, err := a.recoverEverywhere(ctx, &api.RecoverRequest{Gone: gone}); err != nil {
			return err
		}
		return env.result(result, "The cluster goes on without %s.", printable(gone))
	})
	return command
}

func (env *environment) confirm(ctx context.Context) bool {
	env.logf("Type yes to go on.")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(env.stdin).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return line == "yes"
	case <-ctx.Done():
		return false
	}
}

// recoverEverywhere sends request to every coordinator, since there may be no leader until they
// have it. It returns the risks that they name, once at least one has answered.
func (a *admin) recoverEverywhere(ctx context.Context, request *api.RecoverRequest) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	for {
		replies, errs := make([]*api.RecoverResponse, len(a.coordinators)), make([]error, len(a.coordinators))
		var group sync.WaitGroup
		for i, addr := range a.coordinators {
			group.Go(func() { replies[i], errs[i] = a.recoverAt(ctx, addr, request) })
		}
		group.Wait()
		risks, answered := []string{}, false
		for i, err := range errs {
			if err != nil && !unavailable(err) {
				return nil, err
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
		if !rest(ctx, retryPause) {
			return nil, fmt.Errorf("unavailable: no coordinator could do it; at least one must be running:\n%w", errors.Join(errs...))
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
