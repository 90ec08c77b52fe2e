package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// The cluster's own points would be whole, so a prune would delete the last one that has the missing tables.
func TestRestoringAPartialPointTakesNoRepositoryOver(t *testing.T) {
	l := newTestLeader(t)
	l.apply(l.openRestore("j", "a"))
	job := l.view.JobNamed("j")
	job.State, job.Point, job.Selection = pb.JobRecord_SUCCEEDED, "p", &api.Selection{BackupTables: job.Tables}
	if !(historyLedger{l.leader}).Restored("p") {
		t.Error("a whole point does not count")
	}
	job.BackupLacks = &api.MissingTables{Count: 1, Names: []string{"b"}}
	if (historyLedger{l.leader}).Restored("p") {
		t.Error("a partial point counts")
	}
}

func TestOnlyARestoreThatHasOpenedEveryTableOfAPointCounts(t *testing.T) {
	changes := map[string]func(*pb.JobRecord){
		"is of another point": func(job *pb.JobRecord) { job.Point = "q" },
		"left a table out":    func(job *pb.JobRecord) { job.Selection.BackupTables++ },
		"only verified":       func(job *pb.JobRecord) { job.Request.VerifyOnly = true },
	}
	for number, name := range pb.JobRecord_State_name {
		if state := pb.JobRecord_State(number); state != pb.JobRecord_SUCCEEDED {
			changes["is "+name] = func(job *pb.JobRecord) { job.State = state }
		}
	}
	for what, change := range changes {
		l := newTestLeader(t)
		l.apply(l.openRestore("j", "a"))
		job, ledger := l.view.JobNamed("j"), historyLedger{l.leader}
		job.State, job.Point, job.Selection = pb.JobRecord_SUCCEEDED, "p", &api.Selection{BackupTables: job.Tables}
		if !ledger.Restored("p") {
			t.Fatal("a whole restore does not count")
		}
		if change(job); ledger.Restored("p") {
			t.Errorf("a job that %s counts", what)
		}
	}
}
