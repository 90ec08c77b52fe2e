package catalog

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestARepeatedReplacementIsKnownOnceItsJobIsForgotten(t *testing.T) {
	replacing := func(id, url, digest string) *pb.JobRecord {
		return &pb.JobRecord{Id: id, Digest: []byte(digest), Request: &api.RestoreRequest{Url: url, Replace: true}}
	}
	c := New()
	c.useVersion(marksVersion)
	for n := range uint64(KeptJobs + 1) {
		job := replacing(fmt.Sprint("job", n), fmt.Sprint("url", n), fmt.Sprint("digest", n))
		job.Number, job.TablesDone = n+1, 1
		c.end(job, pb.JobRecord_SUCCEEDED)
	}
	var checkpoint bytes.Buffer
	if err := c.Capture()(&checkpoint); err != nil {
		t.Fatal(err)
	}
	c, err := Read(&checkpoint)
	if err != nil || c.Job(1) != nil {
		t.Fatalf("got %v, and the first job %v", err, c.Job(1))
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

func TestTheIdOfAReplacementThatWasForgottenInMidUpgradeIsKnown(t *testing.T) {
	replacing := func(n uint64) *pb.JobRecord {
		return &pb.JobRecord{Id: fmt.Sprint("job", n), Request: &api.RestoreRequest{Url: "url", Replace: true}}
	}
	c := New()
	c.useVersion(marksVersion - 1)
	for n := range uint64(KeptJobs + 1) {
		job := replacing(n)
		job.Number, job.TablesDone = n+1, 1
		c.end(job, pb.JobRecord_SUCCEEDED)
	}
	var checkpoint bytes.Buffer
	if err := c.Capture()(&checkpoint); err != nil {
		t.Fatal(err)
	}
	var first pb.Record
	if err := protodelim.UnmarshalFrom(bytes.NewReader(checkpoint.Bytes()), &first); err != nil || len(first.GetHeader().ReplacementMarks) > 0 {
		t.Errorf("got %v, and a header that the fourth release would refuse: %v", err, &first)
	}
	restarted, err := Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]*Catalog{"running": c, "restarted": restarted} {
		if c.JobNamed("job0") != nil {
			t.Errorf("the %s catalog has a job that the fourth release forgets", name)
		}
		for _, inUse := range []uint32{marksVersion - 1, marksVersion} {
			c.useVersion(inUse)
			for n, want := range map[uint64]bool{0: true, 2 * KeptJobs: false} {
				if _, got := c.RepeatedReplacement(replacing(n), []uint64{1}); got != want {
					t.Errorf("the %s catalog at version %d: is job%d a repeat? Got %v", name, inUse, n, got)
				}
			}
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
		{from("here", "monday", ""), []uint64{2}, false},
		{from("here", "monday", ""), []uint64{1, 2}, true},
	} {
		if _, got := c.RepeatedReplacement(test.next, test.tablesJobs); got != test.want {
			t.Errorf("%v over tables of jobs %v: got %v", test.next, test.tablesJobs, got)
		}
	}
}
