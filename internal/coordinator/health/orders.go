package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// This file works out which node each shard is waiting for. A replica owes an order only once the
// shard's other members have done their part, so a cause that they share is blamed on none of them.

// An orderKind is something that a node can owe.
type orderKind int

const (
	orderWrite  orderKind = iota // finish a write to its disk; this one belongs to no shard
	orderBeat                    // run when its timers are due; nor does this
	orderLoad                    // load a replica from the backup
	orderRun                     // run a replica that it has
	orderCopy                    // receive a snapshot
	orderFreeze                  // freeze a replica for a merge
	orderLead                    // take over as leader
	orderCommit                  // as leader, measure the shard and commit its fence, split or merge
	orderKinds
)

// An order is what one replica owes.
type order struct {
	kind    orderKind
	node    string
	replica uint64
	bytes   int64 // that the node may have to read or write before it has anything to report
	stuck   bool  // it is a copy that keeps failing, or that writes outrun
}

// waitsFor reports whether a shard is waiting for a replica to carry out an order.
func (v *View) waitsFor(s *pb.Shard, r *pb.Replica) bool {
	return slices.ContainsFunc(v.owed(s.Id), func(o order) bool { return o.replica == r.Id })
}

// trackOrders brings the orders that a shard's replicas owe up to date. The shard may have been deleted.
func (v *View) trackOrders(shard uint64) {
	s, t := v.Shard(shard), v.index.shards.get(shard)
	before, after := t.owed, v.ordersOf(s)
	for _, o := range before {
		if slices.Contains(after, o) {
			continue
		}
		account := &v.Status(o.node).account
		account.queues[o.kind].add(o, -1)
		delete(account.waiting, shard)
		resized := slices.ContainsFunc(after, func(a order) bool { return a.kind == o.kind && a.replica == o.replica })
		if !resized {
			account.close(o, v.carriedOut(s, o), v.Now)
		}
	}
	for _, o := range after {
		account := &v.Status(o.node).account
		account.waiting[shard] = struct{}{}
		if !slices.Contains(before, o) {
			account.queues[o.kind].add(o, 1)
		}
	}
	t.owed = after
}

// owed returns the orders that a shard's replicas owed when trackOrders last saw it.
func (v *View) owed(shard uint64) []order {
	if t := v.index.shards.get(shard); t != nil {
		return t.owed
	}
	return nil
}

// retrackOrders is trackOrders for a shard that is waiting for a node. New orders can wait until Touched
// gets to the shard, but finished ones cannot: the node would be charged for the leader's backlog.
func (v *View) retrackOrders(shard uint64) {
	if len(v.owed(shard)) > 0 {
		v.trackOrders(shard)
	}
}

// ordersOf returns what the replicas of s, which may be nil, owe.
func (v *View) ordersOf(s *pb.Shard) (orders []order) {
	owes := v.owedWhileLoading
	if s.GetState() == pb.Shard_SEALED && v.serves(s) && !v.Asleep(s) && !v.Absorbing(s) {
		owes = v.owedWhileServing
	} else if s.GetState() != pb.Shard_LOADING {
		return nil
	}
	for _, r := range s.GetReplicas() {
		if kind, bytes, owed := owes(s, r); owed && v.Status(r.Node).present() && !r.Abandoned && !v.Unrecoverable(s, r) {
			orders = append(orders, order{kind, r.Node, r.Id, bytes, kind == orderCopy && v.copyIsStuck(s, r)})
		}
	}
	return orders
}

func (v *View) owedWhileLoading(s *pb.Shard, r *pb.Replica) (kind orderKind, bytes int64, owed bool) {
	left := v.Left(s, r)
	if left == 1 { // it is being attached and read back, which reports no progress
		bytes = s.StoredBytes
	}
	done := func(o *pb.Replica) bool { return v.Left(s, o) == 0 || v.LoadOrder(s, o).SecondPass() }
	return orderLoad, bytes, !done(r) && allOthers(s, r, done)
}

