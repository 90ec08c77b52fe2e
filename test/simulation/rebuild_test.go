package simulation

import (
	"bytes"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A rebuilt catalog has missed the split that took a shard's last table away.
func TestAShardThatEndsEarlyIsMergedOnlyOnceItsLostTablesAreDropped(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("a", slices.Repeat([]int64{300 << 10}, 24)))
	w.must(&pb.Command{Kind: &pb.Command_SkipIds{SkipIds: 1}})
	s := slices.Collect(w.catalog.ShardsFrom(nil))[1]
	tables := slices.Collect(w.catalog.TablesIn(s.Span()))
	lost := tables[len(tables)-1]
	end, shards := keys.TableSpan(lost.Id).Start, w.catalog.ShardCount()
	w.ends = map[uint64][]byte{s.Id: end}
	w.weigh = func(o *pb.Shard) *pb.Sizes {
		if o.Id == s.Id && w.catalog.ShardCount() == shards && o.Absorb == nil {
			return &pb.Sizes{Stored: 1000, Logical: 1000}
		}
		return w.sizes(o)
	}
	if w.rest(); w.catalog.ShardCount() != shards || !bytes.Equal(w.catalog.Shard(s.Id).End, s.End) {
		t.Fatalf("while its table was there, the shard became %v", w.catalog.Shard(s.Id))
	}

	if err := w.change(api.ChangeTableRequest_ACTION_DROP, lost.Name, ""); err != nil {
		t.Fatal(err)
	}
	w.until("the record agree", func() bool { return bytes.Equal(w.catalog.Shard(s.Id).GetEnd(), end) })
	w.ends = nil
	w.until("the merge", func() bool { return w.catalog.ShardCount() < shards })
	w.checkCatalog()
}

// Such a table has an id beyond its job's span, and no shard.
func TestATableThatFailedTwiceIsResumedAfterARebuild(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	job := w.submit("a", []int64{100 << 10})
	w.damaged[0] = true
	w.finish(job)
	w.resume(job)
	if w.finish(job); job.State != pb.JobRecord_FAILED {
		t.Fatalf("with its file damaged, the job ended as %v", job)
	}
	w.must(&pb.Command{Kind: &pb.Command_BeginSurvey{BeginSurvey: &pb.BeginSurvey{Rebuild: 1}}})
	if tables := slices.Collect(w.catalog.TablesOf(job)); len(tables) != 1 {
		t.Fatalf("after the rebuild, the job has the tables %v", tables)
	}
	clear(w.damaged)
	w.resume(job)
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Errorf("the job ended as %v", job)
	}
}
