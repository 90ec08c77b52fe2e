package problems

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// newView returns a cluster of three zones, with the live nodes a1, a2, b1 and so on.
func newView() *health.View {
	v := health.New(catalog.New(), time.Unix(0, 0))
	v.Watch(v)
	for i, name := range []string{"a1", "a2", "b1", "b2", "c1", "c2", "c3", "c4"} {
		v.Apply(uint64(i+1), &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: name, Zone: name[:1]}}}}})
		v.Connect(name)
	}
	return v
}

func summaries(f Facts) (found []string) {
	for _, p := range List(f) {
		if p.Count > 0 {
			found = append(found, p.Kind+p.Summary[strings.Index(p.Summary, ":"):])
		}
	}
	return found
}

func TestDisksAndZones(t *testing.T) {
	v := newView()
	if found := summaries(Facts{View: v}); found != nil {
		t.Fatalf("a healthy cluster has %q", found)
	}
	v.Disconnect("a1")
	v.Disconnect("a2")
	v.Take("b1", &pb.Report{Disk: &pb.DiskReport{Total: 100 << 30, Used: 90 << 30}})
	v.Take("b2", &pb.Report{Disk: &pb.DiskReport{Total: 100 << 30, Used: 72 << 30}})
	v.Take("c1", &pb.Report{Disk: &pb.DiskReport{Total: 100 << 30, State: pb.DiskReport_FROZEN}})
	v.Unplaced[7] = "b1"
	v.Now = v.Now.Add(time.Minute)
	want := []string{
		"node_away: a1 (for 1m0s), a2 (for 1m0s)", "zone_away: a (for 1m0s)", "node_full: b1 (90%)", "node_disk_stuck: c1 (frozen)", "shard_no_room: 7",
	}
	if found := summaries(Facts{View: v}); !slices.Equal(found, want) {
		t.Errorf("got  %q\nwant %q", found, want)
	}
}

func TestRepairIsPromisedOnlyWhileThreeNodesAreLeft(t *testing.T) {
	v := newView()
	for i, name := range []string{"a1", "a2", "b1", "c1", "c2", "c3"} {
		v.Disconnect(name)
		v.Now = v.Now.Add(time.Minute)
		all := List(Facts{View: v})
		next := all[slices.IndexFunc(all, func(p *api.Problem) bool { return p.Kind == "node_away" })].NextStep
		if left := 7 - i; strings.Contains(next, "the cluster replaces") != (left >= 3) || strings.Contains(next, "too few nodes") != (left < 3) {
			t.Errorf("with %d nodes left: %s", left, next)
		}
	}
}

func TestAProblemStaysSmallHoweverManyHaveIt(t *testing.T) {
	f := Facts{View: newView()}
	for i := range 1000 {
		f.Jobs = append(f.Jobs, &api.Job{Id: fmt.Sprint(i), State: api.JobFailed})
	}
	all := List(f)
	p := all[slices.IndexFunc(all, func(p *api.Problem) bool { return p.Count > 0 })]
	if p.Count != 1000 || len(p.Subjects) != maxSubjects || !strings.HasSuffix(p.Summary, "3, 4 and 995 more") {
		t.Errorf("got %v", p)
	}
}

func TestWhatLeavesNoMarginNeedsAnOperator(t *testing.T) {
	v := newView()
	v.Take("b1", &pb.Report{WritesStuck: true})
	f := Facts{View: v, Coordinators: []*api.Node{{Live: true}, {Live: true}}, ListedCoordinators: 3, Unwitnessed: []string{"a1"}}
	want := []string{
		"too_few_coordinators: cluster (it needs 3 coordinators and has 2)", "node_disk_stuck: b1 (a write has waited for 20 s)", "no_witnesses: a1",
	}
	if found := summaries(f); !slices.Equal(found, want) {
		t.Errorf("got  %q\nwant %q", found, want)
	}
	if slices.ContainsFunc(List(f), func(p *api.Problem) bool { return p.Count > 0 && !p.NeedsOperator }) {
		t.Error("one of them needs no operator")
	}
}

func TestAJobThatStandsStillIsAProblem(t *testing.T) {
	job := func(id string) *api.Job {
		return &api.Job{Id: id, State: api.JobRunning, Phase: "load", Traffic: &api.Traffic{}, Bottleneck: "no progress on a1"}
	}
	moving, retrying := job("moving"), job("retrying")
	f := Facts{View: newView(), Jobs: []*api.Job{moving, retrying}}
	for range stalledAfter/SampleEvery + 1 {
		if found := summaries(f); found != nil {
			t.Fatalf("too early: %q", found)
		}
		moving.Traffic.StoreBytes++
		retrying.Traffic.Requests++
		f.Progress.Sample(f.View, f.Jobs)
	}
	want := []string{"job_stalled: retrying (for 25s in the phase load: no progress on a1)"}
	if found := summaries(f); !slices.Equal(found, want) {
		t.Errorf("got  %q\nwant %q", found, want)
	}
	retrying.BytesDone++
	if f.Progress.Sample(f.View, f.Jobs); summaries(f) != nil {
		t.Errorf("after progress: %q", summaries(f))
	}
}
