package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

const (
	throughputGain = "throughput_gain"

	// hotShare of the requests go to one in hotParts of the tenants, which share about two shards.
	hotShare = 0.9
	hotParts = 32
	hotLink  = 1 * mb
	// Each client waits for one answer before it asks again.
	hotClients = 128
	// Throughput is counted in periods of hotPeriod, for hotTime.
	hotPeriod = 5 * time.Second
	hotTime   = time.Minute
)

func addHotTenants(add adder) {
	s := capped(6, 25*mb, gen.Config{Bytes: 512 * mb, Tables: 3200, Files: 3200, UniformTables: true})
	s.Zones, s.InRAM, s.after = 3, true, (*run).useHotTenants
	add("after/hot", "the busiest of 3,200 tenants share a few shards, and fill their leaders' links", s,
		Goal{Figure: throughputGain, Limit: 2, AtLeast: true}, atMost(clientErrors, 0))
}

// useHotTenants compares the throughput of the first period, in which nothing has moved yet, with that of the last.
func (r *run) useHotTenants() error {
	r.options.Logf("Using a few tenants as fast as they answer.")
	w := workload{client: r.Client, dataset: r.backup.Dataset}
	tables := w.dataset.Tables
	hot, err := r.neighbouringTables(max(1, tables/hotParts))
	if err != nil {
		return err
	}
	r.SetNodeRate(hotLink)

	var mu sync.Mutex
	var seen latencies
	var done [hotTime / hotPeriod]float64
	var clients sync.WaitGroup
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.ctx, hotTime)
	defer cancel()
	for worker := range uint64(hotClients) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(r.Seed, 4+worker))
			rank := rand.NewZipf(random, zipfPower, 5, uint64(len(hot)-1))
			for ctx.Err() == nil {
				t := random.IntN(tables)
				if random.Float64() < hotShare {
					t = hot[rank.Uint64()]
				}
				wrong, err := w.operate(r.ctx, t, random.Int64N(w.dataset.Keys(t)), random.Float64() < writeShare)
				mu.Lock()
				if period := int(time.Since(began) / hotPeriod); err != nil {
					seen.errors++
				} else if period < len(done) {
					done[period] += 1 / hotPeriod.Seconds()
				}
				seen.wrong, seen.failed = cmp.Or(seen.wrong, wrong), cmp.Or(seen.failed, err)
				mu.Unlock()
			}
		})
	}
	clients.Wait()
	r.options.Logf("Requests a second, in periods of %v: %.0f. The first failure: %v.", hotPeriod, done, seen.failed)
	r.note(seen.wrong)
	r.set(clientErrors, float64(seen.errors))
	r.set("first_requests_per_second", done[0])
	r.set("last_requests_per_second", done[len(done)-1])
	r.set(throughputGain, done[len(done)-1]/done[0])
	r.set("restored_shards", r.Figures["shards"])
	return r.checkShape()
}

// neighbouringTables returns, in random order, so many of the restored tables that lie side by side in the cluster.
func (r *run) neighbouringTables(count int) (indexes []int, _ error) {
	var all []client.Table
	for t, err := range r.Client.Tables(r.ctx) {
		if err != nil {
			return nil, err
		}
		all = append(all, t)
	}
	slices.SortFunc(all, func(a, b client.Table) int { return cmp.Compare(a.ID, b.ID) })
	for _, i := range rand.New(rand.NewPCG(r.Seed, 3)).Perm(count) {
		index, _ := r.backup.Dataset.TableIndex(all[i].Name)
		indexes = append(indexes, index)
	}
	return indexes, nil
}
