package simulation

import (
	"errors"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// slowPlan opens a job, and returns its plan as one log entry for each shard, which first has the tables that the shard needs.
func (w *world) slowPlan(sizes []int64, request *api.RestoreRequest) (job *pb.JobRecord, entries [][]*pb.Command) {
	job, commands := w.openUnplanned(request.Id, sizes, request)
	var (
		tables []*pb.TableRecord
		shards []*pb.NewShard
	)
	for _, c := range commands {
		tables, shards = append(tables, c.GetAddTables().GetTables()...), append(shards, c.GetAddShards().GetShards()...)
	}
	written := uint64(0)
	for i, s := range shards {
		_, last := keys.Span{Start: s.Start, End: s.End}.Tables()
		needed := last + 1 - job.FirstTable
		entries = append(entries, []*pb.Command{
			{Kind: &pb.Command_AddTables{AddTables: &pb.AddTables{Job: job.Number, Position: int64(written), Tables: tables[written:needed]}}},
			{Kind: &pb.Command_AddShards{AddShards: &pb.AddShards{Job: job.Number, Position: int64(i), Shards: shards[i : i+1]}}},
		})
		written = needed
	}
	return job, entries
}

// write applies each entry, and then gives the nodes time to finish its shard.
func (w *world) write(entries [][]*pb.Command, after func()) {
	for _, entry := range entries {
		w.must(entry...)
		w.steps(8)
		after()
	}
}

// overlapSizes are tables of one file, and then some of four, so that a plan may be cut in the middle of a table.
func overlapSizes(w *world) []int64 {
	w.tinyShards = true
	return slices.Concat(slices.Repeat([]int64{w.fileSize}, 6), slices.Repeat([]int64{4 * w.fileSize}, 3))
}

func TestTablesOpenWhileThePlanIsWritten(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	job, entries := w.slowPlan(overlapSizes(w), &api.RestoreRequest{Id: "a"})
	w.write(entries[:len(entries)-1], w.elect)
	if w.steps(8); w.progress(job).TablesDone < 6 || job.TablesFailed > 0 || job.ShardsSealed != job.Shards-1 {
		t.Errorf("before the last shard is written, the job is %v", w.progress(job))
	}
	if got := w.progress(job).Bottleneck; got != "the leading coordinator is the limit" {
		t.Errorf("the nodes are idle, and the job says %q", got)
	}
	w.must(entries[len(entries)-1]...)
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED || job.Moved > 0 {
		t.Errorf("the job is %v", w.progress(job))
	}
}

// Each of these would delete the last shard that has been written, or judge a table by some of its shards.
func TestNothingThatHappensToItsFirstShardsStopsAPlan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		verifyOnly bool
		damaged    []int64
		drop       bool
	}{"damage": {damaged: []int64{2, 7}}, "verify": {verifyOnly: true}, "drop": {drop: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 6, 3)
			for _, file := range c.damaged {
				w.damaged[file] = true
			}
			job, entries := w.slowPlan(overlapSizes(w), &api.RestoreRequest{Id: "a", VerifyOnly: c.verifyOnly})
			dropped := 0
			w.write(entries, func() {
				for _, table := range slices.Collect(w.catalog.TablesOf(job)) {
					if c.drop && table.Shown() == pb.TableRecord_READY && w.change(api.ChangeTableRequest_ACTION_DROP, table.Name, "") == nil {
						dropped++
					}
				}
				w.steps(4)
			})
			w.finish(job)
			if failed := int64(len(c.damaged)); job.TablesFailed != failed || job.TablesDone != job.Tables-failed || c.drop && dropped == 0 {
				t.Errorf("%d tables were dropped, and the job is %v", dropped, w.progress(job))
			}
		})
	}
}

// A coordinator of the release before would refuse these commands, and its catalog would part from the others.
func TestAPlanOverlapsNothingInTheLogBeforeAnUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, version.Oldest, 1, 6, 3)
	job, entries := w.slowPlan(overlapSizes(w), &api.RestoreRequest{Id: "a"})
	for i, entry := range entries {
		if w.must(entry[0]); i == 0 && !errors.Is(w.apply(entry[1])[0], catalog.ErrStale) {
			t.Fatal("a shard was written before the last table")
		}
	}
	for _, entry := range entries {
		if job.TablesDone > 0 {
			t.Fatal("a table was published before the last shard was written")
		}
		w.write([][]*pb.Command{entry[1:]}, func() {})
	}
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Errorf("the job is %v", w.progress(job))
	}
}

func TestShardsAreWrittenAsSoonAsTheirTables(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	job, commands := w.openUnplanned("a", slices.Repeat([]int64{20 << 10}, 10_000), &api.RestoreRequest{Id: "a"})
	early := commands[1]
	if errs := w.apply(early); !errors.Is(errs[0], catalog.ErrStale) {
		t.Errorf("writing shards before their tables gave %v", errs[0])
	}
	if w.must(commands[:2]...); job.ShardsWritten == 0 || job.TablesWritten == job.Tables {
		t.Errorf("the first entry has %d tables and %d shards", job.TablesWritten, job.ShardsWritten)
	}
	w.must(commands[2:]...)
}
