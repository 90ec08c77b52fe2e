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
)

var errGroupDivided = api.Errorf(api.Reason_REASON_INVALID,
	"an earlier release divided this key group between shards, so nothing was changed; to join it, back the table up and restore it with --replace")

func (s *kv) Commit(ctx context.Context, request *api.CommitRequest) (_ *api.CommitResponse, err error) {
	if !request.Direct {
		return s.router.Commit(ctx, request)
	}
	if err := route.CheckCommit(request); err != nil {
		return nil, err
	}
	defer s.observe("commit", time.Now(), &err)
	return &api.CommitResponse{}, s.n.serve(ctx, request.Table, request.Writes[0].Key, 0, func(t target) error {
		return t.commit(ctx, newConditions(t.table.ID, request.Conditions), shard.NewBatch(t.clusterWrites(request.Writes), t.table.Version))
	})
}

// commit writes a batch if the conditions hold, by the rule in replication's premise.go.
// Its first try reads without a quorum, since a commit proves that read right. Only a confirmed read can fail a condition.
func (t target) commit(ctx context.Context, all conditions, batch shard.Batch) error {
	group := t.replica.group.Load()
	reading, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for confirmed := false; ; confirmed = true {
		from, err := group.ReadPoint()
		if err != nil {
			return err
		}
		err = t.replica.read(t.key, t.table.Version, func(state *shard.State, lease *engine.Lease) error {
			if state.AdmitBatch(batch) != nil || slices.ContainsFunc(all, func(c condition) bool { return !state.Span.Contains(c.key) }) {
				return errGroupDivided
			}
			return all.test(ctx, lease)
		})
		switch {
		case err == nil && len(all) == 0:
			return t.write(ctx, batch, nil)
		case err == nil:
			err = t.write(ctx, batch, &replication.Premise{From: from, Tests: all.tests, Survives: all.survive})
			if !errors.Is(err, replication.ErrOutdated) || reading.Err() != nil {
				return err
			}
		case confirmed || api.FailureOf(err) == nil:
			return err
		}
		span := all.span(t.key)
		if err := t.replica.n.gate.PassRead(reading, t.replica.shard, span); err != nil {
			return err
		}
		if err := group.ReadRange(reading, span.Start, span.End); err != nil {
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

// test fails with CONDITION_FAILED unless all hold in lease.
func (all conditions) test(ctx context.Context, lease *engine.Lease) error {
	for _, c := range all {
		value, found, err := lease.Get(c.key)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if c.Holds(value, found) {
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
		for i, _ := all.find(w.Key); i < len(all) && bytes.Equal(all[i].key, w.Key); i++ {
			if !all[i].Holds(w.Value, !w.Delete) {
				return false
			}
		}
	}
	return ok
}
