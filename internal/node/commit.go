package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/route"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

var errGroupDivided = api.Errorf(api.Reason_REASON_INVALID,
	"an earlier release divided this key group between shards, so nothing was changed; to join it, back the table up and restore it with --replace --max-pause 0s")

func (s *kv) Commit(ctx context.Context, request *api.CommitRequest) (_ *api.CommitResponse, err error) {
	if !request.Direct {
		return s.router.Commit(ctx, request)
	}
	if err := route.CheckCommit(request); err != nil {
		return nil, err
	}
	defer s.observe("commit", time.Now(), &err)
	return &api.CommitResponse{}, s.n.serve(ctx, request.Table, request.Writes[0].Key, 0, func(t target) error {
		writes := t.clusterWrites(request.Writes)
		return t.served(useOfWrites(writes...), t.commit(ctx, newConditions(t.table.ID, request.Conditions), shard.NewBatch(writes, t.table.Version)))
	})
}

// commit writes a batch if the conditions hold, by the rule in replication's premise.go.
// Its first try reads without a quorum, since a commit proves that read right. Only a confirmed read can fail a condition.
func (t target) commit(ctx context.Context, all conditions, batch shard.Batch) error {
	group := t.replica.group.Load()
	for began, confirmed := time.Now(), false; ; confirmed = true {
		from, err := group.ReadPoint()
		if err != nil {
			return err
		}
		err = t.replica.read(t.key, t.table.Version, func(state *shard.State, _ *engine.Lease) error {
			if state.AdmitBatch(batch) != nil || slices.ContainsFunc(all, func(c condition) bool { return !state.Span.Contains(c.key) }) {
				return errGroupDivided
			}
			return nil
		})
		if err == nil {
			err = t.test(ctx, all)
		}
		switch {
		case err == nil && len(all) == 0:
			return t.write(ctx, batch, nil)
		case err == nil:
			err = t.write(ctx, batch, &replication.Premise{From: from, Tests: all.tests, Survives: all.survive})
			if !errors.Is(err, replication.ErrOutdated) || ctx.Err() != nil || time.Since(began) > readTimeout {
				return err
			}
		case confirmed || api.ReasonOf(err) != api.Reason_REASON_CONDITION_FAILED:
			return err
		}
		if err := t.catchUp(ctx, all.span(t.key)); err != nil {
			return err
		}
	}
}

// A condition is one of a request's, with its cluster key and its position there.
type condition struct {
	*api.Condition
	key      []byte
	position int
}

// conditions are in key order. Several may have one key.
type conditions []condition

func newConditions(table uint64, requested []*api.Condition) conditions {
	all := make(conditions, len(requested))
	for i, c := range requested {
		all[i] = condition{c, keys.Encode(table, c.Key), i}
	}
	slices.SortStableFunc(all, func(a, b condition) int { return bytes.Compare(a.key, b.key) })
	return all
}

// span returns the least span with the conditions' keys and one more.
func (all conditions) span(key []byte) keys.Span {
	if len(all) == 0 {
		return keys.Around(key)
	}
	return keys.Around(key, all[0].key, all[len(all)-1].key)
}

// test fails with CONDITION_FAILED unless all the conditions hold. It reads each key once, and between keys holds neither the
// replica's lock nor room in the budget. The premise makes up for the keys being read at different moments.
func (t target) test(ctx context.Context, all conditions) error {
	for len(all) > 0 {
		key, count := all[0].key, 1
		for count < len(all) && bytes.Equal(all[count].key, key) {
			count++
		}
		err := rpc.WithRoomForValue(ctx, func() error {
			return t.replica.read(key, t.table.Version, func(_ *shard.State, lease *engine.Lease) error {
				value, found, err := lease.Get(key)
				if err != nil {
					return err
				}
				return all[:count].check(value, found)
			})
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		all = all[count:]
	}
	return nil
}

// check is test for the conditions of one key. It hashes the value twice at most.
func (all conditions) check(value []byte, found bool) error {
	var digest []byte // the value's, once a condition has shown it
	for _, c := range all {
		if digest != nil && bytes.Equal(c.GetValueSha256(), digest) {
			continue
		}
		if c.Holds(value, found) {
			if c.GetValueSha256() != nil {
				digest = c.GetValueSha256()
			}
			continue
		}
		state := "has another value"
		if !found {
			state = "is absent"
		} else if c.GetAbsent() {
			state = "exists"
		}
		failure := &api.Failure{Reason: api.Reason_REASON_CONDITION_FAILED, Condition: uint32(c.position)}
		return failure.Errorf("condition failed: the key %.100q %s, and nothing was changed", c.Key, state)
	}
	return nil
}

func (all conditions) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(all, key, func(c condition, key []byte) int { return bytes.Compare(c.key, key) })
}

func (all conditions) tests(key []byte) bool {
	_, found := all.find(key)
	return found
}

// largestSurvived bounds what survive decodes and hashes, since the shard's Raft group waits for it.
const largestSurvived = 64 << 10

// survive reports whether all that a log entry writes is known to meet the conditions. If not, they are tested again after it.
func (all conditions) survive(entry []byte) bool {
	if len(entry) > largestSurvived {
		return false
	}
	command, _ := shard.DecodeCommand(entry)
	batch, ok := shard.BatchOf(command)
	for _, w := range batch.Writes {
		// A key's conditions have all held for one value, so they hold for the same values.
		if i, tested := all.find(w.Key); tested && !all[i].Holds(w.Value, !w.Delete) {
			return false
		}
	}
	return ok
}
