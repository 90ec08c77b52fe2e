package compare

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// dropping is the workload of one command that drops many tables, each with a pair in it.
func (s *longshore) dropping() workload {
	const tables, glob = 1000, "small/*"
	return workload{
		name: "drop", unit: "tables/s",
		prepare: func(ctx context.Context) error { return s.createSmallTables(ctx, tables) },
		run: func(ctx context.Context) (float64, error) {
			if _, err := s.command(ctx, "table", "drop", "--tables", glob, "--yes"); err != nil {
				return 0, err
			}
			for left, err := range s.client.Tables(ctx, glob) {
				return 0, cmp.Or(err, fmt.Errorf("%s is still listed", left.Name))
			}
			return tables, nil
		},
	}
}

func (s *longshore) createSmallTables(ctx context.Context, count int) error {
	const callers = 64
	folder, err := trust.Load(s.cluster.Dir())
	if err != nil {
		return err
	}
	pool := rpc.NewPool(folder, nil)
	defer pool.Close()
	admin := api.NewAdminClient(rpc.NewLeader(pool, folder.Coordinators))
	return each(ctx, count, callers, func(ctx context.Context, i int) error {
		create := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: fmt.Sprint("small/", i), Token: rand.Uint64()}
		if _, err := admin.ChangeTable(ctx, create); err != nil {
			return err
		}
		return s.client.Put(ctx, create.Name, []byte("key"), []byte("value"))
	})
}
