package simulation

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// zoneOffInOldJob returns a job that had run for long, and sealed half of its bytes, when a zone went off for good.
func zoneOffInOldJob(t *testing.T) (*world, *pb.JobRecord) {
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{200 << 20})
	w.until("half of the job", func() bool { return job.BytesSealed > job.Bytes/2 })
	job.OpenedMs -= balance.AbsenceTimeout.Milliseconds()
	w.stopZone("zone-0")
	return w, job
}

// opensWithin reports whether all the job's tables are open after so long.
func (w *world) opensWithin(job *pb.JobRecord, length time.Duration) bool {
	w.steps(int(length / stepTime))
	return job.TablesDone == job.Tables
}

func TestANewLeaderDoesNotBeginTheWaitForAZoneAgain(t *testing.T) {
	t.Parallel()
	w, job := zoneOffInOldJob(t)
	if w.opensWithin(job, time.Minute) {
		t.Fatal("the zone was not waited for")
	}
	if w.elect(); !w.opensWithin(job, time.Minute) {
		t.Errorf("the table is still hidden: %v", w.progress(job))
	}
}

func TestAskingForATableFirstEndsItsWaitForAZone(t *testing.T) {
	t.Parallel()
	w, job := zoneOffInOldJob(t)
	if w.opensWithin(job, 30*time.Second) {
		t.Fatal("the zone was not waited for")
	}
	commands, err := restore.First(w.catalog, job, []string{"a/0000000"})
	if err != nil {
		t.Fatal(err)
	}
	if w.must(commands...); !w.opensWithin(job, time.Minute) {
		t.Errorf("the table is still hidden: %v", w.progress(job))
	}
}
