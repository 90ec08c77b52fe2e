package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// replace submits a job that replaces the tables of job "a".
func (w *world) replace(sizes []int64, keepOld string) *pb.JobRecord {
	w.t.Helper()
	return w.submitRequest("a", sizes, &api.RestoreRequest{Id: "again", Replace: true, KeepOld: keepOld})
}

// checkUnmixed checks that so many names of job "a" have a table that serves or soon will, and that no group has tables of two jobs.
func (w *world) checkUnmixed(tables int) {
	w.t.Helper()
	jobs := map[string]uint64{}
	for name, id := range w.catalog.NamesFrom("") {
		if !strings.HasPrefix(name, "a/") {
			continue
		}
		t := w.catalog.Table(id)
		group, _, _ := strings.Cut(name, ":")
		if job, seen := jobs[group]; seen && job != t.Job || t.Shown() != pb.TableRecord_READY && t.State != pb.TableRecord_RENAMING {
			w.t.Fatalf("group %s is of job %d, and has %v", group, job, t)
		}
		jobs[group] = t.Job
		tables--
	}
	if tables != 0 {
		w.t.Fatalf("%d names have no table", tables)
	}
}

// shake runs a step in which a node may stop or start, the leader may change, and an old command may come again.
func (w *world) shake() {
	switch n := w.nodes[w.names[w.rng.IntN(len(w.names))]]; w.rng.IntN(10) {
	case 0:
		w.stop(n)
	case 1:
		w.elect()
	case 2, 3:
		w.replay()
	default:
		w.start(n)
	}
	w.step()
	w.checkCatalog()
}

func TestReplacingUnderFaults(t *testing.T) { replaceUnderFaults(t, version.Newest) }

func TestReplacingUnderFaultsDuringAnUpgrade(t *testing.T) {
	for v := version.Oldest; v < version.Newest; v++ {
		t.Run(fmt.Sprint("version=", v), func(t *testing.T) { replaceUnderFaults(t, v) })
	}
}

func replaceUnderFaults(t *testing.T, clusterVersion uint32) {
	slowtest.SkipIfShort(t)
	for _, seed := range firstSeeds(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const tables = 60
			w := newWorldAt(t, clusterVersion, seed, 4+int(seed%4), 1)
			w.groupSize, w.readyCopies = 3, 1+uint32(seed%3)
			w.finish(w.submit("a", w.heavyTail(tables, 40<<20)))
			job := w.replace(w.heavyTail(tables, 40<<20), []string{"", "old/"}[w.rng.IntN(2)])
			w.damaged[int64(len(w.files)-1)] = w.rng.IntN(3) == 0
			cancels := w.rng.IntN(2) == 0
			for range 80 {
				w.shake()
				w.checkUnmixed(tables)
				if cancels && w.catalog.Reporting(job) && w.rng.IntN(4) == 0 {
					w.checkCheckpoint()
					w.control(job, api.ControlJobRequest_ACTION_CANCEL)
				}
			}
			for _, name := range w.names {
				w.start(w.nodes[name])
			}
			clear(w.damaged)
			if w.finish(job); job.State == pb.JobRecord_FAILED {
				w.resume(job)
				w.finish(job)
			}
			w.rest()
			w.checkUnmixed(tables)
			w.checkEven()
			want, swapped := int64(tables), int64(0)
			if job.Request.KeepOld != "" {
				want += job.TablesDone
			}
			for _, id := range w.catalog.NamesFrom("") {
				if table := w.catalog.Table(id); table.Shown() != pb.TableRecord_READY {
					t.Fatalf("%v does not serve", table)
				} else if table.Job == job.Number {
					swapped++
				}
			}
			if got := int64(w.catalog.TableCount()); got != want || swapped != job.TablesDone || swapped != job.TablesReplaced || !cancels && swapped != tables {
				t.Fatalf("there are %d tables, of which %d are new, after %v", got, swapped, job)
			}
			for s := range w.catalog.ShardsFrom(nil) {
				if !w.catalog.HasTables(s.Span()) {
					t.Errorf("no table is in %v", s)
				}
			}
		})
	}
}

