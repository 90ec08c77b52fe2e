package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// shardsToRecover makes a request from the values of --shard.
func shardsToRecover(values []string) (*api.RecoverRequest, error) {
	request := &api.RecoverRequest{DryRun: true}
	for _, value := range values {
		if id, err := strconv.ParseUint(value, 10, 64); err == nil {
			request.Shards = append(request.Shards, id)
		} else if value == "all" && len(values) == 1 {
			request.AllShards = true
		} else {
			return nil, usagef("--shard takes ids from `longshore shards`, or the word all, not %q", value)
		}
	}
	return request, nil
}

// recoverShards says what may be lost, and then rebuilds those shards and waits until they serve.
func (env *environment) recoverShards(ctx context.Context, a *admin, request *api.RecoverRequest, dryRun, yes bool) error {
	plan, err := ask(ctx, reachTimeout, a.Recover, request)
	if err != nil {
		return err
	}
	risks := make([]string, len(plan.Risks))
	for i, risk := range plan.Risks {
		risks[i] = "\n  " + printable(risk)
	}
	if len(plan.Shards) == 0 {
		return errors.New("no shard can be rebuilt now:" + strings.Join(risks, ""))
	}
	report := "Rebuilding " + counted(len(plan.Shards), "shard") + " from a single copy may lose data:" + strings.Join(risks, "")
	result := object{{"shards", plan.Shards}, {"shards_left", plan.ShardsLeft}, {"dry_run", dryRun}, {"risks", plan.Risks}}
	if dryRun {
		return env.result(result, "%s", report)
	}
	if err := env.agree(ctx, report, yes); err != nil {
		return err
	}
	if !yes { // the question may have waited for long
		if now, err := ask(ctx, reachTimeout, a.Recover, request); err != nil {
			return err
		} else if !slices.Equal(now.Risks, plan.Risks) {
			return errors.New("the plan has changed meanwhile, so nothing was rebuilt; run the command again to see the new one")
		}
	}
	for waiting := plan.Shards; len(waiting) > 0; parallel.Sleep(ctx, retryPause) {
		reply, err := a.Recover(ctx, &api.RecoverRequest{Shards: waiting})
		if err != nil {
			return fmt.Errorf("%s; the rebuilding may have begun, and `longshore shards` shows how far it is", describe(err))
		}
		waiting = reply.Shards
	}
	err = env.result(result, "Rebuilt %s. The missing copies are now being made; `longshore status` shows when that is done.", counted(len(plan.Shards), "shard"))
	if err == nil && len(plan.ShardsLeft) > 0 {
		err = fmt.Errorf("%s could not be rebuilt; `longshore recover --shard all --dry-run` says why", counted(len(plan.ShardsLeft), "other shard"))
	}
	return err
}
