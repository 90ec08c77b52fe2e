package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// Members are replaced by others in the same zones, and the learners catch up in any order.
func TestEveryStepOfAReplacementSurvivesAZone(t *testing.T) {
	zones := map[string]string{"a": "1", "b": "2", "c": "3", "d": "1", "e": "2", "f": "3"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		roster, leader := rosterOn(1, membersOn("abc")...), uint64(1)
		want := &Want{Gen: 2, Members: membersOn("abc"), Zones: zones}
		for _, i := range random.Perm(3)[:1+random.IntN(3)] {
			want.Members[i] = membersOn("abcdef")[i+3]
		}
		random.Shuffle(3, func(i, j int) { want.Members[i], want.Members[j] = want.Members[j], want.Members[i] })
		filled := map[uint64]bool{1: true, 2: true, 3: true}
		healthOf := func(id uint64) health { return health{up: true, caughtUp: filled[id], run: 7} }
		for range 200 {
			filled[4+random.Uint64N(12)] = true
			if m, ok := nextMove(roster, want, leader, healthOf); ok {
				roster = m.next
			} else if next := successor(roster, 0, leader, healthOf); next != 0 {
				leader = next
			}
			for _, lost := range []string{"1", "2", "3"} {
				if !hasQuorum(roster, 0, func(s *wire.Seat) bool { return zones[s.Node] != lost }) {
					t.Fatalf("seed %d: losing zone %s would stop %v", seed, lost, roster)
				}
			}
		}
		if roster.Settled != 2 {
			t.Fatalf("seed %d: ended at %v", seed, roster)
		}
	}
}

// Nodes c and d share a zone. The group is stopped between the two entries of a swap.
func TestAGroupInMidSwapOutlivesAnyZone(t *testing.T) {
	for _, lost := range []string{"a", "b", "cd"} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			c, a := clusterInMidSwap(t)
			for _, node := range lost {
				c.powerOff(string(node))
			}
			if lost != "a" {
				a.call(func() {
					if l := a.replica.leadership; l != nil {
						l.successor = 0
					}
				})
			}
			c.put(2, "after")
			c.expect(1, "before")
		})
	}
}

// clusterInMidSwap returns a cluster whose group 1 is held between replacing c by d and removing c, and its leader on a.
// An election lifts the hold, and a starved machine can cause one. The swap then ends, and another cluster is set up.
func clusterInMidSwap(t *testing.T) (*cluster, *Group) {
	for range 5 {
		c := newCluster(t, 4)
		c.found(1, allKeys, "abc")
		c.put(1, "before")
		c.awaitLeader(1, "a")
		a := c.replica("a", 1).handle
		// A leader makes no moves of its own during a handover, so this one is given a handover that does not end.
		a.call(func() {
			l := a.replica.leadership
			l.successor, l.handOver.due = a.Replica(), time.Now().Add(time.Hour)
		})
		c.replace(1, 3, "d")
		ended := func() bool { return c.status("a", 1).Settled == 2 }
		c.eventually("the swap begins", func() (begun bool) {
			a.call(func() {
				r := a.replica
				if begun = replaced(r.roster()) != nil; !begun && r.leadership != nil && r.log.applied == r.log.last().index {
					if m, ok := nextMove(r.roster(), r.want, r.id, r.health); ok {
						must(r.node.ProposeConfChange(m.confChange()))
					}
				}
			})
			return begun || ended()
		})
		c.eventually("all know of it", func() bool {
			return ended() || !slices.ContainsFunc(c.nodes, func(node string) bool { return len(c.status(node, 1).Voters) != 4 })
		})
		if !ended() {
			return c, a
		}
	}
	t.Fatal("the swap ended each time")
	return nil, nil
}

// While a's zone is away, e has been filled and d has not. Were e to replace a, the group would have two voters in one zone when a returns.
func TestASuccessorKeepsToItsZoneWhileAnotherIsAway(t *testing.T) {
	zones := map[string]string{"a": "1", "b": "2", "c": "3", "d": "1", "e": "2"}
	roster, want := rosterOn(1, membersOn("abc")...), &Want{Gen: 2, Members: membersOn("abcde")[2:], Zones: zones}
	healthOf := func(id uint64) health { return health{up: id != 1 && id != 4, caughtUp: id != 1 && id != 4, run: 7} }
	for m, ok := nextMove(roster, want, 3, healthOf); ok; m, ok = nextMove(roster, want, 3, healthOf) {
		roster = m.next
	}
	if !isVoter(findSeat(roster.Seats, 1)) || findSeat(roster.Seats, 2) != nil || !isVoter(findSeat(roster.Seats, 5)) {
		t.Errorf("ended at %v", roster)
	}
}
