package move

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// checkOpened compares what a promotion has opened with what it says, with the clients' record, and with the point's manifest.
func (m *Move) checkOpened(ctx context.Context, job *api.Job, now bool) error {
	planned := m.frozenAt.Load() != 0
	if job.Following.Frozen != planned {
		return fmt.Errorf("the move is planned: %v; the promotion says that the source was frozen: %v", planned, job.Following.Frozen)
	}
	if !planned {
		m.ledger.Lose(time.UnixMilli(job.AsOfUnixMs))
	}
	found, err := m.checkTables(ctx)
	if err != nil {
		return fmt.Errorf("at point %s: %w", job.Point, err)
	}
	return m.withStore(ctx, repoName, func(store objstore.RetryingStore) error {
		ids, err := repository.IDs(ctx, store)
		if err != nil {
			return err
		} else if newest := ids[len(ids)-1]; !now && !planned && newest != job.Point { // a frozen source goes on adding equal points
			return fmt.Errorf("the promotion opened point %s, and the newest is %s", job.Point, newest)
		}
		point, err := repository.Open(ctx, store, nil, job.Point)
		if err != nil {
			return err
		}
		entries, err := point.Tables(ctx, backup.Selection{})
		want := map[string]backup.Totals{}
		for _, t := range entries {
			want[t.Name] = t.Totals
		}
		if err == nil && !maps.Equal(found, want) {
			err = fmt.Errorf("point %s has %v, and the standby has opened %v", job.Point, want, found)
		}
		return err
	})
}

// readTables returns every pair of the new cluster, by table and key.
func (m *Move) readTables(ctx context.Context) (map[string]map[string][]byte, error) {
	all := map[string]map[string][]byte{}
	var hidden error
	err := workload.Retry(ctx, func() error {
		for t, err := range m.new.client.Tables(ctx) {
			if err != nil {
				return err
			} else if all[t.Name] != nil {
				continue
			}
			pairs := map[string][]byte{}
			for pair, err := range m.new.client.Scan(ctx, t.Name, client.Range{}) {
				if errors.Is(err, client.ErrBeingRestored) || errors.Is(err, client.ErrNoSuchTable) {
					hidden = fmt.Errorf("after the promotion, %s gives: %w", t.Name, err)
					return nil
				} else if err != nil {
					return err
				}
				pairs[string(pair.Key)] = bytes.Clone(pair.Value)
			}
			all[t.Name] = pairs
		}
		return nil
	})
	return all, errors.Join(err, hidden)
}

// checkTables judges every pair of the new cluster while no client runs, and returns the tables' totals.
func (m *Move) checkTables(ctx context.Context) (map[string]backup.Totals, error) {
	all, err := m.readTables(ctx)
	if err != nil {
		return nil, err
	}
	totals := map[string]backup.Totals{}
	for name, pairs := range all {
		var sum backup.Totals
		for key, value := range pairs {
			sum.AddPair([]byte(key), value)
		}
		totals[name] = sum
	}
	for t := range steadyTables {
		if err := m.checkSteady(t, all[m.data.TableName(t)]); err != nil {
			return nil, fmt.Errorf("%s: %w", m.data.TableName(t), err)
		}
		delete(all, m.data.TableName(t))
	}
	found := churnState{}
	for name, pairs := range all {
		var table churnTable
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			if strings.HasPrefix(key, notePrefix) {
				table.notes = append(table.notes, key)
			} else {
				table.restored.AddPair([]byte(key), pairs[key])
			}
		}
		found[name] = table
	}
	return totals, m.churn.check(&m.ledger, found)
}

// checkSteady judges one of the writers' tables, and takes its pairs away.
func (m *Move) checkSteady(t int, pairs map[string][]byte) error {
	if pairs == nil {
		return errors.New("it is missing")
	}
	for k, writes := range m.writes {
		if k.table != t {
			continue
		}
		if err := m.ledger.Check(writes, pairs[k.key]); err != nil {
			return fmt.Errorf("key %q has %.12q: %w", k.key, pairs[k.key], err)
		}
		delete(pairs, k.key)
	}
	for key, value := range m.data.Pairs(t) {
		if m.writes[tableKey{t, string(key)}] == nil && !bytes.Equal(pairs[string(key)], value) {
			return fmt.Errorf("key %q, which nobody wrote, differs from the backup", key)
		}
		delete(pairs, string(key))
	}
	for key := range pairs {
		return fmt.Errorf("nobody wrote its key %q", key)
	}
	return nil
}

// checkBounds checks P4 and P5 on the new cluster, all of whose nodes are live.
func (m *Move) checkBounds(ctx context.Context) error {
	shape, err := rig.ShapeOf(ctx, m.new.admin)
	if err != nil {
		return err
	}
	return checkShape(shape)
}

func checkShape(shape rig.Shape) error {
	return errors.Join(shape.CheckCompact(tablesPerSmallShard), shape.CheckBalanced())
}

// watchShape waits for the standby's job to end, and returns the last shape that is known to be from before that.
func (m *Move) watchShape(ctx context.Context, before rig.Shape) rig.Shape {
	for parallel.Sleep(ctx, 10*time.Millisecond) {
		shape, _ := rig.ShapeOf(ctx, m.new.admin) // an empty one excuses nothing
		job, err := m.new.admin.GetJob(ctx, &api.GetJobRequest{Id: standbyID})
		if err != nil {
			continue
		} else if job.Ended() {
			break
		}
		before = shape
		m.resumeIfAsked(ctx, job)
	}
	return before
}

// checkBoundsAtSuccess checks P4 and P5 just after a promotion. They are promised for its moment, and a split or merge that ends
// between that and the look changes the counts. Only then does the shape from just before count, and the balancer gets a moment.
func (m *Move) checkBoundsAtSuccess(ctx context.Context, job *api.Job, before rig.Shape) error {
	after, err := rig.ShapeOf(ctx, m.new.admin)
	if err != nil {
		return err
	}
	reshaped := len(before.Shards) > 0 && !slices.EqualFunc(before.Shards, after.Shards, func(a, b *api.Shard) bool { return a.Id == b.Id })
	if err := checkShape(after); err == nil || !reshaped || job.PastBounds != "" {
		return err
	} else if earlier := checkShape(before); earlier != nil {
		return fmt.Errorf("%w; and just before: %w", err, earlier)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return workload.Retry(ctx, func() error { return m.checkBounds(ctx) })
}

// tablesPerSmallShard stands for the count of tables in P4, which allows one small shard however few they are.
const tablesPerSmallShard = 50
