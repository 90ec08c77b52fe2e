package node

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// order passes a shard's record on to its local replica.
func (n *node) order(r *replica, g *replication.Group, record *pb.Shard) {
	if n.survives(record, g.Replica()) {
		g.ForceSoleMemberIf(record.Survivor.Gen, func(commands iter.Seq[[]byte]) bool {
			forks := splitsOffAnother(commands, record)
			if r.wouldFork.Swap(forks) != forks {
				n.work.kick(r.shard)
			}
			return !forks
		})
	}
	want := n.want(record)
	want.Damaged, want.Snapshot, want.MaySleep = r.unreadable.Load() != nil, r.wantsSnapshot, n.maySleep(r, record)
	g.Want(want)
}

// splitsOffAnother reports whether commands include a split that record no longer orders. Its right half is then a shard with
// members and writes of its own, and a survivor that carried the split out would found a second group under the same ids.
func splitsOffAnother(commands iter.Seq[[]byte], record *pb.Shard) bool {
	for data := range commands {
		command, _ := shard.DecodeCommand(data) // one that cannot be read stops the replica when it is applied
		if split := command.GetOrder().GetSplit(); split != nil && split.Right != record.Split.GetRight() {
			return true
		}
	}
	return false
}

// survives reports whether record orders this run's replica with the given id to go on alone.
func (n *node) survives(record *pb.Shard, replica uint64) bool {
	return record.Survivor.GetReplica() == replica && record.Survivor.Incarnation == n.host.Incarnation()
}

// describeCopy adds to a report what the coordinator needs in order to repair the shard from this replica.
func (r *replica) describeCopy(record *pb.Shard, status replication.Status, report *pb.ReplicaReport) {
	if r.describeDamage(report); status.Dataless {
		report.Unreadable, report.Dataless = datalessNote, true // it votes, and is no copy
	}
	report.OnlyVoter = status.Leading && len(status.Voters) == 1
	state := r.durable.Load()
	if state == nil {
		if report.Remnant = r.n.remnants.cover(record.Span()); report.Remnant && record.Lost {
			report.Copy = r.n.remnants.ageAt(record.Start)
		}
		return
	}
	report.Copy = r.ageIfLost(record)
	if len(record.Leaving) > 0 && r.group.Load() != nil {
		report.MembersGen = status.Gen
		report.Voters, report.OutgoingVoters = r.group.Load().Quorums()
		report.Applied = status.Applied
		report.LogTerm, report.LogIndex = r.group.Load().LogEnd()
	}
	// It may have carried out the record's split already. Splits and merges that it has missed can be made good.
	report.CoversSpan, report.Gaps = true, r.gaps(record, state.Span.End)
}

// ageIfLost says how late the replica's copy is, if record's shard is lost. The coordinator then compares it with kept copies.
func (r *replica) ageIfLost(record *pb.Shard) *pb.KeptCopy {
	state, g := r.state.Load(), r.group.Load()
	if !record.Lost || state == nil || g == nil {
		return nil
	}
	term, index := g.LogEnd()
	return &pb.KeptCopy{Gen: state.Gen, LogTerm: term, LogIndex: index}
}

// gaps returns the keys of record that the node lacks beyond end, where r ends.
func (r *replica) gaps(record *pb.Shard, end []byte) (gaps []*pb.KeySpan) {
	for _, frozen := range r.missedMerges(record) {
		if !bytes.Equal(end, frozen.Span.Start) {
			gaps = append(gaps, &pb.KeySpan{Start: end, End: frozen.Span.Start})
		}
		end = frozen.Span.End
	}
	if !bytes.Equal(end, record.Split.GetKey()) {
		for _, gap := range r.n.remnants.gaps(keys.Span{Start: end, End: record.End}) {
			gaps = append(gaps, &pb.KeySpan{Start: gap.Start, End: gap.End})
		}
	}
	return gaps
}

