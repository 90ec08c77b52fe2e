package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

const (
	settleTime = 5 * time.Second
	locators   = 1024 // look-ups that wait together share one confirmation by the keepers
)

// idleAndFailOver measures what an idle node costs, and how long a dead node's shards stop serving.
func (r *run) idleAndFailOver() error {
	r.options.Logf("Leaving the cluster idle.")
	parallel.Sleep(r.ctx, settleTime)
	before := r.readUsage()
	parallel.Sleep(r.ctx, referenceTime)
	r.set(idleNodeCores, between(before, r.readUsage(), r.Cluster.Nodes()).cpu/referenceTime.Seconds()/float64(r.Nodes))

	victim := r.victims[0]
	tables, err := r.tablesLedBy(victim)
	if err != nil {
		return err
	}
	if err := r.kill(victim); err != nil {
		return err
	}
	r.degraded = true
	start := time.Now()
	clients := workload{client: r.Client, dataset: r.backup.Dataset}
	var reads errgroup.Group
	for _, t := range tables {
		reads.Go(func() error {
			wrong, err := clients.operate(r.ctx, t, 0, false)
			return cmp.Or(wrong, err)
		})
	}
	if err := reads.Wait(); err != nil {
		r.note(fmt.Errorf("after killing %s: %w", victim, err))
	} else if len(tables) > 0 {
		r.set(failoverSeconds, time.Since(start).Seconds())
		r.set("failover_tables", float64(len(tables)))
	}
	return r.timeUntilAllServe(start) // the reads reached no shard in which no table begins
}

func (r *run) process(name string) local.Process {
	nodes := r.Cluster.Nodes()
	return nodes[slices.IndexFunc(nodes, func(p local.Process) bool { return p.Name == name })]
}

func (r *run) address(name string) string { return r.process(name).Advertise }

// tablesLedBy returns one table for each shard that a node leads and in which a table begins.
func (r *run) tablesLedBy(name string) ([]int, error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeoutBase)
	defer cancel()
	d, address := r.backup.Dataset, r.address(name)
	var mu sync.Mutex
	byShard := map[uint64]int{}
	locator := directory.NewLocator(r.Directory, func(context.Context, string) error { return nil }) // it waits for a busy leader
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(locators)
	for t := range d.Tables {
		if d.Keys(t) == 0 {
			continue
		}
		group.Go(func() error {
			reply, err := locator.Locate(ctx, &api.LocateRequest{Table: d.TableName(t), Limit: 1})
			mu.Lock()
			defer mu.Unlock()
			for _, route := range reply.GetRoutes() {
				if slices.Index(route.Addresses, address) == 0 {
					byShard[route.Shard] = t
				}
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Collect(maps.Values(byShard)), err
}
