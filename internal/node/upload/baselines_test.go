package upload

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestABaselineHoldsOnlyThroughCutsThatLeaveItsShardOut(t *testing.T) {
	disk := must(engine.Open(engine.Config{FS: vfs.NewMem(), Dir: "/data", Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = disk.Close() })
	s := New(Config{})
	t.Cleanup(s.Close)
	const leftOut, missed = 3, 7
	track := func(cut, parent uint64, shardGaps ...uint64) {
		s.track(&pb.CutRequest{Cut: cut, Revision: cut, Tracking: &pb.Tracking{Parent: parent, ShardGaps: shardGaps}})
	}
	track(1, 0, leftOut, missed-leftOut)
	for _, shard := range []uint64{leftOut, missed} {
		view := must(must(disk.Claim(keys.TableSpan(shard))).TrackedView())
		s.noteBaseline(1, shard, view)
		view.Close()
	}
	kept, stale := s.baseline(1, leftOut), s.baseline(1, missed)

	track(2, 1, 5, missed-5) // the node pins neither shard
	if s.baseline(2, leftOut) != kept || s.baseline(2, missed) != nil {
		t.Error("a shard that was left out has lost its baseline, or one whose pin was missed has kept it")
	}
	if track(4, 3); s.baseline(4, leftOut) != nil {
		t.Error("a baseline has outlasted a cut that the node has missed")
	}
	s.KeepBaselines(1, nil) // those orders are older than cut 2
	if s.ending.Wait(); !kept.Known() || stale.Known() {
		t.Error("dropping a cut has closed a baseline that a later one shares, or kept another open")
	}
	s.KeepBaselines(4, nil)
	if s.ending.Wait(); kept.Known() {
		t.Error("a baseline that no cut has is open")
	}
}
