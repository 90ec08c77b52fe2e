package catalog

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestARepeatedReplacementIsKnownOnceItsJobIsForgotten(t *testing.T) {
	replacing := func(id, url, digest string) *pb.JobRecord {
		return &pb.JobRecord{Id: id, Digest: []byte(digest), Request: &api.RestoreRequest{Url: url, Replace: true}}
	}
	c := New()
	for n := range uint64(KeptJobs + 1) {
		job := replacing(fmt.Sprint("job", n), fmt.Sprint("url", n), fmt.Sprint("digest", n))
		job.Number, job.TablesDone = n+1, 1
		c.end(job, pb.JobRecord_SUCCEEDED)
	}
	if c = restart(t, c); c.Job(1) != nil {
		t.Fatalf("the first job is %v", c.Job(1))
	}
	for _, test := range []struct {
		next      *pb.JobRecord
		tablesJob uint64
		want      bool
	}{
		{replacing("job0", "url0", "digest0"), 2, true},
		{replacing("", "url0", "a newer point"), 2, true},
		{replacing("", "a copy", "digest0"), 2, true},
		{replacing("", "other", "other"), 1, true},
		{replacing("", "other", "other"), 2, false},
		{replacing("", "other", "other"), 0, false},
		{replacing("new", "url0", "digest0"), 1, false},
	} {
		if _, got := c.RepeatedReplacement(test.next, []uint64{test.tablesJob}); got != test.want {
			t.Errorf("%v over a table of job %d: got %v", test.next, test.tablesJob, got)
		}
	}
}

func TestAReplacementFromARepositoryIsARepeatAtAnyURL(t *testing.T) {
	c := New()
	from := func(url, point, chosen string) *pb.JobRecord {
		return &pb.JobRecord{Digest: []byte(point), Point: point, Request: &api.RestoreRequest{Url: url, Point: chosen, Replace: true}}
	}
	first := from("here", "monday", "")
	first.Id, first.Number, first.TablesDone = "first", 1, 1
	c.end(first, pb.JobRecord_SUCCEEDED)
	c.end(&pb.JobRecord{Id: "after-a-drop", Number: 2, Request: &api.RestoreRequest{}}, pb.JobRecord_SUCCEEDED)
	for _, test := range []struct {
		next       *pb.JobRecord
		tablesJobs []uint64
		want       bool
	}{
		{from("offsite", "tuesday", ""), []uint64{1}, true},
		{from("here", "tuesday", "tuesday"), []uint64{1}, false},
		{from("here", "monday", ""), []uint64{2}, true},
		{from("here", "monday", ""), []uint64{1, 2}, true},
	} {
		if _, got := c.RepeatedReplacement(test.next, test.tablesJobs); got != test.want {
			t.Errorf("%v over tables of jobs %v: got %v", test.next, test.tablesJobs, got)
		}
	}
}
