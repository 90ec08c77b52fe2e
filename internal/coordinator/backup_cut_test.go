package coordinator

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACutIsVoidIfItsTablesHaveChanged(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(testLeader)
		stands bool
	}{
		{"another is made", func(l testLeader) { l.mustChange(create, "unrelated", "") }, true},
		{"another is renamed", func(l testLeader) { l.mustChange(rename, "other", "unrelated") }, true},
		{"one is made", func(l testLeader) { l.mustChange(create, "first-2", "") }, false},
		{"one is dropped", func(l testLeader) { l.mustChange(drop, "first", "") }, false},
		{"another becomes one", func(l testLeader) { l.mustChange(rename, "other", "first-2"); l.settle() }, false},
	} {
		l := newTestLeader(t)
		l.mustChange(create, "other", "")
		plan, err := backupjob.NewPlan(l.host.Layout(), &pb.BackupRecord{Request: &api.BackupRequest{Tables: []string{"first*"}}})
		if err != nil {
			t.Fatal(err)
		}
		c.change(l)
		if err := plan.Stands(l.host.Layout()); (err == nil) != c.stands {
			t.Errorf("when %s, checking the plan gives %v", c.name, err)
		}
	}
}

// Checking a cut can take seconds, and the backup lacks the writes of that time.
func TestABackupIsDatedAtItsCutsMoment(t *testing.T) {
	l := newTestLeader(t)
	const age = time.Hour
	job := l.openBackup("slow", begin, &pb.StepBackup{Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{AgeMs: age.Milliseconds()}}}, commit)
	if recorded := job.PlannedMs + age.Milliseconds(); recorded < job.OpenedMs || recorded > job.LoadedMs {
		t.Errorf("a cut that was %v old between %d and %d is dated %d", age, job.OpenedMs, job.LoadedMs, job.PlannedMs)
	}
}
