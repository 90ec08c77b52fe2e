package coordinator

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
	"github.com/longshore-db/longshore/internal/replication"
)

func TestACoordinatorsZoneCountsOnlyIfItHasNodes(t *testing.T) {
	l := newTestLeader(t)
	for i, zone := range []string{"a", "b", "a"} {
		l.apply(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: fmt.Sprint("node-", i), Zone: zone}}})
	}
	for zone, want := range map[string]string{"a": "a", "tie-breaker": ""} {
		if got := coordinatorAsCandidate(replication.Candidate{Zone: zone}, l.catalog).Zone; got != want {
			t.Errorf("a coordinator in %s chooses its witnesses as one in %q", zone, got)
		}
	}
}

// zonedView has a node for each letter, in the zone that the letter names.
func zonedView(zones string) *health.View {
	v := health.New(catalog.New(), time.Now().Add(-time.Minute))
	v.Watch(v)
	for i, zone := range zones {
		record := &pb.NodeRecord{Name: fmt.Sprint("n", i), Address: fmt.Sprint("n", i, ":1"), Zone: string(zone)}
		v.Apply(uint64(i+1), &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Register{Register: record}}}})
	}
	return v
}

func TestProcessesThatCanHaveNoWitnessesAreNamed(t *testing.T) {
	for zones, want := range map[string][]string{
		"abcd":     nil, // too few nodes for any layout
		"aaaaaa":   nil,
		"abababab": nil,
		"aabbcc":   nil,
		"aabbcd":   nil,
		"aaabcd":   {"c", "n0", "n1", "n2", "n3", "n4", "n5"},
		"aaabbc":   {"c", "n0", "n1", "n2", "n3", "n4", "n5"},
		"aaaabbbc": {"c", "n0", "n1", "n2", "n3", "n4", "n5", "n6", "n7"},
	} {
		if got := unwitnessed(zonedView(zones), []*api.Node{{Name: "c", Zone: "a"}}); !slices.Equal(got, want) {
			t.Errorf("zones %s: got %v, want %v", zones, got, want)
		}
	}
}

func TestANodeUnderMaintenanceIsTheLastChoiceAsAWitness(t *testing.T) {
	v, self := zonedView("aaaaaaaa"), replication.Candidate{Name: "c", Zone: "a"}
	before, _ := candidatesFor(self, v.Catalog, nil)
	maintain := &pb.Maintain{Name: before[0].Name, UntilMs: time.Now().Add(time.Hour).UnixMilli()}
	v.Apply(v.Revision()+1, &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Maintain{Maintain: maintain}}}})
	if after, _ := candidatesFor(self, v.Catalog, nil); !slices.Equal(after, slices.Concat(before[1:], before[:1])) {
		t.Errorf("the candidates were %v, and are %v", before, after)
	}
}

func TestANodeIsOfferedSubstitutesForAbsentCandidates(t *testing.T) {
	l := newTestLeader(t)
	l.view = zonedView(strings.Repeat("abc", 8))
	for _, n := range l.view.Nodes() {
		l.view.Connect(n.Name)
	}
	s := &session{hello: &pb.Hello{Name: "n0", Address: "n0:1", Zone: "a"}}
	l.sessions = map[string]*session{"n0": s}
	liveInB := func() (names []string) {
		s.collectWitnesses(l.view.Catalog, l.updateAbsentCandidates())
		for _, c := range s.witnesses.Candidates {
			if c.Zone == "b" && l.view.Status(c.Name).Live {
				names = append(names, c.Name)
			}
		}
		return names
	}
	for live := 8; live >= 2; live-- {
		offered := liveInB()
		if len(offered) < 2 {
			t.Fatalf("%d nodes of zone b are live, and only %v are offered", live, offered)
		}
		l.view.Disconnect(offered[0])
	}
}

func TestOnlyAChangeToItsOwnCandidatesHasASessionRankAllNodesAtOnce(t *testing.T) {
	v := zonedView(strings.Repeat("abc", 100))
	s := newSession(v, &pb.Hello{Name: "n0", Zone: "a"}, nil)
	own := s.collectWitnesses(v.Catalog, nil).Candidates[0].Name
	ranksAfter := func(changed string, last time.Time) bool {
		s.ranked = last
		s.peerChanged(changed)
		s.collectWitnesses(v.Catalog, nil)
		return !s.ranked.Equal(last)
	}
	lately, longAgo := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	if got := []bool{ranksAfter("new", lately), ranksAfter("new", longAgo), ranksAfter(own, lately)}; !slices.Equal(got, []bool{false, true, true}) {
		t.Errorf("got %v", got)
	}
}
