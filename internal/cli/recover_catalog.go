package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// keepersWait is how long a recovery waits for processes that have only just been started, before it names them.
	keepersWait = 8 * time.Second
	// recoveryTimeout bounds the reading of a copy of the catalog, and then its loading.
	recoveryTimeout = 5 * time.Minute
)

// recoverCatalog brings the catalog back from the processes that keep its log.
func (env *environment) recoverCatalog(ctx context.Context, a *admin, force, dryRun, yes bool) error {
	plan, err := a.planRecovery(ctx)
	if err != nil {
		return err
	}
	forced := plan.Obstacle != ""
	result := object{
		{"needed", !plan.Serving}, {"dry_run", dryRun}, {"forced", forced}, {"keepers", append([]string{}, plan.Keepers...)},
		{"revision", plan.Revision}, {"tables", plan.Tables}, {"risks", append([]string{}, plan.Risks...)},
	}
	report := fmt.Sprintf("The latest copy of the catalog has revision %d and %d tables.", plan.Revision, plan.Tables)
	switch {
	case plan.Serving:
		return env.result(result, "The catalog is serving, so there is nothing to recover.")
	case plan.Empty && !force:
		return fmt.Errorf("nothing was changed: %s. Only if the cluster is new, or every disk is lost, run `longshore bootstrap`", plan.Obstacle)
	case plan.Empty:
		report = "No running process has a copy of the catalog.\nStarting an empty one may lose data:" + listRisks(plan.Risks)
	case plan.Lineage == 0:
		return fmt.Errorf("nothing was changed: %s", plan.Obstacle)
	case forced && !force:
		return fmt.Errorf("nothing was changed: %s. Only if they will never return, add --force, which first says what may be lost", plan.Obstacle)
	case forced:
		report += fmt.Sprintf(" It may be incomplete: %s.\nGoing on from it may lose data:", printable(plan.Obstacle)) + listRisks(plan.Risks)
	default:
		report += fmt.Sprintf(" Its keepers are %s. Enough of them answer, so nothing is lost.", printable(strings.Join(plan.Keepers, ", ")))
	}
	if dryRun {
		return env.result(result, "%s", report)
	}
	if forced {
		if err := env.agree(ctx, report, yes); err != nil {
			return err
		}
		report = "`longshore status` names any node that it refuses."
	}
	request := &api.RecoverCatalogRequest{Plan: plan, Force: forced}
	reply, err := ask(rpc.WithVoucher(ctx, a.folder), recoveryTimeout, a.RecoverCatalog, request)
	if api.ReasonOf(err) == api.Reason_REASON_REFUSED {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if err != nil {
		return fmt.Errorf("outcome unknown: %w; it is safe to run the command again", err)
	}
	result = append(result, object{{"stopped_backups", append([]string{}, reply.StoppedBackups...)}}...)
	for _, note := range reply.StoppedBackups {
		report += "\n" + printable(note)
	}
	if plan.Empty {
		return env.result(result, "The cluster has a new, empty catalog. %s", report)
	}
	return env.result(result, "The catalog is recovered. %s", report)
}

// listRisks puts each risk on a new line.
func listRisks(risks []string) (lines string) {
	for _, risk := range risks {
		lines += "\n  " + printable(risk)
	}
	return lines
}

func (a *admin) planRecovery(ctx context.Context) (*api.CatalogRecovery, error) {
	if err := a.anyCoordinator(ctx); err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		plan, err := ask(ctx, recoveryTimeout, a.PlanCatalogRecovery, &api.PlanCatalogRecoveryRequest{})
		if err != nil || plan.Obstacle == "" || time.Since(began) > keepersWait {
			return plan, err
		}
		parallel.Sleep(ctx, time.Second)
	}
}

// anyCoordinator fails unless a coordinator answers within reachTimeout, whether or not it leads.
func (a *admin) anyCoordinator(ctx context.Context) error {
	causes := make([]error, len(a.coordinators))
	for try, began := 0, time.Now(); time.Since(began) < reachTimeout && ctx.Err() == nil; try++ {
		i := try % len(causes)
		_, err := a.identify(ctx, a.coordinators[i])
		if err == nil {
			return nil
		}
		causes[i] = fmt.Errorf("  %s: %w", a.coordinators[i], err)
		parallel.Sleep(ctx, retryPause)
	}
	return fmt.Errorf("nothing was changed: no coordinator can be reached; start any that is down, with an empty data folder if its disk is lost:\n%w", cmp.Or(errors.Join(causes...), ctx.Err()))
}
