package health

import (
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// This file says when a node may be stopped: as a member of its shards, and as a witness of other disks.

// Reliance is what a process last said of the nodes that witness its disk.
type Reliance struct {
	Known     bool     // false if this leader cannot tell
	Witnesses []string // as replication.Host.Witnesses returns them
}

// Maintenance returns how much is left of an active node's announced maintenance, or zero.
func (v *View) Maintenance(node string) time.Duration {
	waitsItsTurn := v.firstToStop != "" && v.firstToStop != node && v.Status(node).ToldToStay
	if n := v.Node(node); n.MaintenanceUntilMs != 0 && n.State == pb.NodeRecord_ACTIVE && !waitsItsTurn {
		return max(0, time.UnixMilli(n.MaintenanceUntilMs).Sub(v.Now))
	}
	return 0
}

// Discount makes nodes that have just failed a test write count as NodeWriteWaiting, until undo is called.
func (v *View) Discount(nodes []string) (undo func()) {
	set := func(discounted bool) {
		for _, node := range nodes {
			v.Status(node).discounted = discounted
		}
	}
	set(true)
	return func() { set(false) }
}

// PutFirst has the maintenance of other nodes count as not begun if they were last told to stay, until undo is called.
// Two nodes that are announced together would otherwise each wait for the other.
func (v *View) PutFirst(node string) (undo func()) {
	v.firstToStop = node
	return func() { v.firstToStop = "" }
}

// AtRiskWithout counts the shards that could stop serving if a node stopped, and names the other nodes that they cannot count on.
// It adds one if the catalog, or a node with no shards yet, would lack witnesses.
// A shard needs two other members, and each of those a quorum of its witnesses.
func (v *View) AtRiskWithout(node string, coordinators map[string]Reliance) (shards int64, others []string) {
	risked, names := map[uint64]struct{}{}, map[string]bool{}
	for id := range v.Holding(node).Shards {
		for _, name := range v.lackingMembers(v.Shard(id), node) {
			risked[id], names[name] = struct{}{}, true
		}
	}
	v.riskWitnesses(node, coordinators, risked, names)
	delete(names, node)
	return int64(len(risked)), slices.Sorted(maps.Keys(names))
}

// riskWitnesses adds to AtRiskWithout's sets what follows from a node's absence as a witness.
func (v *View) riskWitnesses(node string, coordinators map[string]Reliance, risked map[uint64]struct{}, names map[string]bool) {
	gone := func(name string) bool { return v.Node(name).GetState() == pb.NodeRecord_GONE }
	unsure := func(name string) bool { return name == node || !v.NodeVerdict(name).Fit(ToStandInAsWitness) }
	lacksWitnesses := func(r Reliance) bool {
		lacking := replication.Lacking(r.Witnesses, gone, unsure)
		for _, name := range lacking {
			names[name] = true
		}
		return len(lacking) > 0
	}
	for _, n := range v.Nodes() {
		held := v.Holding(n.Name).Shards
		if n.Name != node && v.NodeVerdict(n.Name).Fit(ToStayUp) && lacksWitnesses(v.Status(n.Name).reliance) {
			if maps.Copy(risked, held); len(held) == 0 {
				risked[0] = struct{}{} // it may be given shards at any time
			}
		}
	}
	for _, r := range coordinators {
		if lacksWitnesses(r) {
			risked[0] = struct{}{} // no shard has this id
		}
	}
}

// MaintainedRelyingOn names the nodes under maintenance that would no longer be safe to stop if a witness were drained.
func (v *View) MaintainedRelyingOn(witness string, coordinators map[string]Reliance) []string {
	if !v.NodeVerdict(witness).Fit(ToStandInAsWitness) {
		return nil
	}
	names := map[string]bool{}
	v.riskWitnesses(witness, coordinators, map[uint64]struct{}{}, names)
	if !names[witness] {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool { return v.Node(name) == nil || v.Maintenance(name) == 0 })
}

// lackingMembers names the members that a shard cannot count on, if it would lack a majority without a node: now, or
// once it has loaded and its moves have ended.
func (v *View) lackingMembers(s *pb.Shard, node string) (names []string) {
	if slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r.Node == node }) {
		for _, r := range s.Replicas {
			if r.Node != node && v.Maintenance(r.Node) > 0 {
				names = append(names, r.Node)
			}
		}
	}
	if s.State != pb.Shard_SEALED {
		return names
	}
	holders := slices.DeleteFunc(v.Holders(s), func(r *pb.Replica) bool { return r.Node == node })
	unsure := slices.DeleteFunc(slices.Clone(holders), func(r *pb.Replica) bool { return v.CaughtUp(s, r) && !r.Late && v.NodeVerdict(r.Node).Fit(ToStandIn) })
	if len(holders)-len(unsure) <= catalog.Copies/2 {
		names = append(names, node) // so that the list is not empty
		for _, r := range unsure {
			names = append(names, r.Node)
		}
	}
	absent := slices.DeleteFunc(v.absentVoters(s), func(name string) bool { return name == node })
	return slices.Concat(names, absent, v.lackingAbilities(s, node))
}

// lackingAbilities names the members that cannot stand in for a node in something that a sealed shard can do now.
func (v *View) lackingAbilities(s *pb.Shard, node string) (names []string) {
	for _, ability := range []struct {
		needs int
		has   func(*pb.Replica) bool
	}{
		{1, func(r *pb.Replica) bool { return !v.Unreadable(s, r) }},                                       // to read every key
		{1, func(r *pb.Replica) bool { return !v.NodeVerdict(r.Node).Is(NodeExpired) }},                    // to take new connections
		{catalog.Copies/2 + 1, func(r *pb.Replica) bool { return v.NodeVerdict(r.Node).Fit(ToStorePuts) }}, // to commit puts
	} {
		var unable []string
		own, others := 0, 0
		for _, r := range v.Holders(s) {
			switch {
			case !ability.has(r):
				unable = append(unable, r.Node)
			case r.Node == node:
				own++
			default:
				others++
			}
		}
		if others < ability.needs && others+own >= ability.needs {
			names = append(names, unable...)
		}
	}
	return names
}

// RelyingOn names the processes that have a node as a witness, or may. That includes absent ones: to change
// its witnesses when it returns, a process needs a quorum of those that it had.
func (v *View) RelyingOn(node string, coordinators map[string]Reliance) (names []string) {
	processes, known := map[string]Reliance{}, 0
	maps.Copy(processes, coordinators)
	for _, n := range v.Nodes() {
		if n.State == pb.NodeRecord_GONE {
			continue
		}
		if known++; n.Name != node && !v.NodeVerdict(n.Name).Is(NodeRetired) {
			processes[n.Name] = v.Status(n.Name).reliance
		}
	}
	for name, r := range processes {
		// A coordinator needs no sixth node.
		if slices.Contains(r.Witnesses, node) || !r.Known && known >= replication.FewestWitnessed-1 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