// describeHalf reports on a shard whose first keys are still in r, which has yet to carry out the split that made it.
func (r *replica) describeHalf(record *pb.Shard, report *pb.ReplicaReport) {
	report.State, report.Note, report.Parent = pb.ReplicaReport_RECOVERING, awaitsSplit, r.shard
	report.Copy = r.ageIfLost(record)
	if state := r.state.Load(); state != nil && bytes.Compare(state.Span.End, record.End) < 0 {
		report.Gaps = r.gaps(record, state.Span.End)
	}
}

// misfits reports whether state is a survivor's that has missed a split or merge. record may be nil.
func misfits(state *shard.State, record *pb.Shard) bool {
	if record.GetSurvivor() == nil || record.Merging() {
		return false
	}
	beyond := bytes.Compare(state.Span.End, record.End)
	return beyond > 0 || beyond < 0 && record.Split == nil
}

// A neighbour is a local replica of a shard, as it stood a moment ago.
type neighbour struct {
	id uint64
	*shard.State
}

// missedMerges returns, in order, the frozen replicas after r whose shards have been merged into r's.
// A merge waits until every replica of its right shard is frozen, so each has that shard's last pairs.
func (r *replica) missedMerges(record *pb.Shard) (missed []neighbour) {
	n, own := r.n, r.state.Load()
	if bytes.Equal(own.Span.End, record.End) {
		return nil
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	first, _ := n.holders.search(own.Span.End)
	for _, right := range n.holders[first:] {
		state := right.state.Load()
		if state.FrozenFor != r.shard || own.Refuses(state.Gen) || right.fault.Load() != nil || n.orders.records[right.shard] != nil {
			break
		}
		missed = append(missed, neighbour{right.shard, state})
	}
	return missed
}

// makeUpMerge returns the order by which a survivor absorbs the next neighbour that it has missed, or nil. No other
// replica has its log yet, so none needs that neighbour. The gen is at most that of the order which it missed.
func (r *replica) makeUpMerge(record *pb.Shard) *pb.ShardOrder {
	state := r.state.Load()
	if record.Survivor == nil || state.Gen >= record.Survivor.Gen {
		return nil
	}
	missed := r.missedMerges(record)
	if len(missed) == 0 {
		return nil
	}
	right := missed[0]
	return &pb.ShardOrder{Gen: max(state.Gen, right.Gen) + 1, Absorb: &pb.Absorb{Right: right.id, FrozenGen: right.Gen, End: right.Span.End}}
}

// fallsShort reports whether a survivor ends before its record because it has missed a merge.
// It has not if it has carried out the record's split.
func fallsShort(state *shard.State, record *pb.Shard) bool {
	end := state.Span.End
	return bytes.Compare(end, record.End) < 0 && !bytes.Equal(end, record.Split.GetKey()) && state.Gen < record.Survivor.Gen
}

// gather makes a survivor a remnant, so that it is revived with exactly the keys of its record. That makes up for the merges
// whose right shards it has only as remnants, as a disk from before their freezes does. It also leaves out the splits in its log.
func (n *node) gather(r *replica, record *pb.Shard) (retry time.Duration) {
	err := r.fillGaps(record)
	if err == nil {
		err = r.destroy(false)
	}
	if err != nil {
		n.log.Warn("cannot gather the keys of a recovered shard yet", "shard", r.shard, "error", err)
		return time.Second
	}
	n.remove(r)
	n.work.kick(r.shard)
	return 0
}

// fillGaps makes empty remnants of the record's keys that the node lacks. Its fences must show no table in them.
func (r *replica) fillGaps(record *pb.Shard) error {
	for _, lacked := range r.gaps(record, r.state.Load().Span.End) {
		gap := lacked.Span()
		if slices.ContainsFunc(record.Fences, func(f *pb.Fence) bool { return f.Version != pb.Tombstone && f.Span().Overlaps(gap) }) {
			return errors.New("some of its tables are no longer on this disk")
		}
		if err := r.n.remnants.addEmpty(gap, r.id); err != nil {
			return err
		}
	}
	return nil
}
