package coordinator

import (
	"testing"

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
		plan, err := backupjob.NewPlan(l.layout(), &pb.BackupRecord{Request: &api.BackupRequest{Tables: []string{"first*"}}})
		if err != nil {
			t.Fatal(err)
		}
		c.change(l)
		if err := plan.Stands(l.layout()); (err == nil) != c.stands {
			t.Errorf("when %s, checking the plan gives %v", c.name, err)
		}
	}
}
