package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

// These are for the trial that Finish runs, in which a single fault strikes a healthy cluster.

const (
	// outageTime is how long a single fault may keep a table from serving, as a client sees it.
	outageTime = 10 * time.Second
	// slowOutageTime takes its place under Config.SlowFailover. It adds time for a client to give up
	// a request that began just before the failover.
	slowOutageTime = outageTime + longTimeout + time.Second

	// restartTime is how long a table may take to serve after the last restart, with one machine absent.
	restartTime = 30 * time.Second

	lateTime   = 3 * time.Second // that the late restore is paced to take
	probeEvery = 2000            // keys, which is less than a shard
)

// generateLate writes the backup for RestoreLate. It draws nothing from w.random.
func (w *Workload) generateLate(ctx context.Context) (err error) {
	const fileSize = 512 << 10
	late := gen.FixedFiles(12, w.config.LateBytes, fileSize, ^w.config.Seed)
	if w.late, err = w.newJob(ctx, "late", late, lateTime); err == nil {
		w.tables = append(w.tables, w.late.tables...)
	}
	return err
}

// RestoreLate restores one more backup, of Config.LateBytes. All through the job and after it, every
// reported table must serve as Serve demands.
func (w *Workload) RestoreLate(ctx context.Context) error {
	restoring, stop := context.WithTimeout(ctx, jobTime)
	var serving errgroup.Group
	for _, p := range probesOf(w.tables) {
		serving.Go(func() (err error) { // by itself, so that a wait for one shard hides no outage of another
			for again := true; again; again = err == nil && parallel.Sleep(restoring, 200*time.Millisecond) {
				if p.table.reported.Load() {
					err = w.answerWithin(ctx, p, w.outageLimit())
				}
			}
			return err
		})
	}
	err := w.submit(restoring, w.late)
	if err == nil {
		err = w.awaitLate(restoring)
	}
	stop()
	if err := errors.Join(err, serving.Wait()); err != nil {
		return err
	}
	return w.Serve(ctx)
}

// RestoreThrough starts the restore that RestoreLate would, and after a delay calls a fault that
// restarts processes. Every table must then serve again, and the job must succeed.
func (w *Workload) RestoreThrough(ctx context.Context, delay time.Duration, fault func() error) error {
	if err := w.submit(ctx, w.late); err != nil {
		return err
	}
	parallel.Sleep(ctx, delay)
	if err := errors.Join(fault(), w.ServeAfterRestarts(ctx)); err != nil {
		return err
	}
	return w.FinishLate(ctx)
}

func (w *Workload) awaitLate(ctx context.Context) error {
	if err := w.await(ctx, w.late.request.Id, "succeeded"); err != nil {
		return fmt.Errorf("a restore, within %v: %w", jobTime, err)
	}
	for _, t := range w.late.tables {
		t.reported.Store(true)
	}
	return nil
}

// Serve fails unless every shard of every reported table answers a read, and the table takes a write, within outageLimit.
func (w *Workload) Serve(ctx context.Context) error { return w.serveWithin(ctx, w.outageLimit()) }

func (w *Workload) outageLimit() time.Duration {
	if w.config.SlowFailover {
		return slowOutageTime
	}
	return outageTime
}

// ServeAfterRestarts is Serve within restartTime.
func (w *Workload) ServeAfterRestarts(ctx context.Context) error {
	return w.serveWithin(ctx, restartTime)
}

func (w *Workload) serveWithin(ctx context.Context, limit time.Duration) error {
	return w.answerAll(ctx, probesOf(w.where(true)), limit)
}

func (w *Workload) answerAll(ctx context.Context, probes []probe, limit time.Duration) error {
	var group errgroup.Group
	for _, p := range probes {
		group.Go(func() error { return w.answerWithin(ctx, p, limit) })
	}
	return group.Wait()
}

// A probe is a request that shows whether one key of a table serves.
type probe struct {
	table *table
	key   string
	write bool
}

// probesOf returns a read in every shard of each table, and a write to each that takes writes.
func probesOf(tables []*table) (probes []probe) {
	for _, t := range tables {
		for i := int64(0); i == 0 || i < t.size(); i += probeEvery {
			probes = append(probes, probe{table: t, key: t.key(i)})
		}
		if !t.readOnly {
			probes = append(probes, probe{table: t, key: t.key(t.size() / 2), write: true})
		}
	}
	return probes
}

// answerWithin repeats a probe until it is answered, and fails if that takes longer than limit.
func (w *Workload) answerWithin(ctx context.Context, p probe, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := w.record.Now()
	return Retry(ctx, func() error {
		var got history.Outcome
		if p.write {
			got = w.put(ctx, w.clients[2], p.table, p.key, 0)
		} else {
			got = w.get(ctx, w.clients[2], p.table, p.key)
		}
		if got == history.Unavailable || got == history.Unknown {
			return fmt.Errorf("%s of %s has not served for %v, from %.1fs", p.key, p.table.name, limit, began.Seconds())
		}
		return nil // The checker judges any other answer.
	})
}

// Settle waits until the cluster is compact and balanced, with three live replicas of every shard, and serves.
func (w *Workload) Settle(ctx context.Context) error {
	settling, cancel := context.WithTimeout(ctx, jobTime)
	defer cancel()
	if err := w.layOut(settling); err != nil {
		return fmt.Errorf("becoming compact and balanced, within %v: %w", jobTime, err)
	}
	return w.Serve(ctx)
}

// StopClients stops the clients, and waits for their last requests.
func (w *Workload) StopClients() {
	w.stopClients()
	w.clientsDone.Wait()
}

// AwaitVerified waits until `verify` finds every replica of the run's tables present and alike.
func (w *Workload) AwaitVerified(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, jobTime)
	defer cancel()
	return Retry(ctx, func() error {
		var problem error
		err := w.eachVerified(ctx, func(e history.Event) {
			if e.Detail != "" {
				problem = fmt.Errorf("%s is not repaired within %v: %s", e.Table, jobTime, e.Detail)
			}
		})
		return errors.Join(err, problem)
	})
}