func TestASwapWaitsForEveryOldShardAndACancelTakesItBack(t *testing.T) {
	w := newWorld(t, 1, 4, 1)
	w.groupSize = 2
	sizes := []int64{8 << 20, 8 << 20, 8 << 20, 8 << 20}
	old := w.submit("a", sizes)
	w.finish(old)
	w.rest()
	w.deaf = slices.Collect(w.catalog.ShardsIn(keys.TableSpan(w.catalog.Named("a/0000000:0").Id)))[0].Id
	job := w.replace(sizes, "")
	w.rest()
	if sibling := w.catalog.Named("a/0000000:1"); sibling.Job != old.Number || job.TablesReplaced != 2 {
		t.Fatalf("%d tables are replaced, and the group that must wait has %v", job.TablesReplaced, sibling)
	}
	before := w.catalog.ShardReads()
	if restore.Report(w.view); w.catalog.ShardReads()-before > job.Shards/2+2 {
		t.Errorf("a decision about a group that waits read %d shards", w.catalog.ShardReads()-before)
	}
	if _, waits := restore.Census(w.view, w.balancer); !strings.Contains(waits[job.Number], fmt.Sprintf("shard %d ", w.deaf)) {
		t.Errorf("the job waits for %q", waits[job.Number])
	}
	w.control(job, api.ControlJobRequest_ACTION_CANCEL)
	if sibling := w.catalog.Named("a/0000000:1"); sibling.State != pb.TableRecord_READY || sibling.Version != 1 {
		t.Errorf("the cancel left %v", sibling)
	}
	w.deaf = 0
	w.rest()
	if last := w.catalog.Named("a/0000000:0"); last.State != pb.TableRecord_READY || last.Job != old.Number || w.catalog.TableCount() != 4 {
		t.Errorf("%d tables are left, with %v", w.catalog.TableCount(), last)
	}
}

func TestNoSwapBeginsWhileTheJobIsPausedOrTheNewShardIsDown(t *testing.T) {
	w := newWorld(t, 1, 6, 1)
	w.finish(w.submit("a", []int64{100}))
	job := w.replace([]int64{100}, "")
	w.until("the publishing", func() bool { return w.catalog.Reporting(job) })
	w.control(job, api.ControlJobRequest_ACTION_PAUSE)
	w.step()
	if old := w.catalog.Named("a/0000000"); len(w.view.Reportable()) != 1 || old.State != pb.TableRecord_READY {
		t.Fatalf("a paused job with the reportable units %v has left %v", w.view.Reportable(), old)
	}
	shards := slices.Collect(w.catalog.ShardsFrom(nil))
	for _, r := range shards[1].Replicas {
		w.stop(w.nodes[r.Node])
	}
	w.hear()
	w.control(job, api.ControlJobRequest_ACTION_RESUME)
	if commands := restore.Report(w.view); !w.view.Availability(shards[0]).Serves() || len(commands) > 0 {
		t.Fatalf("with the shards %v, the job orders %v", shards, commands)
	}
	for _, name := range w.names {
		w.start(w.nodes[name])
	}
	if w.finish(job); job.TablesReplaced != 1 {
		t.Fatal(job)
	}
}

func TestATableWhoseShardsAreLostCanBeReplaced(t *testing.T) {
	w := newWorld(t, 1, 3, 1)
	sizes := []int64{8 << 20, 100}
	w.finish(w.submit("a", sizes))
	for _, name := range w.names {
		w.wipe(w.nodes[name])
		w.start(w.nodes[name])
	}
	w.rest()
	job := w.replace(sizes, "")
	if w.finish(job); job.TablesReplaced != 2 {
		t.Fatal(job)
	}
}

