package restores

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// A step of the rolling read-back gives each node about one replica to read, and then rests for readBackRest times as long as
	// that took, and at least readBackEvery. So it takes 2% of the disks' time at most. No point is applied during a step.
	readBackRest    = 50
	readBackEvery   = time.Minute
	readBackTimeout = 2 * time.Minute
)

// readBackDue reports whether the rolling read-back is to take a step. It leaves a promotion alone.
func (f *follower) readBackDue() bool {
	state, now := f.job.Following, time.Now()
	return state.Stage == pb.Following_FOLLOWING && f.job.Point != "" && state.Doubt == "" && now.UnixMilli() >= state.ReadBack.GetDueMs() && now.After(f.readBackAfter)
}

// readBack takes one step of the rolling read-back. A step that fails only waits for its next turn, since `status` names what is wrong with the shard.
func (f *follower) readBack(ctx context.Context) error {
	began, layout := time.Now(), f.Layout()
	readings := restore.NextReadings(layout, f.job, jobs.Get(f, func(v *health.View) int { return len(v.Usable()) }))
	limited, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	group, limited := parallel.WithContext(limited)
	for _, reading := range readings {
		group.Go(func() error { return f.readReplicas(limited, reading) })
	}
	err := group.Wait()
	f.readBackAfter = time.Now().Add(max(readBackEvery, readBackRest*time.Since(began)))
	if err != nil {
		f.Log.Info("a standby's read-back will be tried again", "job", f.job.Id, "error", err)
		return nil
	}
	var beganMs int64
	if f.Versions.InUse() >= catalog.CopiesVersion {
		beganMs = began.UnixMilli()
	}
	note := restore.Judge(f.job.Following.ReadBack, readings, beganMs)
	note.Points, note.State.DueMs = f.job.Following.Points, f.readBackAfter.UnixMilli()
	for id := range note.Wrong {
		f.Log.Error("a standby's table differs from its point", "job", f.job.Id, "table", layout.Table(id).Name, "point", f.job.Point)
	}
	return f.advance(&pb.StepStandby{Step: &pb.StepStandby_ReadBack{ReadBack: note}})
}

// watchRuin has the standby load again the tables of any shard that has no whole copy, until ctx ends.
func (f *follower) watchRuin(ctx context.Context, job *pb.JobRecord) {
	for parallel.Sleep(ctx, lookEvery) {
		if ruined := jobs.Get(f, func(v *health.View) []uint64 { return restore.Ruined(v, f.record) }); len(ruined) > 0 {
			_ = f.Propose(stepOf(job, &pb.StepStandby{Step: &pb.StepStandby_Ruined{Ruined: &pb.TableIds{Ids: ruined}}})) // or else the next look does it
		}
	}
}
