package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	herdClients = 1000
	listingRest = 5 * time.Second

	slowestWait = "slowest_wait_seconds"
)

// addHerd adds the row that runs a restore beside many applications that want their tables back.
func addHerd(add func(name, about string, s Scenario, goals ...Goal), s Scenario) {
	h := new(herd)
	s.steer, s.after = h.start, h.finish
	add("herd", "tallowmere, while 1,000 clients list tables, wait for theirs and retry hidden ones", s,
		atMost(slowestWait, 1), atMost(coordinatorPeakMB, 1000))
}

// A herd is clients with connections of their own. Each does three things at once from the moment that
// the restore is submitted: it lists all tables, resting between listings; it waits for one table; and
// it asks for a key of that table, with no pause, until it gets one.
type herd struct {
	listings, refusedListings, retries atomic.Int64

	clients  sync.WaitGroup
	mu       sync.Mutex
	learned  map[string][]time.Time // by table: when each wait for it returned
	problems []error
}

func (h *herd) start(r *run, _ *api.RestoreRequest) func(context.Context) (map[string]float64, error) {
	h.learned = map[string][]time.Time{}
	return func(restoring context.Context) (map[string]float64, error) {
		credentials := filepath.Join(r.Dir, "herd")
		if err := trust.Issue(r.Cluster.Dir(), trust.Client, credentials); err != nil {
			return nil, err
		}
		// A wait may end a moment after the job.
		lasting, cancel := context.WithCancel(r.ctx)
		context.AfterFunc(restoring, func() { time.AfterFunc(callTimeout, cancel) })
		d, random := r.backup.Dataset, rand.New(rand.NewPCG(r.Seed, 2))
		for range max(1, int(herdClients*r.Scale)) {
			c, err := client.Open(credentials)
			if err != nil {
				return nil, err
			}
			t := random.IntN(d.Tables)
			key, _ := d.Pair(t, 0)
			h.clients.Go(func() {
				defer c.Close()
				var doing sync.WaitGroup
				doing.Go(func() { h.list(restoring, c) })
				doing.Go(func() { h.retry(restoring, c, d.TableName(t), key) })
				h.wait(lasting, c, d.TableName(t), key)
				doing.Wait()
			})
		}
		return nil, nil
	}
}

func (h *herd) list(ctx context.Context, c *client.Client) {
	for rest := rand.N(listingRest); parallel.Sleep(ctx, rest); rest = listingRest {
		outcome := &h.listings
		for _, err := range c.Tables(ctx) {
			if err != nil {
				outcome = &h.refusedListings
			}
		}
		if ctx.Err() == nil {
			outcome.Add(1)
		}
	}
}

func (h *herd) retry(ctx context.Context, c *client.Client, table string, key []byte) {
	for ctx.Err() == nil {
		if _, err := c.Get(ctx, table, key); err == nil {
			return
		}
		h.retries.Add(1)
	}
}

func (h *herd) wait(ctx context.Context, c *client.Client, table string, key []byte) {
	_, err := c.WaitTables(ctx, table)
	learned := time.Now()
	if err == nil {
		_, err = c.Get(ctx, table, key)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.learned[table] = append(h.learned[table], learned); err != nil {
		h.problems = append(h.problems, fmt.Errorf("waiting for %s and reading it: %w", table, err))
	}
}

// finish compares when each wait returned with when the catalog opened its table.
func (h *herd) finish(r *run) error {
	h.clients.Wait()
	r.note(errors.Join(h.problems[:min(len(h.problems), 3)]...))
	r.set("listings", float64(h.listings.Swap(0)))
	r.set("listings_given_up", float64(h.refusedListings.Swap(0)))
	r.set("hidden_retries", float64(h.retries.Swap(0)))
	h.problems = nil

	stream, err := r.Admin.ListJobTables(r.ctx, &api.ListJobTablesRequest{Id: jobID})
	if err != nil {
		return err
	}
	var lags []time.Duration
	err = rpc.Receive(stream, func(page *api.ListJobTablesResponse) {
		for _, t := range page.Tables {
			for _, learned := range h.learned[t.ClusterName] {
				lags = append(lags, learned.Sub(time.UnixMilli(t.OpenedUnixMs)))
			}
		}
	})
	if slices.Sort(lags); len(lags) > 0 {
		r.set("median_wait_seconds", lags[len(lags)/2].Seconds())
		r.set(slowestWait, lags[len(lags)-1].Seconds())
	}
	return err
}
