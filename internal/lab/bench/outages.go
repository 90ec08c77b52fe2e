package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	smallPrefix = "small/"
	smallKeys   = 1000
	retryPause  = 20 * time.Millisecond
)

// restoreOneTable restores a small table of the backup again, under a prefix, and reads it back.
// It returns how long the job took.
func (r *run) restoreOneTable(ctx context.Context) (time.Duration, error) {
	d := r.backup.Dataset
	t := d.Tables / 2
	for tried := 0; d.Keys(t) == 0 || d.Keys(t) > smallKeys; t = (t + 1) % d.Tables {
		if tried++; tried == d.Tables {
			return 0, errors.New("the backup has no small table")
		}
	}
	start := time.Now()
	request := &api.RestoreRequest{Id: "small", Url: r.backup.URL, Tables: []string{d.TableName(t)}, Prefix: smallPrefix}
	if _, err := r.follow(ctx, r.submitRestore(request), func(*api.Job) {}); err != nil {
		return 0, fmt.Errorf("one table: %w", err)
	}
	took := time.Since(start)
	clients := workload{client: r.Client, dataset: d, prefix: smallPrefix}
	for i := range d.Keys(t) {
		if wrong, err := clients.operate(ctx, t, i, false); wrong != nil || err != nil {
			return 0, fmt.Errorf("one table: %w", errors.Join(wrong, err))
		}
	}
	return took, nil
}

// timeOneTable measures a restore of one table, out of a large backup and into a full cluster.
func (r *run) timeOneTable() error {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	took, err := r.restoreOneTable(ctx)
	if r.note(err); err == nil {
		r.set(oneTableSeconds, took.Seconds())
	}
	return nil
}

// killLeader kills the leading coordinator, and returns how long it takes until another one
// reports the job further on than it was.
func (r *run) killLeader(ctx context.Context) (time.Duration, error) {
	name, err := r.LeadingCoordinator(ctx)
	if err != nil {
		return 0, err
	}
	before, err := r.Admin.GetJob(ctx, &api.GetJobRequest{Id: jobID})
	if err != nil {
		return 0, err
	}
	start := time.Now()
	if err := r.kill(name); err != nil {
		return 0, err
	}
	for parallel.Sleep(ctx, retryPause) {
		if job, err := r.Admin.GetJob(ctx, &api.GetJobRequest{Id: jobID}); err == nil && job.BytesDone > before.BytesDone {
			break
		}
	}
	return time.Since(start), ctx.Err()
}

// restartNode kills and starts a node, and measures how long it takes until that node itself
// answers a read in the shards that it led.
func (r *run) restartNode() error {
	victim := r.victims[0]
	tables, err := r.tablesLedBy(victim)
	if err != nil {
		return err
	}
	if err := r.kill(victim); err != nil {
		return err
	}
	start := time.Now()
	if err := r.Cluster.Start(victim); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	d, kv := r.backup.Dataset, api.NewKVClient(r.Pool.Conn(r.address(victim)))
	var reads errgroup.Group
	for _, t := range tables {
		reads.Go(func() error {
			key, value := d.Pair(t, 0)
			for {
				reply, err := kv.Get(ctx, &api.GetRequest{Table: d.TableName(t), Key: key, Direct: true})
				if err == nil && !bytes.Equal(reply.Value, value) {
					return fmt.Errorf("key %q of %s has the wrong value", key, d.TableName(t))
				}
				if err == nil || !parallel.Sleep(ctx, retryPause) {
					return err
				}
			}
		})
	}
	if err := reads.Wait(); err != nil {
		r.note(fmt.Errorf("after restarting %s: %w", victim, err))
	} else if len(tables) > 0 {
		r.set(restartSeconds, time.Since(start).Seconds())
	}
	return nil
}