func (v *View) owedWhileServing(s *pb.Shard, r *pb.Replica) (kind orderKind, bytes int64, owed bool) {
	report := v.Report(s, r)
	leader, leading := v.Leader(s)
	switch {
	case v.Status(leader.Node).hinders() && r != leader:
		return 0, 0, false // every order needs the leader's help
	case v.copyWasGivenUp(s):
		// Either end can hold a copy up. The first receiver has been blamed, so the sender answers for the second.
		return orderCommit, s.StoredBytes * parallelOrders, r == leader && v.RepairLimit() == 0
	case v.Unfilled(s, r) || r.Late && leading.StuckCopies[r.Node] != "" || report.GetState() == pb.ReplicaReport_JOINING || lags(leading, r):
		if !v.copyIsStuck(s, r) {
			bytes = s.StoredBytes
		}
		if v.Status(leader.Node).servesMuch() || v.Status(r.Node).servesMuch() {
			bytes *= parallelOrders // the copy gets what clients leave
		}
		noRoom := r.Late && v.Status(r.Node).Disk.Room(DiskLimit(v.Job(s.Job))) < s.StoredBytes // the balancer moves it, or says why not
		return orderCopy, bytes, !noRoom && !report.GetAwaitsNeighbours() && v.NodeVerdict(r.Node).Fit(ToStorePuts) && !v.Unreadable(s, leader)
	case report.GetState() != pb.ReplicaReport_RUNNING:
		return orderRun, 0, !slices.ContainsFunc(report.GetWaitingFor(), func(node string) bool { return !v.NodeVerdict(node).Fit(ToStandIn) })
	case r.Late && !report.Filled && v.Status(r.Node).failing():
		return orderLoad, s.StoredBytes, true // it keeps no table waiting, but it does the job
	case s.Freeze != nil:
		frozen := func(o *pb.Replica) bool { return v.Report(s, o).GetFrozenGen() == s.Gen }
		return orderFreeze, 0, !frozen(r) && (r == leader || slices.ContainsFunc(s.Replicas, frozen))
	case r == leader:
		if report.Measuring || report.Sizes == nil && s.Reshaping() {
			bytes = s.StoredBytes
		}
		return orderCommit, bytes, (!s.Settled || report.Measuring) && len(s.Leaving) == 0 && s.Survivor == nil && !v.Unreadable(s, r) &&
			allOthers(s, r, func(o *pb.Replica) bool { return v.CaughtUp(s, o) && v.NodeVerdict(o.Node).Fit(ToStorePuts) })
	default:
		return orderLead, 0, r.Id == s.Leader && len(s.Leaving) == 0 && v.NodeVerdict(r.Node).Fit(ToLead) && !v.Unreadable(s, r) && !leading.HandoverQueued
	}
}

func (v *View) copyIsStuck(s *pb.Shard, r *pb.Replica) bool {
	_, leading := v.Leader(s)
	_, stuck := leading.GetStuckCopies()[r.Node]
	return stuck
}

// copyWasGivenUp reports whether s is replacing a replica that never arrived on a node that is present and failing.
func (v *View) copyWasGivenUp(s *pb.Shard) bool {
	return slices.ContainsFunc(s.Leaving, func(r *pb.Replica) bool {
		return v.Status(r.Node).failing() && v.Report(s, r).GetState() == pb.ReplicaReport_JOINING
	})
}

func allOthers(s *pb.Shard, r *pb.Replica, test func(*pb.Replica) bool) bool {
	return !slices.ContainsFunc(s.Replicas, func(o *pb.Replica) bool { return o != r && !test(o) })
}

// carriedOut reports whether an order that s no longer waits for was done, rather than called off.
func (v *View) carriedOut(s *pb.Shard, o order) bool {
	r := s.Member(o.replica)
	if r == nil {
		return false
	}
	switch report := v.Report(s, r); o.kind {
	case orderLoad:
		return report.GetState() == pb.ReplicaReport_LOADED
	case orderFreeze:
		return report.GetFrozenGen() == s.Gen
	case orderLead: // one that the leader has queued is not the successor's to carry out yet
		_, leading := v.Leader(s)
		return report.GetLeading() || leading.GetHandoverQueued()
	case orderCommit:
		return report.GetLeading()
	default:
		return v.CaughtUp(s, r)
	}
}
