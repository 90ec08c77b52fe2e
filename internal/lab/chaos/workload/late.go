package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/parallel"
)

// These are for the trial that Finish runs, in which a single fault strikes a healthy cluster.

const (
	// outageTime is how long a single fault may keep a table from serving: the 10 s that a broken path
	// may cost, and time for a client to give up a request that began just before.
	outageTime = 10*time.Second + patience + time.Second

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
	serving.Go(func() (err error) {
		for err == nil && parallel.Sleep(restoring, 200*time.Millisecond) {
			err = w.Serve(ctx)
		}
		return err
	})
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
	restoring, stop := context.WithTimeout(ctx, jobTime)
	defer stop()
	if err := w.awaitLate(restoring); err != nil {
		return err
	}
	return w.Serve(ctx)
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

// Serve fails unless every shard of every reported table answers a read, and the table takes a write, within outageTime.
func (w *Workload) Serve(ctx context.Context) error { return w.serveWithin(ctx, outageTime) }

// ServeAfterRestarts is Serve within restartTime.
func (w *Workload) ServeAfterRestarts(ctx context.Context) error {
	return w.serveWithin(ctx, restartTime)
}

func (w *Workload) serveWithin(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := w.record.Now()
	var probes errgroup.Group
	probe := func(t *table, key string, request func() history.Outcome) {
		probes.Go(func() error {
			return Retry(ctx, func() error {
				if got := request(); got == history.Unavailable || got == history.Unknown {
					return fmt.Errorf("%s of %s has not served for %v, from %.1fs", key, t.name, limit, began.Seconds())
				}
				return nil // The checker judges any other answer.
			})
		})
	}
	for _, t := range w.where(true) {
		for i := int64(0); i == 0 || i < t.size(); i += probeEvery {
			probe(t, t.key(i), func() history.Outcome { return w.get(ctx, w.clients[2], t, t.key(i)) })
		}
		if key := t.key(t.size() / 2); !t.readOnly {
			probe(t, key, func() history.Outcome { return w.put(ctx, w.clients[2], t, key, 0) })
		}
	}
	return probes.Wait()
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
