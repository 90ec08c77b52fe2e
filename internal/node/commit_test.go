package node_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// writes parses "key=value" as a put and "key" as a delete.
func writes(steps ...string) (all []*api.Write) {
	for _, step := range steps {
		key, value, put := strings.Cut(step, "=")
		all = append(all, &api.Write{Key: []byte(key), Value: []byte(value), Delete: !put})
	}
	return all
}

// when parses "key=value" as a condition on the value, and "key" as one that it is absent.
func when(tests ...string) (all []*api.Condition) {
	for _, w := range writes(tests...) {
		c := &api.Condition{Key: w.Key, Test: &api.Condition_Value{Value: w.Value}}
		if w.Delete {
			c.Test = &api.Condition_Absent{Absent: true}
		}
		all = append(all, c)
	}
	return all
}

// commit sends a batch for t1 to node c, which forwards it.
func (c *cluster) commit(conditions []*api.Condition, steps ...string) error {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	return second(c.kv("c").Commit(ctx, &api.CommitRequest{Table: "t1", Conditions: conditions, Writes: writes(steps...)}))
}

func TestABatchIsAppliedWholeOrNotAtAll(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	const failed, invalid = api.Reason_REASON_CONDITION_FAILED, api.Reason_REASON_INVALID
	digest := sha256.Sum256([]byte("1"))
	byDigest := []*api.Condition{{Key: []byte("k"), Test: &api.Condition_ValueSha256{ValueSha256: digest[:]}}}
	for i, step := range []struct {
		conditions []*api.Condition
		writes     string
		reason     api.Reason
		position   uint32
	}{
		{when("k="), "k=0", failed, 0},
		{when("k"), "k=", 0, 0},
		{when("k"), "k=0", failed, 0},
		{byDigest, "k=0", failed, 0},
		{when("k="), "k=1", 0, 0},
		{byDigest, "k", 0, 0},
		{nil, "{{g}}b=1 {{g}}a=1 {{g}}c=1 {{g}}c {{g}}a=2", 0, 0},
		{when("{{g}}c", "{{g}}b=1", "{{g}}a=1"), "{{g}}a=3 {{g}}d=3", failed, 2},
		{when("{{g}}c", "{{g}}a=2"), "{{g}}b {{g}}d=4", 0, 0},
		{nil, "{{g}}a=5 {{h}}a=5", invalid, 0},
		{nil, "a=5 b=5", invalid, 0},
		{when("k"), "{{g}}a=5", invalid, 0},
		{when("k"), "", invalid, 0},
		{when("k"), strings.Repeat("k ", api.MaxItems-1), 0, 0},
		{when("k"), strings.Repeat("k=5 ", api.MaxItems), invalid, 0},
		{[]*api.Condition{{Key: []byte("k")}}, "k=5", invalid, 0},
		{[]*api.Condition{{Key: []byte("k"), Test: &api.Condition_Absent{}}}, "k=5", invalid, 0},
	} {
		err := c.commit(step.conditions, strings.Fields(step.writes)...)
		if (err == nil) != (step.reason == 0) || api.ReasonOf(err) != step.reason || api.FailureOf(err).GetCondition() != step.position {
			t.Fatalf("step %d: got %v (%v)", i, err, api.FailureOf(err))
		}
	}

	c.refused(c.commit(nil, slices.Repeat([]string{"k=5"}, 2*api.MaxItems)...), invalid, "has over") // before it is decoded

	// The log is replayed, and then an earlier release's split divides the group.
	c.cut("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		c.start(name)
	}
	c.agree(1, 2)
	c.split(1, keys.Encode(1, []byte("{{g}}b")), 2)
	c.refused(c.commit(nil, "{{g}}a=6", "{{g}}d=6"), invalid, "divided")
	c.refused(c.commit(when("{{g}}a"), "{{g}}d=6"), invalid, "divided")
	c.expect("t1", []string{"{{g}}a=2", "{{g}}d=4"})
}

