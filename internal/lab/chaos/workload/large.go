package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

// A largeJob is a restore whose files are large enough for the loader to treat them differently.
type largeJob struct {
	*job
	// dropped is restored too, and then dropped. It is not among the job's tables, which must last.
	dropped *table
}

// generateLarge draws nothing from w.random, which leaves the rest of the run as it would be without.
func (w *Workload) generateLarge(ctx context.Context) error {
	// A node gets at least four shards to lead, so these have about 24 MiB. Files of 4 MiB split most
	// packs. Those of 12 MiB, which vary tenfold, split fewer, but some get a part to themselves.
	nodes, files := int64(len(*w.nodes.Load())), int64(24)
	if w.config.Seed%2 == 1 {
		files = 8
	}
	parts := gen.Config{Tables: 4, Files: files * nodes, Bytes: 96 << 20 * nodes, UniformTables: true, Seed: w.config.Seed}
	// Each of these is a shard whose read-back is long for two cores.
	long := gen.FixedFiles(2, 200<<20, 100<<20, w.config.Seed+1)
	for _, c := range []struct {
		name  string
		data  gen.Config
		lasts time.Duration
	}{{"parts", parts, w.config.Duration * 3 / 4}, {"long", long, w.config.Duration / 3}} {
		j, err := w.newJob(ctx, c.name, c.data, c.lasts)
		if err != nil {
			return err
		}
		j.request.ShardSize = 128 << 20
		if w.config.Unlimited {
			j.request.RateLimit = 0
		}
		dropped := j.tables[1]
		j.tables = slices.Delete(j.tables, 1, 2)
		w.large, w.tables = append(w.large, largeJob{j, dropped}), append(w.tables, j.tables...)
	}
	// Only a file that comes whole is written past the page cache: from a peer, or with fixed tokens.
	if request := w.large[1].request; request.Source == api.Source_SOURCE_STORE {
		request.RateLimit, request.Policy = 0, &api.Policy{FixedTokens: 2}
	} else {
		request.Source = api.Source_SOURCE_PEERS
	}
	return nil
}

// runLarge restores a job, and then reads, writes and drops one of its tables.
func (w *Workload) runLarge(ctx context.Context, j largeJob) error {
	if err := w.submit(ctx, j.job); err != nil {
		return err
	}
	if err := w.await(ctx, j.request.Id, "succeeded"); err != nil {
		return err
	}
	t, via := j.dropped, w.clients[2]
	until := func(want history.Outcome, request func() history.Outcome) error {
		return Retry(ctx, func() error {
			if got := request(); got != want {
				return fmt.Errorf("a request to %s ended as %q, and should as %q", t.name, got, want)
			}
			return nil
		})
	}
	if err := until(history.OK, func() history.Outcome { return w.put(ctx, via, t, t.key(t.size()/2), 0) }); err != nil {
		return err
	}
	if err := until(history.OK, func() history.Outcome { return w.scan(ctx, via, t, "", "") }); err != nil {
		return err
	}
	drop := &api.ChangeTableRequest{Name: t.name, Action: api.ChangeTableRequest_ACTION_DROP, Token: rand.Uint64()}
	err := RetryCommand(ctx, &drop.Token, func() error {
		_, err := w.Admin.ChangeTable(ctx, drop)
		return err
	})
	if err != nil {
		return fmt.Errorf("drop %s: %w", t.name, err)
	}
	w.record.Addf(history.Note, "dropped %s", t.name)
	return until(history.NoTable, func() history.Outcome {
		got := w.get(ctx, via, t, t.key(0))
		if got == history.OK {
			w.record.Addf(history.Failed, "%s was read after its drop", t.name)
		}
		return got
	})
}

// isLarge reports whether t belongs to a large job.
func (w *Workload) isLarge(t *table) bool {
	return slices.ContainsFunc(w.large, func(j largeJob) bool { return slices.Contains(j.tables, t) })
}
