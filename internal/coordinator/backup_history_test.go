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
