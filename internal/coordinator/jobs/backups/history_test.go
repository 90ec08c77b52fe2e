package backups

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/jobstest"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// restorePoint returns a job that has restored all of a point, which has the table "first".
func restorePoint(l *jobstest.Leader, point string) *pb.JobRecord {
	job := &pb.JobRecord{Id: "j", Request: &api.RestoreRequest{}, Tables: 1}
	l.Apply(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: l.View.NamesRevision()}}})
	for batch := range restore.TableBatches(job, []backup.Table{{Name: "first"}}, nil) {
		l.Apply(batch)
	}
	job.State, job.Point, job.Selection = pb.JobRecord_SUCCEEDED, point, &api.Selection{BackupTables: job.Tables}
	return job
}

// The cluster's own points would be whole, so a prune would delete the last one that has the missing tables.
func TestRestoringAPartialPointTakesNoRepositoryOver(t *testing.T) {
	l, rn := newTestRunner(t)
	job := restorePoint(l, "p")
	if !(historyLedger{rn}).Restored("p") {
		t.Error("a whole point does not count")
	}
	job.BackupLacks = &api.MissingTables{Count: 1, Names: []string{"b"}}
	if (historyLedger{rn}).Restored("p") {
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
		l, rn := newTestRunner(t)
		job, ledger := restorePoint(l, "p"), historyLedger{rn}
		if !ledger.Restored("p") {
			t.Fatal("a whole restore does not count")
		}
		if change(job); ledger.Restored("p") {
			t.Errorf("a job that %s counts", what)
		}
	}
}

func TestALookAtAPointMakesItNoSourceOfTheClustersData(t *testing.T) {
	l, rn := newTestRunner(t)
	l.Apply(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: "own"}, Nodes: []string{"node-0", "node-1", "node-2"}}}})
	job, ledger := restorePoint(l, "p"), historyLedger{rn}
	if len(ledger.Sources()) != 1 {
		t.Fatal("a plain restore does not count")
	}
	if job.Request.Prefix = "check/"; len(ledger.Sources()) > 0 {
		t.Error("a restore beside the cluster's tables counts")
	}
	job.Request.Prefix, l.View.Named("first").State = "", pb.TableRecord_DROPPING
	if ledger.Restored("p") || len(ledger.Sources()) > 0 {
		t.Error("a restore whose tables were dropped counts")
	}
}
