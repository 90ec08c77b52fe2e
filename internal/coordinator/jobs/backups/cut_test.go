package backups

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestNoCutIsTakenWhileTheClockIsBehindAnEarlierOne(t *testing.T) {
	l, rn := newTestRunner(t)
	slow := l.OpenBackup("slow", begin, &pb.StepBackup{Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{}}})
	next := l.OpenBackup("next")
	slow.Backup.Request.Repository, next.Backup.Request.Repository = true, true
	slow.PlannedMs = 40_000
	r := &run{Runner: rn, record: next, job: next}
	if err := r.checkDate(slow.PlannedMs + 1); err != nil {
		t.Fatal(err)
	}
	if r.checkDate(slow.PlannedMs-1) == nil {
		t.Error("a point may be dated before one that is still being stored")
	}
	if r.notBefore = slow.PlannedMs + 2; r.checkDate(slow.PlannedMs+1) == nil {
		t.Error("a point may be dated before its claim")
	}
}
