package cli

import (
	"context"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

const busiestUsage = "list only those that clients use most, busiest first"

func (env *environment) printBusiestShards(ctx context.Context, a *admin, _ []string) error {
	status, err := ask(ctx, statusTimeout, a.Status, &api.StatusRequest{})
	if err != nil {
		return err
	}
	list := env.list("ID", "REQUESTS/S", "BYTES/S", "STORED", "LEADER", "NOTE")
	for _, shard := range status.BusiestShards {
		requests, bytes := units.Count(shard.RequestsPerSecond), units.Size(shard.BytesPerSecond)
		if err := list.row(objectOf(shard), shard.Id, requests, bytes, units.Size(shard.StoredBytes), shard.Leader, shard.Note); err != nil {
			return err
		}
	}
	return list.flush()
}

func (env *environment) printBusiestTables(ctx context.Context, a *admin, _ []string) error {
	status, err := ask(ctx, statusTimeout, a.Status, &api.StatusRequest{})
	if err != nil {
		return err
	}
	list := env.list("NAME", "REQUESTS/S", "BYTES/S")
	for _, table := range status.BusiestTables {
		requests, bytes := units.Count(table.RequestsPerSecond), units.Size(table.BytesPerSecond)
		if err := list.row(objectOf(table), table.Name, requests, bytes); err != nil {
			return err
		}
	}
	return list.flush()
}
