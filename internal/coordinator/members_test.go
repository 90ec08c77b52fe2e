package coordinator

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// move orders a replica of the one shard to a node, and returns its successor.
func (l testLeader) move(from *pb.Replica, to string) *pb.Replica {
	l.t.Helper()
	l.apply(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(l.shards()[0]), Replica: from.Id, To: to}}})
	return l.shards()[0].ReplicaOn(to, 1)
}

// hearVoters takes a report from a replica of the one shard that has all its keys and has stored its order.
func (l testLeader) hearVoters(r *pb.Replica, report *pb.ReplicaReport, voters ...*pb.Replica) {
	s := l.shards()[0]
	report.Shard, report.Replica, report.CoversSpan, report.MembersGen = s.Id, r.Id, true, s.Gen
	report.Voters = idsOf(voters...)
	l.view.Take(r.Node, &pb.Report{Replicas: []*pb.ReplicaReport{report}})
}

func idsOf(replicas ...*pb.Replica) (ids []uint64) {
	for _, r := range replicas {
		ids = append(ids, r.Id)
	}
	return ids
}

// The replica b moves to d, and two disks are lost at each step of that.
func TestAShardIsLostIfTheTwoMembersLeftAreNoMajority(t *testing.T) {
	for _, step := range []string{"b knows that it is out", "b does not know", "half done", "half done, with a majority"} {
		t.Run(step, func(t *testing.T) {
			l := newTestLeader(t)
			l.join("node-3", 1)
			old := l.shards()[0].Replicas
			a, b, c := old[0], old[1], old[2]
			d := l.move(b, "node-3")
			joint := func() *pb.ReplicaReport {
				return &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, OutgoingVoters: idsOf(a, b, c)}
			}
			lost, last := []*pb.Replica{a, c}, d
			switch step {
			case "b knows that it is out":
				l.hearVoters(b, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING}, a, c, d)
				l.hearVoters(d, wholeCopy(), a, c, d)
			case "b does not know":
				l.hearVoters(b, joint(), a, c, d)
				l.hearVoters(d, wholeCopy(), a, c, d)
			case "half done":
				l.hearVoters(a, joint(), a, c, d)
				l.hearVoters(d, joint(), a, c, d)
				lost, last = []*pb.Replica{b, c}, a
			default:
				l.hearVoters(a, joint(), a, c, d)
				l.hearVoters(c, joint(), a, c, d)
				lost, last = []*pb.Replica{b, d}, nil
			}
			l.join(lost[0].Node, 2)
			if l.view.Lost(l.shards()[0]) {
				t.Fatal("it counts as lost with one disk")
			}
			l.join(lost[1].Node, 2)
			if lost := l.view.Lost(l.shards()[0]); lost != (last != nil) {
				t.Fatalf("lost: %t", lost)
			} else if lost {
				if l.salvageAll(); l.shards()[0].Survivor.GetReplica() != last.Id {
					t.Errorf("it goes on as %v", l.shards()[0])
				}
			}
		})
	}
}

func TestAReplicaThatIsReplacedInPlaceIsNoVoter(t *testing.T) {
	l := newTestLeader(t)
	old := l.shards()[0].Replicas
	successor := l.move(old[1], old[1].Node)
	l.hear(l.shards()[0], 0, wholeCopy())
	l.hear(l.shards()[0], 1, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING})
	l.join(old[2].Node, 2)
	if l.salvageAll(); l.shards()[0].Survivor.GetReplica() != old[0].Id {
		t.Errorf("with %v still empty, it goes on as %v", successor, l.shards()[0])
	}
}

// The successor may have a vote by then, and the replica that it displaced has been deleted.
func TestANodeKeepsASuccessorThatIsLeavingToo(t *testing.T) {
	l := newTestLeader(t)
	l.join("node-3", 1)
	old := l.shards()[0].Replicas[1]
	successor := l.move(old, old.Node)
	l.move(successor, "node-3")
	if kept := l.shards()[0].ReplicaOn(old.Node, 1); kept.Id != successor.Id {
		t.Errorf("the node is to hold %v", kept)
	}
}

// On four nodes c moves to d, which dies and is abandoned. Then a dies for good, so that order
// can never be finished, and d returns. Either c or d is still a voter, and the other makes way.
func TestRepairUsesTheNodeOfAReplicaThatItsGroupHasLetGo(t *testing.T) {
	for _, promoted := range []bool{false, true} {
		l := newTestLeader(t)
		l.join("node-3", 1)
		old := l.shards()[0].Replicas
		a, b, c := old[0], old[1], old[2]
		d := l.move(c, "node-3")
		l.apply(&pb.Command{Kind: &pb.Command_Abandon{Abandon: &pb.Abandon{At: catalog.At(l.shards()[0]), Replica: d.Id}}})
		voter, out := c, d
		if promoted {
			voter, out = d, c
		}
		l.view.Disconnect(a.Node)
		l.view.Now = l.view.Now.Add(24 * time.Hour)
		l.hearVoters(voter, wholeCopy(), a, b, voter)
		l.hearVoters(out, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING})
		repair := func(storedOrder bool) []*pb.Command {
			leading := &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true}
			if l.hearVoters(b, leading, a, b, voter); !storedOrder {
				leading.MembersGen--
				l.view.Take(b.Node, &pb.Report{Replicas: []*pb.ReplicaReport{leading}})
			}
			balancer, round := balance.New(), balance.NewRound(l.view)
			balancer.Step(l.view, l.shards()[0])
			balancer.Repair(round)
			return round.Commands
		}
		if commands := repair(false); len(commands) > 0 {
			t.Errorf("promoted: %t; while the group may still give it a vote: %v", promoted, commands)
		}
		if commands := repair(true); len(commands) != 1 || commands[0].GetMove().GetTo() != out.Node {
			t.Errorf("promoted: %t; repair orders %v", promoted, commands)
		}
	}
}

// Node a went down before its move to d, and returns when b's move to e is under way and c and d are lost.
func TestAMemberThatMissedItsRemovalNeitherHoldsUpNorJoinsARecovery(t *testing.T) {
	l := newTestLeader(t)
	l.join("node-3", 1)
	l.join("node-4", 1)
	old := l.shards()[0].Replicas
	a, b, c := old[0], old[1], old[2]
	d, e := l.move(a, "node-3"), l.move(b, "node-4")
	l.hearVoters(a, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Applied: 5, LogTerm: 1, LogIndex: 20}, a, b, c)
	l.hearVoters(b, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Applied: 9, LogTerm: 2, LogIndex: 10}, b, c, d)
	l.hearVoters(e, &pb.ReplicaReport{State: pb.ReplicaReport_JOINING})
	l.join(c.Node, 2)
	if l.view.Lost(l.shards()[0]) {
		t.Fatal("it counts as lost with one disk")
	}
	l.join(d.Node, 2)
	if l.salvageAll(); l.shards()[0].Survivor.GetReplica() != b.Id {
		t.Errorf("it goes on as %v", l.shards()[0])
	}
}
