package health

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// plantReport gives a replica a report of its own, which the test may change. The catalog need not have the shard.
func (v *View) plantReport(s *pb.Shard, r *pb.Replica, state pb.ReplicaReport_State) {
	v.index.shards.add(s.Id)
	v.setReport(s, r.Node, r.Id, &pb.ReplicaReport{State: state})
}

// A shard whose replicas all run, but cannot reach each other, is not Down: no node is away.
func TestAShardThatStaysWithoutALeaderIsUnavailable(t *testing.T) {
	v := New(catalog.New(), time.Unix(0, 0))
	s := &pb.Shard{Id: 1, State: pb.Shard_SEALED}
	for i, name := range []string{"a", "b", "c"} {
		r := &pb.Replica{Id: uint64(i + 1), Node: name}
		v.Apply(r.Id, &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: name}}}}})
		v.NodeChanged(name)
		v.Connect(name)
		v.plantReport(s, r, pb.ReplicaReport_RUNNING)
		s.Replicas = append(s.Replicas, r)
	}
	v.noteService(s, v.Availability(s))
	if v.Availability(s).Unavailable() {
		t.Error("an election that has just begun counts as an outage")
	}
	v.Now = v.Now.Add(2 * electionTime)
	if !v.Availability(s).Unavailable() {
		t.Error("a shard with no leader counts as available")
	}
	v.Report(s, s.Replicas[1]).Leading = true
	if v.Availability(s).Unavailable() {
		t.Error("a shard with a leader counts as unavailable")
	}
}

func TestAShardIsAvailableWhileTheOneThatAbsorbedItServes(t *testing.T) {
	v := witnessedView()
	v.command(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{
		Request: &api.ChangeTableRequest{Token: 1, Name: "t", Action: api.ChangeTableRequest_ACTION_CREATE},
		Nodes:   []string{"a", "b", "c"},
	}}})
	left := v.Home()
	right := &pb.Shard{
		Id: left.Id + 1, State: pb.Shard_SEALED, Start: left.End, End: append(left.End, 1), Replicas: left.Replicas,
		Freeze: &pb.Freeze{Left: left.Id},
	}
	left.State, left.Absorb = pb.Shard_SEALED, &pb.Absorb{Right: right.Id, End: right.End}
	for _, r := range left.Replicas {
		v.plantReport(left, r, pb.ReplicaReport_RUNNING)
	}
	leader := v.Report(left, left.Replicas[0])
	v.index.shards.add(right.Id)
	leader.Leading = true
	v.noteService(right, v.Availability(right))
	v.Now = v.Now.Add(2 * electionTime)
	if !v.Availability(right).Unavailable() {
		t.Error("a frozen shard with no leader counts as available")
	}
	if leader.End = right.End; v.Availability(right).Unavailable() {
		t.Error("keys that the left shard serves count as unavailable")
	}
	if leader.Leading = false; !v.Availability(right).Unavailable() {
		t.Error("they count as available although the left shard has no leader")
	}
}

func TestTheEndOfAMoveLeavesNoShardShortOfACopy(t *testing.T) {
	// A letter for each member, the leaving one last: r runs as a voter, d has the data and no vote, e is empty, and - is silent.
	for _, c := range []struct {
		members        string
		settled, short bool
	}{
		{members: "rrer"}, {members: "rrdd"}, {members: "rred"}, {members: "rrd", settled: true},
		{members: "rrd-", short: true}, {members: "rrd", short: true}, {members: "rr-d", short: true}, {members: "rre", settled: true, short: true},
	} {
		v := New(catalog.New(), time.Unix(0, 0))
		s := &pb.Shard{Id: 1, State: pb.Shard_SEALED, Published: true, Settled: c.settled}
		var members []*pb.Replica
		for i, letter := range c.members {
			r := &pb.Replica{Id: uint64(i + 1), Node: "abcd"[i : i+1]}
			v.Apply(r.Id, &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: r.Node}}}}})
			v.NodeChanged(r.Node)
			v.Connect(r.Node)
			switch members = append(members, r); letter {
			case 'r':
				v.plantReport(s, r, pb.ReplicaReport_RUNNING)
			case 'd', 'e':
				v.plantReport(s, r, pb.ReplicaReport_JOINING)
				v.Report(s, r).CoversSpan = letter == 'd'
			}
		}
		s.Replicas, s.Leaving = members[:catalog.Copies], members[catalog.Copies:]
		var set conditions
		if v.addTrouble(&set, s, Degraded); set.has(IsShortOfCopy) != c.short {
			t.Errorf("%+v: being short of a copy is %v", c, !c.short)
		}
	}
}
