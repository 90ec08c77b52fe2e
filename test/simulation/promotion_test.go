package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// promotionWaits is for a standby whose tables opened just now.
func (w *world) promotionWaits() (breach string, wait bool) {
	return restore.PromotionWaits(w.view, &pb.JobRecord{Number: 99, LoadedMs: w.now.UnixMilli()}, false)
}

// Every node passes half of its leads to the next. That is even before and afterwards, but need not be in between.
func TestAPromotionWaitsForLeadsThatAreChangingHands(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	w.rest()
	half, next := w.leaderCounts()[w.names[0]]/2, map[string]string{w.names[0]: w.names[1], w.names[1]: w.names[2], w.names[2]: w.names[0]}
	var leads []*pb.Command
	passed := map[string]int{}
	for s := range w.catalog.ShardsFrom(nil) {
		from := s.Member(s.Leader).Node
		for _, r := range s.Replicas {
			if r.Node == next[from] && passed[from] < half {
				passed[from]++
				leads = append(leads, &pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: s.Id, Replica: r.Id}}})
			}
		}
	}
	w.must(leads...)
	if _, wait := w.promotionWaits(); !wait {
		t.Errorf("a promotion ends while %d leads change hands", len(leads))
	}
	w.rest()
	if breach, wait := w.promotionWaits(); wait || breach != "" {
		t.Errorf("at rest, a promotion finds %q", breach)
	}
}

func TestAPromotionWaitsForNewNodesOnlyIfTheyNeedLittleData(t *testing.T) {
	t.Parallel()
	for size, want := range map[int64]bool{200 << 20: true, 20 << 30: false} {
		w := newWorld(t, 1, 3, 3)
		for _, n := range w.nodes {
			n.speed = 1 << 30
		}
		w.finish(w.submit("a", []int64{size}))
		w.addNode("zone-0")
		w.hear()
		if breach, wait := w.promotionWaits(); wait != want || breach == "" {
			t.Errorf("with %d bytes, a promotion finds %q, and waits: %t", size, breach, wait)
		}
	}
}

func TestAPromotionWaitsBrieflyForLeadersWhileANodeIsAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	restarted := w.nodes[w.names[0]]
	w.stop(restarted)
	w.stop(w.nodes[w.names[3]])
	w.steps(10)
	for _, s := range slices.Collect(w.catalog.ShardsFrom(nil)) { // as after a long absence, nothing is planned to be led there
		if leader, _ := w.view.Leader(s); s.Member(s.Leader).Node == w.names[0] {
			w.must(&pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: s.Id, Replica: leader.Id}}})
		}
	}
	w.start(restarted)
	w.hear()
	if _, wait := w.promotionWaits(); !wait {
		t.Errorf("a promotion ends while the nodes lead %v", w.leaderCounts())
	}
	late := &pb.JobRecord{Number: 99, LoadedMs: w.now.Add(-time.Minute).UnixMilli()}
	if breach, wait := restore.PromotionWaits(w.view, late, false); wait || breach == "" {
		t.Errorf("after a minute, a promotion finds %q, and waits: %t", breach, wait)
	}
}
