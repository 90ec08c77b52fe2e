package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// checkGroups checks that each of a job's groups is in one state, and that the job counts them rightly.
func (w *world) checkGroups(job *pb.JobRecord, size int) {
	w.t.Helper()
	states, tables := map[string]pb.TableRecord_State{}, map[string]int{}
	for t := range w.catalog.TablesOf(job) {
		group := plan.GroupName(t.Name, job.Request.GroupBy)
		if state, seen := states[group]; seen && state != t.State {
			w.t.Fatalf("table %s is %v, and another of its group is %v", t.Name, t.State, state)
		}
		states[group] = t.State
		tables[group]++
	}
	counts := map[pb.TableRecord_State]int64{}
	for group, state := range states {
		if counts[state]++; tables[group] != size {
			w.t.Fatalf("group %s has %d tables", group, tables[group])
		}
	}
	failed := counts[pb.TableRecord_FAILED] + int64(len(w.catalog.Abandoned(job))/size)
	if counts[pb.TableRecord_READY] != job.GroupsDone || failed != job.GroupsFailed {
		w.t.Fatalf("the groups are %v, and the job is %v", counts, job)
	}
}

// Nodes crash and lose their disks, leaders change, old commands arrive again and files are damaged.
// A third of the jobs are cancelled at some moment.
func TestGroupsOpenAndFailWhole(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range firstSeeds(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4+int(seed%7), 1+int(seed%4))
			w.groupSize = 2 + int(seed%5)
			job := w.submit("tenants", w.heavyTail(20*w.groupSize, 60<<20))
			for range 4 {
				w.damaged[w.rng.Int64N(int64(len(w.files)))] = true
			}
			for t := range w.catalog.TablesOf(job) { // so that small groups fail too
				if t.Files > 0 && w.rng.IntN(20) == 0 {
					w.damaged[t.FirstFile] = true
				}
			}
			cancelAt := w.rng.IntN(360)
			for step := range 120 {
				if step == cancelAt {
					w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_CANCEL}}})
				}
				if w.disturb(); w.rng.IntN(15) == 0 {
					w.elect()
				}
				w.step()
				w.checkCatalog()
				w.checkGroups(job, w.groupSize)
			}
			for _, name := range w.names {
				w.start(w.nodes[name])
			}
			w.finish(job)
			w.checkGroups(job, w.groupSize)
			w.checkCheckpoint()
			if job.State == pb.JobRecord_CANCELLED {
				return
			}
			clear(w.damaged)
			w.resume(job)
			w.until("the job end", func() bool {
				w.checkGroups(job, w.groupSize)
				return job.State != pb.JobRecord_RUNNING
			})
			if job.State != pb.JobRecord_SUCCEEDED || job.GroupsDone != 20 || job.Groups != 20 {
				t.Fatalf("the job ended as %v", job)
			}
		})
	}
}

func TestTheNewestPriorityWinsAndCanBeTakenBack(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{100 << 20, 200 << 20, 300 << 20})
	order := func() (tables string) {
		var shards []*pb.Shard
		for s := range w.catalog.UnpublishedShards(job) {
			shards = append(shards, s)
		}
		slices.SortFunc(shards, func(a, b *pb.Shard) int { return a.LoadOrder().Compare(b.LoadOrder()) })
		for _, s := range shards {
			if last := strings.TrimPrefix(w.catalog.Table(s.UnitID()).Name, "a/000000"); !strings.HasSuffix(tables, last) {
				tables += last
			}
		}
		return tables
	}
	for _, step := range []struct {
		change  func(*catalog.Catalog, *pb.JobRecord, []string) ([]*pb.Command, error)
		pattern string
		want    string
	}{
		{restore.First, "*[12]", "120"}, {restore.First, "*2", "210"}, {restore.First, "*0", "021"},
		{restore.First, "*2", "201"}, {restore.UndoFirst, "*2", "012"}, {restore.UndoFirst, "*0", "120"}, {restore.UndoFirst, "*[12]", "012"},
	} {
		commands, err := step.change(w.catalog, job, []string{step.pattern})
		if err != nil {
			t.Fatal(err)
		}
		if w.must(commands...); order() != step.want || w.apply(commands...)[0] == nil {
			t.Fatalf("after %s the order is %s, want %s, and no repeat", step.pattern, order(), step.want)
		}
	}
	if _, err := restore.UndoFirst(w.catalog, job, []string{"*2"}); err == nil || len(restore.Ranks(job)) > 0 {
		t.Errorf("taking back a priority twice gave %v, and leaves %v", err, restore.Ranks(job))
	}
}