// Each of several callers may write its own key only while no other has written theirs.
func TestAConditionSeesTheWritesInFlight(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	for round := range 20 {
		var all []string
		for i := range 6 {
			all = append(all, fmt.Sprintf("{{%d}}%d", round, i))
		}
		var winners atomic.Int32
		var callers sync.WaitGroup
		for _, own := range all {
			callers.Go(func() {
				if c.commit(when(all...), fmt.Sprintf("{{%d}}=x", round), own+"=x") == nil {
					winners.Add(1)
				}
			})
		}
		if callers.Wait(); winners.Load() > 1 {
			t.Fatalf("round %d has %d winners", round, winners.Load())
		}
	}
	c.agree(1, 2*20)
}

func TestWritesThatKeepAConditionTrueDoNotStarveIt(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "{{g}}owner", "me")
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 16 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.router.Put(ctx, &api.PutRequest{Table: "t1", Key: []byte("{{g}}owner"), Value: []byte("me")})
			}
		})
	}
	for range 20 {
		if err := c.commit(when("{{g}}owner=me"), "{{g}}work=done"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALeaderWithNoQuorumFailsNoCondition(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "perhaps stale")
	c.machines["b"].power.off.Store(true)
	c.machines["c"].power.off.Store(true)
	request := &api.CommitRequest{Table: "t1", Conditions: when("k=new"), Writes: writes("k"), Direct: true}
	err := second(c.kv("a").Commit(t.Context(), request))
	if reason := api.ReasonOf(err); reason != api.Reason_REASON_UNAVAILABLE && reason != api.Reason_REASON_NOT_LEADER {
		t.Fatalf("got %v", err)
	}
}

// outcomes returns each result as its value, or else the name of its outcome.
func outcomes(response *api.GetManyResponse) (all []string) {
	for _, r := range response.Results {
		if r.Outcome == api.Lookup_OUTCOME_FOUND {
			all = append(all, string(r.Value))
		} else {
			all = append(all, strings.TrimPrefix(r.Outcome.String(), "OUTCOME_"))
		}
	}
	return all
}

func TestRequestsForManyKeysSayWhichPartsFailed(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	write := func(limit time.Duration, steps string) []*api.FailedPart {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return must(c.router.WriteMany(ctx, &api.WriteManyRequest{Table: "t1", Writes: writes(strings.Fields(steps)...)})).Failed
	}
	expect := func(wanted string, maxBytes uint32, want ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		response := must(c.kv("c").GetMany(ctx, &api.GetManyRequest{Table: "t1", Keys: bytes.Fields([]byte(wanted)), MaxBytes: maxBytes}))
		if !slices.Equal(outcomes(response), want) {
			t.Fatalf("%s: got %v, want %q", wanted, response, want)
		}
	}
	write(testTimeout, "z=0 m=0 b=long a=long")
	expect("b a", 1, "OMITTED", "long")

	// Both routers take the table for one shard, and cannot ask.
	c.split(1, keys.Encode(1, []byte("h")), 2)
	c.split(2, keys.Encode(1, []byte("t")), 3)
	c.change(func() { c.mute = true })
	if failed := write(testTimeout, "z=0 m=1 b a=1 z=2"); failed != nil {
		t.Fatal(failed)
	}
	expect("z b m a z", 0, "2", "ABSENT", "1", "1", "2")
	c.change(func() { c.mute = false })

	// The middle shard refuses the table, as it does halfway through a rename.
	c.order(2, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Version: 1}} })
	c.settle(2)
	for limit := time.Second; ; limit *= 2 {
		failed := write(limit, "z=3 m=3 a=3 n=3")
		if len(failed) == 1 && slices.Equal(failed[0].Positions, []uint32{1, 3}) {
			break
		} else if limit > testTimeout {
			t.Fatal(failed)
		}
	}
	expect("a z", 0, "3", "3")
	c.agree(2, 1)
}
