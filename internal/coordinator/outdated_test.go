package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAHelloFromAnotherHistoryStopsTheCatalogWhateverItsRevision(t *testing.T) {
	const first, second, foreign = 101, 102, 999 // terms
	c, head := catalog.New(), &keeperpb.Head{Lineage: 1, Index: 50}
	applyAt(t, c, 10, &pb.Command{Kind: &pb.Command_Found{Found: 7}}, beginLineage(c, 1, false), registration("n1", 0))
	for _, change := range [][2]uint64{{first, 11}, {first, 100}, {second, 1125}, {second, 5000}} {
		c.Apply(change[1], &pb.Batch{Term: change[0]})
	}
	const admitted, refused, stops = "is admitted", "is refused", "stops the catalog"
	expect := func(what string, h *pb.Hello, want string) {
		t.Helper()
		got := admitted
		if showsLater(h, c, head) {
			got = stops
		} else if checkLineage(h, c) != nil {
			got = refused
		}
		if got != want {
			t.Errorf("a node %s %s, and should be one that %s", what, got, want)
		}
	}
	hello := func(term, heard, acted uint64) *pb.Hello {
		return &pb.Hello{Cluster: 7, Lineage: 1, HeardTerm: term, HeardRevision: heard, ActedTerm: term, SeenGen: acted}
	}
	expect("from before there were terms", hello(0, 10, 10), admitted)
	expect("at the end of a term", hello(first, 100, 100), admitted)
	expect("that has the next term's data from a peer", hello(first, 100, 1125), admitted)
	expect("that is up to date", hello(second, 5000, 5000), admitted)
	expect("past the end", hello(second, 5001, 100), stops)
	expect("past the end of a term", hello(first, 2000, 100), stops)
	expect("past the time before terms", hello(0, 50, 10), stops)
	expect("of an unknown term", hello(foreign, 1125, 1125), stops)
	expect("that names no term, and has acted on a skipped revision", hello(0, 0, 101), stops)
	expect("with a later copy", &pb.Hello{Cluster: 7, Lineage: 1, KeptIndex: 51}, stops)
	expect("of an unknown lineage", &pb.Hello{Cluster: 7, Lineage: 2, SeenGen: 1 << 40}, stops)
	expect("of another cluster", &pb.Hello{Cluster: 8, Lineage: 3, SeenGen: 1 << 40}, refused)

	head = &keeperpb.Head{Lineage: 2, Ancestors: []uint64{1}, Index: 1}
	expect("that a recovery is giving up", hello(second, 5001, 5001), refused)
	applyAt(t, c, 5001, beginLineage(c, 2, true))
	onlyHeard := hello(foreign, 7000, 5000)
	onlyHeard.ActedTerm = second
	expect("that only heard of lost changes", onlyHeard, admitted)
	expect("that acted in an unknown term, and heard past the fork", hello(foreign, 7000, 5000), refused)
	onlyHeard.ActedTerm = first
	expect("that acted past the end of a term, and heard past the fork", onlyHeard, refused)
	expect("that acted on lost changes", hello(second, 5001, 5001), refused)
	expect("of an unknown term before the fork", hello(foreign, 1125, 1125), refused)
	expect("of a recovery that was given up", &pb.Hello{Cluster: 7, Lineage: 9, SeenGen: 9000}, refused)
}

func TestANodeOfAnotherClusterCountsFromItsHelloEvenIfItDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &coordinator{contacts: newContacts()}
		for name, cluster := range map[string]uint64{"own": 7, "empty": 0, "stranger": 8} {
			c.contacts.note(&pb.Hello{Name: name, Address: name, Cluster: cluster})
		}
		if got := c.strangersTo(7, nil); !slices.Equal(got, []string{"stranger"}) {
			t.Errorf("the strangers are %v", got)
		}
		if time.Sleep(silence); len(c.strangersTo(7, nil)) > 0 {
			t.Error("one that has stopped still counts")
		}
	})
}
