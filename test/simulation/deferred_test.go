package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// watchRefusals does what the leader does once it has asked a store that refuses some files.
func (w *world) watchRefusals(job *pb.JobRecord, refused map[int64]bool) {
	served := func(first, count int64) bool {
		for file := range refused {
			if first <= file && file < first+count {
				return false
			}
		}
		return true
	}
	var commands []*pb.Command
	for s := range w.catalog.UnpublishedShards(job) {
		exclude := &pb.Exclude{Shard: s.Id, Epoch: s.Content.Epoch, Defer: true, Reasons: map[uint64]string{}}
		for _, t := range w.catalog.Pending(s) {
			if s.Content.Piece && !served(s.Content.FirstFile, s.Content.Files) || !s.Content.Piece && !served(t.FirstFile, t.Files) {
				exclude.Reasons[t.Id] = "a file is archived"
			}
		}
		if s.State == pb.Shard_LOADING && len(exclude.Reasons) > 0 {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Exclude{Exclude: exclude}})
		}
	}
	w.commit(commands)
	readable, deferred := map[uint64]bool{}, int64(0)
	for t := range w.catalog.TablesOf(job) {
		if readable[t.Id] = served(t.FirstFile, t.Files); t.Deferred {
			deferred++
		}
	}
	if deferred != job.TablesDeferred {
		w.t.Fatalf("%d tables are deferred, and the job is %v", deferred, job)
	}
	commands, _ = restore.Readmit(w.view, job, readable) // too few nodes may be up
	w.commit(commands)
}

// Files thaw one by one while nodes crash and leaders change. On odd seeds others are damaged too.
func TestDeferredTablesComeBackWhole(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range firstSeeds(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4+int(seed%7), 1+int(seed%4))
			w.groupSize = 2 + int(seed%3)
			job := w.submit("tenants", w.heavyTail(20*w.groupSize, 60<<20))
			refused := map[int64]bool{}
			for table := range w.catalog.TablesOf(job) {
				if table.Files > 0 && (len(refused) == 0 || w.rng.IntN(8) == 0) {
					refused[table.FirstFile+w.rng.Int64N(table.Files)] = true
				}
			}
			for range 4 * (seed % 2) {
				w.damaged[w.rng.Int64N(int64(len(w.files)))] = true
			}
			step := func() {
				w.watchRefusals(job, refused)
				w.step()
				w.checkCatalog()
				w.checkGroups(job, w.groupSize)
			}
			for range 60 {
				if w.disturb(); w.rng.IntN(15) == 0 {
					w.elect()
				}
				step()
			}
			for _, name := range w.names {
				w.start(w.nodes[name])
			}
			w.until("the other tables", func() bool { step(); return job.TablesDone+job.TablesFailed+job.TablesDeferred == job.Tables })
			w.steps(20)
			w.checkCheckpoint()
			if p := w.progress(job); seed%2 == 0 && (p.State != api.JobPaused || p.TablesFailed > 0 || !strings.Contains(p.Reason, "wait until the store")) {
				t.Fatalf("with files refused, the job is %v", p)
			}
			for file := range int64(len(w.files)) {
				if refused[file] {
					delete(refused, file)
					step()
				}
			}
			w.until("the last table", func() bool { step(); return catalog.Loaded(job) })
			if w.finish(job); seed%2 == 1 {
				clear(w.damaged)
				w.resume(job)
				w.finish(job)
			}
			if job.State != pb.JobRecord_SUCCEEDED || job.GroupsDone != 20 || job.GroupsFailed+job.TablesDeferred != 0 {
				t.Fatalf("the job ended as %v", job)
			}
		})
	}
}
