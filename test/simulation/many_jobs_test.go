package simulation

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// trickle submits a tiny restore in each of so many steps, so that some shard is always small or merging. It stops early if done.
func (w *world) trickle(steps int, done func() bool) bool {
	for range steps {
		if done() {
			return true
		}
		w.submit(fmt.Sprint("tiny-", w.catalog.Revision()), slices.Repeat([]int64{100}, 100))
		w.step()
	}
	return false
}

func never() bool { return false }

func TestAJobEndsWhileOthersKeepShardsMerging(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", slices.Repeat([]int64{4 << 20}, 24))
	if !w.trickle(int(time.Minute/stepTime), func() bool { return job.State == pb.JobRecord_SUCCEEDED }) {
		t.Fatalf("the job is %v: %s", job.State, w.settling(job).Bottleneck)
	}
	if most := int64(w.catalog.TableCount() / 50); job.Outcome.SmallShards > most {
		t.Errorf("it ended with %d small shards, and the bound is %d", job.Outcome.SmallShards, most)
	}
}

func TestAJobEndsWhileAnotherWaitsForASplit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	for _, n := range w.nodes {
		n.speed = 1 << 30
	}
	large := w.restoreOneFile(1 << 30).job
	w.weigh = func(s *pb.Shard) *pb.Sizes {
		if s.Job == large.Number {
			return nil
		}
		return w.sizes(s)
	}
	if w.finish(w.submit("a", []int64{50 << 20})); large.State != pb.JobRecord_RUNNING {
		t.Errorf("the job whose shard has not split is %v", large.State)
	}
}

func TestRestoresLeaveABackupAMomentForItsCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	w.trickle(20, never)
	backup := &pb.JobRecord{Id: "backup", Backup: &pb.BackupRecord{Request: &api.BackupRequest{}}}
	w.must(&pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: backup}})
	still := 0
	if !w.trickle(30, func() bool {
		if still++; slices.ContainsFunc(slices.Collect(w.catalog.ShardsFrom(nil)), (*pb.Shard).Reshaping) {
			still = 0
		}
		return still == 6
	}) {
		t.Error("some shard was always merging")
	}
	// The backup never takes its cut, and must not hold the restores for ever.
	for _, job := range w.catalog.Running() {
		if restore.Settling(w.view, job) {
			w.finish(job)
		}
	}
}

func TestOwnersFindsTheJobsThatOwnEachShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	for i := range 40 {
		w.submit(fmt.Sprint(i), w.heavyTail(1+w.rng.IntN(4), 8<<20))
		w.step()
		jobs := slices.DeleteFunc(w.catalog.Jobs(), func(*pb.JobRecord) bool { return w.rng.IntN(4) == 0 })
		owners := balance.NewOwners(jobs)
		for s := range w.catalog.ShardsFrom(nil) {
			for _, job := range jobs {
				if found := slices.Contains(owners.Of(s), job); found != balance.Owns(job, s) {
					t.Fatalf("job %s, shard %d: found is %v", job.Id, s.Id, found)
				}
			}
		}
	}
}

// The bytes that the leader allocates stand for its work, so this test does not run in parallel.
func TestTheLeadersWorkGrowsNoFasterThanTheUnfinishedJobs(t *testing.T) {
	slowtest.SkipIfShort(t)
	allocated := func(jobs int) uint64 {
		w := newWorld(t, 1, 6, 3)
		for i := range jobs {
			w.submit(fmt.Sprint(i), []int64{50_000})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 10 {
			w.step()
			for _, job := range w.catalog.Running() {
				w.progress(job)
			}
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(50), allocated(400); many > 12*few {
		t.Errorf("50 jobs take %d bytes, and 400 take %d", few, many)
	}
}

func TestAJobThatWaitsItsTurnNeedsNoOperator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	for i := range health.MaxActive + 1 {
		w.submit(fmt.Sprint(i), []int64{20 << 20})
	}
	held := w.submit("held", []int64{20 << 20})
	w.must(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: held.Number, Action: api.ControlJobRequest_ACTION_PAUSE}}})
	w.step()
	facts := problems.Facts{View: w.view}
	for _, job := range w.catalog.Running() {
		facts.Jobs = append(facts.Jobs, w.progress(job))
	}
	list := problems.List(facts)
	if paused := list[slices.IndexFunc(list, func(p *api.Problem) bool { return p.Kind == "job_paused" })]; paused.Count != 1 {
		t.Errorf("an operator paused one job, and status says %v", paused)
	}
}

// A tiny shard takes several merges to outgrow its smallness, and each may first need three moves.
func TestEveryJobEndsInAFlowOfSmallRestores(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, nodes := range []int{3, 6, 12} {
		for _, base := range []int{0, 1, 15} {
			for _, size := range []int64{100, 50_000, 700_000} {
				t.Run(fmt.Sprintf("%d nodes, %d large tables, %d bytes a job", nodes, base, size), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, 1, nodes, 3)
					if base > 0 {
						w.submit("large", slices.Repeat([]int64{4 << 20}, base))
					}
					for i := range 2 * time.Minute / stepTime {
						w.submit(fmt.Sprint(int(i)), []int64{size})
						running := w.catalog.Running()
						w.step()
						for _, job := range running {
							if job.State == pb.JobRecord_SUCCEEDED {
								w.checkFinishedJobsAreCompact()
							} else if w.now.Sub(time.UnixMilli(job.OpenedMs)) > 90*time.Second {
								t.Fatalf("job %s has not ended: %s", job.Id, w.settling(job).Bottleneck)
							}
						}
					}
				})
			}
		}
	}
}

// checkFinishedJobsAreCompact checks P4 over the shards of the jobs that have succeeded.
func (w *world) checkFinishedJobsAreCompact() {
	w.t.Helper()
	small, jobs := 0, w.catalog.Jobs()
	for s := range w.catalog.ShardsFrom(nil) {
		finished := func(job *pb.JobRecord) bool { return job.State == pb.JobRecord_SUCCEEDED && balance.Owns(job, s) }
		if plan.Small(w.view.Sizes(s)) && slices.ContainsFunc(jobs, finished) {
			small++
		}
	}
	if most := max(1, w.catalog.TableCount()/50); small > most {
		w.t.Fatalf("finished jobs have %d small shards, and the bound is %d", small, most)
	}
}
