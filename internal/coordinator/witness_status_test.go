package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAShardThatWaitsForWitnessesIsNotListedAsServing(t *testing.T) {
	l := newTestLeader(t)
	s := l.view.Shard(1)
	report := func(i int, missing ...string) {
		r := &pb.ReplicaReport{Shard: s.Id, Replica: s.Replicas[i].Id, State: pb.ReplicaReport_RUNNING, Leading: i == 0}
		l.view.Take(s.Replicas[i].Node, &pb.Report{Replicas: []*pb.ReplicaReport{r}, MissingWitnesses: missing})
	}
	expect := func(when string, want ...string) {
		t.Helper()
		var kinds []string
		l.view.Refresh()
		for _, p := range problems.List(problems.Facts{View: l.view}) {
			if p.Count > 0 && strings.HasPrefix(p.Kind, "shard_") {
				kinds = append(kinds, p.Kind)
			}
		}
		if serves := l.view.Availability(s).Serves(); !slices.Equal(kinds, want) || serves == slices.Contains(want, "shard_unavailable") {
			t.Errorf("%s: the problems are %v, and serving is %v", when, kinds, serves)
		}
	}
	report(0)
	report(1, "x", "y")
	report(2)
	expect("with every member present")
	l.view.Disconnect(s.Replicas[2].Node)
	l.view.Now = l.view.Now.Add(silence)
	expect("without a member and witnesses", "shard_unavailable")
	if note := l.view.Note(s); !strings.Contains(note, "witnesses x, y") {
		t.Errorf("the note is %q", note)
	}
	report(1)
	expect("once the witnesses are back", "shard_short_of_copy")
}