func TestATableThatHasLostItsOnlyCopyAndItsBackupCanBeReplaced(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.readyCopies = 1
	sizes := slices.Repeat([]int64{50 << 20}, 12)
	first := w.submit("a", sizes)
	w.open(first)
	w.backupGone = first.Number
	w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: first.Number, Action: api.ControlJobRequest_ACTION_CANCEL}}})
	w.wipe(w.nodes["node-1"])
	w.start(w.nodes["node-1"])
	job := w.replace(slices.Repeat([]int64{1 << 20}, len(sizes)), "")
	for range 60 {
		w.step()
	}
	if job.State != pb.JobRecord_SUCCEEDED {
		t.Errorf("the job is %v, and has replaced %d tables", job.State, job.TablesReplaced)
	}
}

func TestVerifyingBelievesNoSingleNodeAboutDamage(t *testing.T) {
	t.Parallel()
	for damaged := range int64(2) {
		w := newWorld(t, 1, 4, 1)
		w.nodes["node-1"].misreads = true
		job := w.submitRequest("a", slices.Repeat([]int64{50 << 20}, 12), &api.RestoreRequest{Id: "drill", VerifyOnly: true})
		w.damaged[0] = damaged == 1
		if w.finish(job); job.TablesFailed != damaged || job.TablesDone != 12-damaged {
			t.Errorf("with %d damaged files: %v", damaged, job)
		}
	}
}

func TestVerifyingBelievesNoTwoNodesBehindOneCache(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1)
	w.nodes["node-1"].misreads, w.nodes["node-2"].misreads = true, true
	job := w.submitRequest("a", slices.Repeat([]int64{50 << 20}, 12), &api.RestoreRequest{Id: "drill", VerifyOnly: true})
	if w.finish(job); job.TablesDone != 12 {
		t.Error(job)
	}
}

func TestVerifyingUnderFaultsLeavesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range firstSeeds(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4+int(seed%5), 1+int(seed%3))
			w.finish(w.submit("a", w.heavyTail(20, 20<<20)))
			first := len(w.files)
			job := w.submitRequest("a", append(w.heavyTail(60, 60<<20), 90<<20), &api.RestoreRequest{Id: "drill", VerifyOnly: true})
			w.damaged[int64(first+w.rng.IntN(len(w.files)-first))] = true
			for range 60 {
				w.shake()
				w.checkUnmixed(20)
			}
			for _, name := range w.names {
				w.start(w.nodes[name])
			}
			if w.finish(job); job.TablesFailed != 1 {
				t.Fatalf("with a damaged file: %v", job)
			}
			w.finish(w.submit("b", w.heavyTail(20, 20<<20)))
			w.checkCheckpoint()
			clear(w.damaged)
			w.resume(job)
			w.finish(job)
			want := &pb.Totals{}
			for _, file := range w.files[first : first+int(job.Files)] {
				want.Add(file)
			}
			if job.State != pb.JobRecord_SUCCEEDED || !job.Verified.Equal(want) || w.catalog.TableCount() != 40 {
				t.Errorf("%d tables are left by %v", w.catalog.TableCount(), job)
			}
		})
	}
}

func TestAnUpgradeNamesAReplacementWhoseOldTableIsGone(t *testing.T) {
	w := newWorldAt(t, 4, 1, 3, 3)
	w.finish(w.submit("a", []int64{2 << 20}))
	old := w.catalog.Table(1)
	job := w.replace([]int64{4 << 30}, "")
	drop := &api.ChangeTableRequest{Name: old.Name, Action: api.ChangeTableRequest_ACTION_DROP}
	w.must(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: drop}}})
	w.until("the old table go", func() bool { return w.catalog.Named(old.Name) == nil })
	w.must(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	if named := w.catalog.Named(old.Name); named.GetJob() != job.Number {
		t.Errorf("the name belongs to %v", named)
	}
	w.finish(job)
}
