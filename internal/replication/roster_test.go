package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// Whatever the orders and whoever is down, each move changes one voter at most and
// keeps a live quorum, and with everyone up the last order is reached.
func TestMovesReachTheOrderSafely(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		roster, leader, down := rosterOn(1, membersOn("abc")...), uint64(1), uint64(0)
		healthOf := func(id uint64) health { return health{up: id != down, caughtUp: id != down, run: 7} }
		up := func(s *wire.Seat) bool { return s.Id != down }
		var want *Want
		advance := func(steps int) {
			for range steps {
				m, ok := nextMove(roster, want, leader, healthOf)
				if !ok {
					if next := successor(roster, 0, leader, healthOf); next != 0 {
						leader = next
					}
					continue
				}
				before, _ := votersAndLearners(roster)
				after, _ := votersAndLearners(m.next)
				if grown := len(after) - len(before); grown < -1 || grown > 1 || !hasMember(after, leader) ||
					hasQuorum(roster, 0, up) && !hasQuorum(m.next, 0, up) || m.next.Gen < roster.Gen {
					t.Fatalf("seed %d: %v to %v with %d down", seed, roster, m.next, down)
				}
				roster = m.next
			}
		}
		for gen := range uint64(4) {
			want = &Want{Gen: gen + 2}
			for _, i := range random.Perm(7)[:1+random.IntN(5)] {
				want.Members = append(want.Members, Member{uint64(i + 1), fmt.Sprint(i)})
			}
			if down = random.Uint64N(8); down == leader {
				down = 0
			}
			advance(random.IntN(8))
		}
		down = 0
		advance(40)
		voters, learners := votersAndLearners(roster)
		if roster.Settled != want.Gen || len(learners) > 0 || len(voters) != len(want.Members) ||
			slices.ContainsFunc(voters, func(m Member) bool { return !hasMember(want.Members, m.ID) }) {
			t.Fatalf("seed %d: ended at %v, want %v", seed, roster, want)
		}
	}
}

func TestADeadMemberGoesOnceItsSuccessorIsFilled(t *testing.T) {
	roster := rosterOn(1, membersOn("abc")...)
	want := &Want{Gen: 2, Members: []Member{{1, "a"}, {2, "b"}, {4, "d"}}}
	var kinds []raftpb.ConfChangeType
	for _, filled := range []bool{false, true} {
		healthOf := func(id uint64) health { return health{up: id != 3, caughtUp: id < 3 || id == 4 && filled, run: 7} }
		for m, ok := nextMove(roster, want, 1, healthOf); ok; m, ok = nextMove(roster, want, 1, healthOf) {
			roster, kinds = m.next, append(kinds, m.kind)
			if !hasQuorum(roster, 0, func(s *wire.Seat) bool { return s.Id < 3 }) {
				t.Errorf("the two voters that stay cannot commit in %v", roster)
			}
		}
		if (findSeat(roster.Seats, 3) == nil) != filled || (roster.Settled == 2) != filled {
			t.Errorf("with the learner filled = %v: %v", filled, roster)
		}
	}
	expected := []raftpb.ConfChangeType{raftpb.ConfChangeUpdateNode, raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode}
	if !slices.Equal(kinds, expected) {
		t.Errorf("the moves were %v", kinds)
	}
}
