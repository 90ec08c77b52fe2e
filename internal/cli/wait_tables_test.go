package cli

import (
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestWaitTablesReturnsOnceAllAreReady(t *testing.T) {
	withReady := func(state string, ready int64) *api.Job {
		job := jobIn(state, "")
		job.TablesDone = ready
		return job
	}
	f := newFakeAdmin(t,
		&api.RestoreResponse{Job: withReady("running", 0)}, withReady("running", 1), withReady("running", 2),
		&api.RestoreResponse{Job: withReady("running", 1)}, withReady("failed", 1))
	f.run(t, "restore", "/b", "--wait", "tables", "--json").want(0, "Every table is ready").wantFields(map[string]any{"state": "running", "tables_done": 2.0})
	f.run(t, "restore", "/b", "--wait", "tables").want(1, "failed")
	f.run(t, "restore", "/b", "--wait", "shards").want(2, "use job or tables")
}
