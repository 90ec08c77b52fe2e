package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestEndedJobsKeepBoundedListsAndStillKnowTheirSelections(t *testing.T) {
	var names []string
	for i := range 2000 {
		names = append(names, fmt.Sprintf("%0500d", i))
	}
	const failed, backup, restore, jobs = 1, 2, 3, 30
	c := New()
	c.useVersion(abridgeVersion)
	for n := uint64(1); n <= jobs; n++ {
		job, state := &pb.JobRecord{Number: n, Id: fmt.Sprint(n), Selection: &api.Selection{Tables: names}}, pb.JobRecord_SUCCEEDED
		if n >= restore {
			job.Request = &api.RestoreRequest{Tables: names}
		} else {
			job.Backup = &pb.BackupRecord{Request: &api.BackupRequest{Tables: names}}
		}
		if n == failed {
			state = pb.JobRecord_FAILED
		}
		c.end(job, state)
	}
	var checkpoint bytes.Buffer
	if err := c.Capture()(&checkpoint); err != nil || checkpoint.Len() > 2*keptListBytes {
		t.Fatalf("the catalog has %d bytes, %v", checkpoint.Len(), err)
	}
	c, err := Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(c.Job(failed).Backup.Request.Tables, names) || !slices.Equal(c.Job(jobs).Selection.Tables, names) {
		t.Error("a job that can be resumed, or the latest, has lost patterns")
	}
	old := c.Job(restore)
	if s := old.Selection; len(s.Tables) != shortList || int(s.OmittedPatterns) != len(names)-shortList {
		t.Errorf("an old job shows %d patterns, and omits %d", len(s.Tables), s.OmittedPatterns)
	}
	if !Selects(old, "", names, nil) || Selects(old, "", names[:shortList], nil) || !slices.Equal(commandMarks(old), commandMarks(c.Job(jobs))) {
		t.Error("an old job no longer tells a repeat from another command")
	}
	if !Supersedes(c.Job(backup), c.Job(failed)) {
		t.Error("an old backup no longer supersedes a failed one of the same tables")
	}
}
