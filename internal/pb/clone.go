package pb

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// usualReplicas is how many replicas a shard has.
const usualReplicas = 3

// A shardBlock keeps a record and its replicas together in memory, since nearly every reader of one reads the others.
type shardBlock struct {
	shard    Shard
	list     [usualReplicas]*Replica
	replicas [usualReplicas]Replica
}

// BlankShard returns a record that has nothing but so many blank replicas.
func BlankShard(replicas int) *Shard {
	b := &shardBlock{}
	b.shard.Replicas = b.list[:0]
	for i := range replicas {
		if i < usualReplicas {
			b.shard.Replicas = append(b.shard.Replicas, &b.replicas[i])
		} else {
			b.shard.Replicas = append(b.shard.Replicas, &Replica{})
		}
	}
	return &b.shard
}

// Clone is proto.CloneOf at a fifth of the cost. The copy shares the bytes of its bounds, which nothing changes in place.
func (s *Shard) Clone() *Shard {
	if s == nil {
		return nil
	}
	c := BlankShard(len(s.Replicas))
	for i, r := range s.Replicas {
		to := c.Replicas[i]
		to.Id, to.Node, to.Disk, to.Incarnation, to.unknownFields = r.Id, r.Node, r.Disk, r.Incarnation, slices.Clone(r.unknownFields)
		to.Joiner, to.Abandoned, to.Late, to.Urgency = r.Joiner, r.Abandoned, r.Late, r.Urgency
	}
	c.Id, c.Start, c.End, c.State, c.Gen, c.Leader, c.Job = s.Id, slices.Clip(s.Start), slices.Clip(s.End), s.State, s.Gen, s.Leader, s.Job
	c.Settled, c.Published, c.KeepSmall, c.Halve, c.LoadEdge, c.Lost = s.Settled, s.Published, s.KeepSmall, s.Halve, s.LoadEdge, s.Lost
	c.StoredBytes, c.LogicalBytes, c.SplitSize, c.RecoveredGen, c.DoneGen = s.StoredBytes, s.LogicalBytes, s.SplitSize, s.RecoveredGen, s.DoneGen
	c.Leaving, c.Fences, c.Content, c.unknownFields = cloneAll(s.Leaving), cloneAll(s.Fences), s.Content.clone(), slices.Clone(s.unknownFields)
	c.Split, c.Freeze, c.Absorb, c.Survivor, c.Unconfirmed = clone(s.Split), clone(s.Freeze), clone(s.Absorb), clone(s.Survivor), clone(s.Unconfirmed)
	return c
}

func (c *Content) clone() *Content {
	if c == nil {
		return nil
	}
	return &Content{
		Epoch: c.Epoch, Piece: c.Piece, FirstFile: c.FirstFile, Files: c.Files, Priority: c.Priority, Rank: c.Rank,
		FirstGen: c.FirstGen, FirstLeader: c.FirstLeader, RewrittenBytes: c.RewrittenBytes, unknownFields: slices.Clone(c.unknownFields),
		ReadBack: c.ReadBack.clone(), Group: clone(c.Group), Tables: cloneAll(c.Tables), PublishedWith: clone(c.PublishedWith),
	}
}

// Clone is proto.CloneOf at a fraction of the cost.
func (t *TableRecord) Clone() *TableRecord {
	return &TableRecord{
		Id: t.Id, Name: t.Name, State: t.State, Job: t.Job, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, StoredBytes: t.StoredBytes,
		FirstFile: t.FirstFile, Files: t.Files, Version: t.Version, MinRevision: t.MinRevision, Reason: t.Reason, NewName: t.NewName,
		Fences: t.Fences, OpenedMs: t.OpenedMs, RestoredName: t.RestoredName, Deferred: t.Deferred, FirstId: t.FirstId, Unreported: t.Unreported,
		JobCancelled: t.JobCancelled, Staged: t.Staged, KeepOldAs: t.KeepOldAs, Unfenced: t.Unfenced, VerifyOnly: t.VerifyOnly, Standby: t.Standby,
		SourceId: t.SourceId, LoadedPoint: t.LoadedPoint, Doubt: t.Doubt, SlicedAs: t.SlicedAs, Rewinding: t.Rewinding, ShownId: t.ShownId,
		Swap: clone(t.Swap), ReadBack: t.ReadBack.clone(), unknownFields: slices.Clone(t.unknownFields),
	}
}

func (t *Totals) clone() *Totals {
	if t == nil {
		return nil
	}
	return &Totals{Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, unknownFields: slices.Clone(t.unknownFields)}
}

// clone is proto.CloneOf, but costs nothing for nil.
func clone[M interface {
	comparable
	proto.Message
}](m M) (none M) {
	if m == none {
		return none
	}
	return proto.CloneOf(m)
}

func cloneAll[M proto.Message](list []M) (copies []M) {
	for _, m := range list {
		copies = append(copies, proto.CloneOf(m))
	}
	return copies
}
