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

func TestFailedBackupsKeepBoundedLists(t *testing.T) {
	var names []string
	for i := range 2000 {
		names = append(names, fmt.Sprintf("%0500d", i))
	}
	c := New()
	c.useVersion(abridgeVersion)
	backUp := func(tables []string, state pb.JobRecord_State) *pb.JobRecord {
		n := uint64(len(c.jobs) + 1)
		c.end(&pb.JobRecord{Number: n, Id: fmt.Sprint(n), Backup: &pb.BackupRecord{Request: &api.BackupRequest{Tables: tables}}}, state)
		return c.Job(n)
	}
	const jobs = 50
	for range jobs {
		backUp(names, pb.JobRecord_FAILED)
	}
	var checkpoint bytes.Buffer
	if err := c.Capture()(&checkpoint); err != nil || checkpoint.Len() > 2*keptListBytes {
		t.Fatalf("the catalog has %d bytes, %v", checkpoint.Len(), err)
	}
	if Supersedes(backUp(names[:shortList], pb.JobRecord_SUCCEEDED), c.Job(1)) || !Supersedes(backUp(names, pb.JobRecord_SUCCEEDED), c.Job(1)) {
		t.Error("an abridged backup should be superseded by one of all its tables, and not by one of its first tables")
	}
	resume := func(job uint64) error {
		return c.controlJob(&pb.ControlJob{Job: job, Action: api.ControlJobRequest_ACTION_RESUME})
	}
	if oldest, latest := resume(1), resume(jobs); oldest == nil || latest != nil {
		t.Errorf("resuming the oldest gives %v, and the latest %v", oldest, latest)
	}
}
