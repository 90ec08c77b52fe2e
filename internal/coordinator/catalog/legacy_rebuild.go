package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file replays the log entries with which releases up to data folder format 3 rebuilt a catalog from one
// coordinator. Nothing proposes them any more. A stored log must give the state that it gave then, so the
// behaviour of this code must not change.
//
// Such a catalog could be older than its shards. It marked every published shard as unconfirmed, and the table ids
// that it might have missed as unknown. In a "survey" it then adopted the bounds, members, fences and tables of the
// copies that nodes reported, until each shard's leader had confirmed its record. To make empty tables visible to a
// survey, it also "traced" the tables of still earlier releases, by giving each a fence of version zero.

// RebuiltByEarlierRelease reports whether a release up to format 3 ever rebuilt the catalog from one coordinator.
func (c *Catalog) RebuiltByEarlierRelease() bool { return c.header.LastRebuild != 0 }

const (
	// noRun is the incarnation of a replica that no run of its node may create.
	noRun = 1
	// recoveredPrefix begins the name of a table that a survey found.
	recoveredPrefix = "recovered-"
	// maxGroupRuns bounds the runs of ids in the result of groupShards.
	maxGroupRuns = 64
)

// An adoption is what a copy changes in the catalog.
type adoption struct{ bounds, members, tables, confirm bool }

// replaySkipIDs applies the command with which the first two releases followed a rebuild.
func (c *Catalog) replaySkipIDs(rebuild uint64) {
	h := c.header
	if rebuild == h.LastRebuild {
		return
	}
	h.LastRebuild = rebuild
	for _, counter := range []*uint64{&h.IdFloor, &h.Revision, &h.LastTable, &h.LastShard, &h.LastReplica} {
		*counter += minSkip
	}
	h.CreateEnd = 0
	for _, s := range slices.Collect(c.ShardsFrom(nil)) {
		if s.State == pb.Shard_SEALED && !s.Reshaping() {
			s = proto.CloneOf(s)
			c.order(s)
			c.putShard(s)
		}
	}
}

// beginSurvey follows a rebuild from one survivor, which may lack changes that nodes have acted on.
// It moves past every id and revision that those could have used, starts each unreported table again,
// and leaves each shard with clients' data unconfirmed.
func (c *Catalog) beginSurvey(cmd *pb.BeginSurvey) {
	if cmd.Rebuild == c.header.LastRebuild && cmd.SeenGen <= c.header.Revision {
		return
	}
	c.skipLostIDs(cmd.Rebuild, cmd.SeenGen)
	// No shard serves again before it has every fence, so these need wait for none.
	for _, t := range slices.Collect(c.TablesIn(keys.TablesSpan(0, c.header.LastTable))) {
		if t.State == pb.TableRecord_DROPPING || t.State == pb.TableRecord_RENAMING {
			c.finishChange(t)
		}
	}
	var restarted []*pb.TableRecord
	for _, job := range c.Jobs() {
		if job.Backup == nil && job.TablesDone == 0 && (job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED) {
			restarted = slices.AppendSeq(restarted, c.TablesOf(job))
			job.FirstTable = c.renumber(JobSpan(job)) // its plan may be unfinished
		}
	}
	for _, s := range slices.Collect(c.ShardsFrom(nil)) {
		if s.Published {
			c.markUnconfirmed(s)
		} else if s.Id < c.header.IdFloor && c.shardByID.Get(s.Id) != nil {
			c.renumber(s.UnitSpan())
		}
	}
	// A table that was retried and failed again is in neither its job's span nor a shard, and must not stay below FirstTable.
	for _, t := range restarted {
		if c.Table(t.Id) != nil {
			c.renumber(keys.TableSpan(t.Id))
		}
	}
}

// skipLostIDs skips ids, and marks as unknown the table ids that the lost catalog may have used.
func (c *Catalog) skipLostIDs(rebuild, seen uint64) {
	h := c.header
	if h.CreateNext < h.CreateEnd {
		c.markUnknown(keys.TablesSpan(h.CreateNext, h.CreateEnd-h.CreateNext))
	}
	if rebuild != h.LastRebuild && h.IdFloor > 0 {
		h.EarlierRebuilds = append(slices.Clip(h.EarlierRebuilds), h.LastRebuild)
	}
	lastTable := h.LastTable
	c.SkipIDs(rebuild, seen)
	c.markUnknown(keys.TablesSpan(lastTable+1, h.IdFloor-lastTable))
	h.LastRebuild = rebuild
}

// renumber gives the unreported tables of span new ids, and new, empty shards on the same nodes. It returns
// the first id. Under the old ids they may since have been reported, written to, merged or dropped.
func (c *Catalog) renumber(span keys.Span) uint64 {
	first, last := span.Tables()
	c.markUnknown(span)
	shift := c.header.LastTable + 1 - first
	c.header.LastTable = last + shift
	shifted := func(key []byte) []byte {
		table, rest := keys.Decode(key)
		return keys.Encode(table+shift, rest)
	}
	for _, t := range slices.Collect(c.TablesIn(span)) {
		c.deleteTable(t)
		t = proto.CloneOf(t)
		t.FirstId, t.Id = cmp.Or(t.FirstId, t.Id), t.Id+shift
		c.addTable(t)
	}
	for _, old := range slices.Collect(c.ShardsIn(span)) {
		if old.Published {
			continue // it has merged across tables that failed
		}
		c.unseal(c.jobs[old.Job], old)
		c.deleteShard(old.Id)
		spec := &pb.NewShard{
			Start: shifted(old.Start), End: shifted(old.End), Content: proto.CloneOf(old.Content),
			StoredBytes: old.StoredBytes, LogicalBytes: old.LogicalBytes,
		}
		if spec.Content.ReadBack = nil; spec.Content.Group != nil {
			spec.Content.Group.FirstTable += shift
		}
		for _, r := range old.Replicas {
			if r.Id == old.Leader {
				spec.Nodes = slices.Insert(spec.Nodes, 0, r.Node)
			} else {
				spec.Nodes = append(spec.Nodes, r.Node)
			}
		}
		if s := c.newShard(c.jobs[old.Job], spec); old.State == pb.Shard_DAMAGED {
			c.markDamaged(proto.CloneOf(s))
		}
	}
	return first + shift
}

// markUnconfirmed makes a shard unconfirmed and withdraws its order, which its group may or may not have carried out.
func (c *Catalog) markUnconfirmed(s *pb.Shard) {
	s = proto.CloneOf(s)
	switch {
	case s.Unconfirmed != nil:
		s.Unconfirmed.Split = nil
		s.Unconfirmed.MembersGen = max(s.Unconfirmed.MembersGen, s.Survivor.GetGen())
	case s.Survivor != nil: // its gen may be later than a split that the record has yet to show
		s.Unconfirmed = &pb.Unconfirmed{MembersGen: s.Gen}
	default:
		s.Unconfirmed = &pb.Unconfirmed{Gen: s.Gen, MembersGen: s.Gen}
	}
	s.Split, s.Freeze, s.Absorb, s.Fences, s.Survivor, s.Lost = nil, nil, nil, nil, nil, false
	c.order(s)
	c.putShard(s)
}

func (c *Catalog) adopt(from *pb.Copy) error {
	a := c.adoptionOf(from)
	if a == (adoption{}) {
		return fmt.Errorf("adopting shard %d: %w", from.Shard, ErrStale)
	}
	s := proto.CloneOf(c.shardByID.Get(from.Shard))
	if a.bounds {
		displaced := cmp.Or(c.vacate(from.Span()), &pb.Shard{SplitSize: splitSizeFor(nil)})
		if s == nil {
			s = &pb.Shard{
				Id: from.Shard, State: pb.Shard_SEALED, Published: true, Content: &pb.Content{},
				Job: displaced.Job, KeepSmall: displaced.KeepSmall, SplitSize: displaced.SplitSize,
				StoredBytes: displaced.StoredBytes, LogicalBytes: displaced.LogicalBytes, // until its leader has measured it
			}
		}
		s.Start, s.End, s.Unconfirmed = from.Start, from.End, &pb.Unconfirmed{Gen: from.Gen, MembersGen: s.Unconfirmed.GetMembersGen()}
	}
	if a.members {
		c.setMembers(s, c.knownMembers(from))
		s.Unconfirmed.MembersGen = from.MembersGen
	}
	c.putShard(proto.CloneOf(s))
	c.learnTables(s, from.Tables)
	if s.Content.GetPublishedWith() == nil { // or else this catalog has published the group itself
		c.header.Published = c.header.Published.Union(from.PublishedWith)
	}
	if a.confirm {
		c.learnFences(from.Fences)
		c.learnUnknown(s.Span(), from.Unknown)
		s.Unconfirmed, s.Lost, s.Fences = nil, false, c.impliedFences(s.Span())
	}
	c.order(s)
	c.putShard(s)
	return nil
}

func (c *Catalog) adoptionOf(from *pb.Copy) (a adoption) {
	own, members := c.shardByID.Get(from.Shard), c.knownMembers(from)
	if own != nil && own.Unconfirmed == nil || from.MembersGen < own.GetSurvivor().GetGen() || len(members) == 0 {
		return a
	}
	agrees := bytes.Equal(own.GetEnd(), from.End)
	if !agrees {
		a.bounds = c.lacks(from) && len(c.reaching(from.Span())) == 0
		for s := range c.ShardsIn(from.Span()) {
			// A split or merge leaves a gen. Without one, a copy takes only the place of records that await a copy.
			if a.bounds = s.Unconfirmed != nil && s.Unconfirmed.Gen <= from.Gen && (from.Gen > 0 || s.Id > c.header.IdFloor); !a.bounds {
				break
			}
		}
	}
	// A copy that was never published may be of a load that was given up, and done again by a shard that is not in sight.
	if own == nil && (!a.bounds || !c.wasPublished(from)) {
		return adoption{}
	}
	a.tables = slices.ContainsFunc(from.Tables, c.isUnknown)
	a.members = !slices.Equal(idsOf(recordedMembers(own)), idsOf(members))
	// A survivor that has missed a split is confirmed under its record's bounds, and fitted to them afterwards.
	wider := own.GetSurvivor() != nil && bytes.Compare(from.End, own.End) > 0
	if a.confirm = from.Leading && (agrees || a.bounds || wider); a.confirm {
		for t := range c.TablesIn(from.Span()) {
			a.confirm = a.confirm && t.State != pb.TableRecord_RENAMING // other shards are counting its fences
		}
	}
	return a
}

// recordedMembers returns the members of s that are meant to be in its group.
func recordedMembers(s *pb.Shard) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(s.Members()), (*pb.Replica).GetAbandoned)
}

func idsOf(replicas []*pb.Replica) (ids []uint64) {
	for _, r := range replicas {
		ids = append(ids, r.Id)
	}
	slices.Sort(ids)
	return ids
}

// knownMembers returns the members of a copy's group that a record can name: the newest on each known node.
func (c *Catalog) knownMembers(from *pb.Copy) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(from.Members), func(m *pb.Replica) bool {
		return c.nodes[m.Node] == nil || slices.ContainsFunc(from.Members, func(o *pb.Replica) bool { return o.Node == m.Node && o.Id > m.Id })
	})
}

// vacate takes span away from the shards that have it, and returns the old record of the last, or nil.
func (c *Catalog) vacate(span keys.Span) (last *pb.Shard) {
	for _, last = range slices.Collect(c.ShardsIn(span)) {
		if bytes.Compare(last.Start, span.Start) < 0 {
			left := proto.CloneOf(last)
			left.End = span.Start
			c.order(left)
			c.putShard(left)
		} else {
			c.deleteShard(last.Id)
		}
	}
	if bytes.Compare(span.End, last.GetEnd()) < 0 {
		c.header.LastShard++
		rest := proto.CloneOf(last)
		rest.Id, rest.Start, rest.Survivor = c.header.LastShard, span.End, nil
		rest.Unconfirmed = &pb.Unconfirmed{Gen: last.Unconfirmed.GetGen()}
		c.order(rest)
		c.putShard(rest)
	}
	return last
}

// setMembers gives s a group's members. Any beyond the first Copies are leaving, and vacant replicas make up for too few.
func (c *Catalog) setMembers(s *pb.Shard, members []*pb.Replica) {
	var all []*pb.Replica
	for _, m := range members {
		r := s.Member(m.Id)
		if r == nil {
			r = &pb.Replica{Id: m.Id, Node: m.Node, Disk: c.nodes[m.Node].Disk, Joiner: true, Incarnation: noRun}
		}
		r.Abandoned = false
		all = append(all, r)
	}
	for _, n := range c.nodeList {
		if len(all) < Copies && !slices.ContainsFunc(all, func(r *pb.Replica) bool { return r.Node == n.Name }) {
			all = append(all, c.vacantReplica(n.Name))
		}
	}
	s.Replicas, s.Leaving = all[:Copies:Copies], all[Copies:]
	if !slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r.Id == s.Leader }) {
		s.Leader = all[0].Id
	}
}

// followDisk binds to a node's new disk the replicas that were learnt from other nodes' copies. The lost catalog may
// have made them there. If the disk lacks one, the node reports it broken, as no run may create it.
func (c *Catalog) followDisk(n *pb.NodeRecord) {
	learnt := func(r *pb.Replica) bool { return r.Node == n.Name && r.Joiner && r.Incarnation == noRun }
	for _, id := range slices.Sorted(maps.Keys(c.Holding(n.Name).Shards)) {
		if i := slices.IndexFunc(c.shardByID.Get(id).Members(), learnt); i >= 0 {
			s := proto.CloneOf(c.shardByID.Get(id))
			s.Members()[i].Disk = n.Disk
			c.putShard(s)
		}
	}
}

// learnFences takes on the drops that a shard has seen, and the versions of the renames. The new names are lost.
func (c *Catalog) learnFences(fences []*pb.Fence) {
	for _, f := range fences {
		for _, t := range slices.Collect(c.TablesIn(f.Span())) {
			switch {
			case t.State != pb.TableRecord_READY || t.Version >= f.Version:
			case f.Version == pb.Tombstone:
				c.deleteTable(t)
				for _, s := range slices.Collect(c.ShardsIn(keys.TableSpan(t.Id))) {
					if s.Unconfirmed == nil {
						c.fence(s, &pb.Fence{Table: t.Id, Version: pb.Tombstone, Waived: true})
					}
				}
			default:
				c.editTable(t, func(t *pb.TableRecord) { raiseVersion(t, f.Version) })
			}
		}
	}
}

// splitUnconfirmed orders a split past the end of an unconfirmed record. The right half gets an id from just below
// the id floor, which no catalog has used, so that nodes keep it until it has been surveyed.
func (c *Catalog) splitUnconfirmed(cmd *pb.BeginSplit) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	if s.Unconfirmed == nil || bytes.Compare(cmd.Key, s.End) < 0 {
		return fmt.Errorf("splitting unconfirmed shard %d: %w", s.Id, ErrStale)
	}
	h := c.header
	h.LastShard++
	s.Unconfirmed.Split = &pb.Split{Key: cmd.Key, Right: h.IdFloor - (h.LastShard - h.IdFloor)}
	c.order(s)
	c.putShard(s)
	return nil
}

// groupShards returns the ids of a unit's shards if they hold a group of tables, or else nil.
func groupShards(unit []*pb.Shard) *pb.ShardSet {
	if unit[0].Content.GetGroup() == nil {
		return nil
	}
	var ids []uint64
	for _, s := range unit {
		ids = append(ids, s.Id)
	}
	set := pb.ShardSetOf(ids...)
	set.Edges = set.Edges[:min(len(set.Edges), 2*maxGroupRuns)]
	return set
}

// wasPublished reports whether a copy's own node, or that of another shard of its group, has heard of its publishing.
func (c *Catalog) wasPublished(from *pb.Copy) bool {
	return from.Published || c.header.Published.Has(from.Shard)
}

// unknownIn reports whether span has any unknown key.
func (c *Catalog) unknownIn(span keys.Span) bool {
	all := c.header.Unknown
	i := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].End, span.Start) > 0 })
	return i < len(all) && all[i].Span().Overlaps(span)
}

// lacks reports whether a copy may hold unknown tables, and neither has a record nor can take the place of one.
func (c *Catalog) lacks(from *pb.Copy) bool {
	if !c.wasPublished(from) || c.shardByID.Get(from.Shard) != nil || !c.unknownIn(from.Span()) || c.isDismissed(from) {
		return false
	}
	unrecorded, mergedAcross := true, false
	for _, s := range c.reaching(from.Span()) {
		if unrecorded = false; s.Unconfirmed == nil {
			shared := reach(s).Intersect(from.Span())
			for range c.TablesIn(shared) {
				return false // the copy is older than s
			}
			mergedAcross = mergedAcross || c.unknownIn(shared)
		}
	}
	return unrecorded || mergedAcross
}

// reaching returns the shards that have keys of span, or have been ordered to merge across some.
func (c *Catalog) reaching(span keys.Span) (shards []*pb.Shard) {
	c.shards.backFrom(span.Start)(func(s *pb.Shard) bool {
		if !s.Span().Overlaps(span) && reach(s).Overlaps(span) {
			shards = append(shards, s)
		}
		return false
	})
	return slices.AppendSeq(shards, c.ShardsIn(span))
}

func wholeTables(span keys.Span) keys.Span {
	first, last := span.Tables()
	return keys.TablesSpan(first, last+1-first)
}

// dismiss keeps the copies that the record of s knew from giving it a new one, now that it is deleted.
func (c *Catalog) dismiss(s *pb.Shard) {
	if s.Unconfirmed == nil || !c.unknownIn(s.Span()) {
		return
	}
	d := &pb.Dismissed{Shard: s.Id}
	for _, r := range s.Members() {
		if !r.Abandoned {
			d.NewestReplica = max(d.NewestReplica, r.Id)
		}
	}
	c.header.Dismissed = append(slices.Clip(c.header.Dismissed), d)
}

// isDismissed reports whether a copy's shard was deleted, and the copy does not show that it had moved on.
func (c *Catalog) isDismissed(from *pb.Copy) bool {
	return slices.ContainsFunc(c.header.Dismissed, func(d *pb.Dismissed) bool {
		return d.Shard == from.Shard && !slices.ContainsFunc(c.knownMembers(from), func(r *pb.Replica) bool { return r.Id > d.NewestReplica })
	})
}

func (c *Catalog) isUnknown(table uint64) bool { return c.unknownIn(keys.TableSpan(table)) }

// markUnknown adds a span of whole tables.
func (c *Catalog) markUnknown(span keys.Span) {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	c.markKnown(span)
	all := append(slices.Clone(c.header.Unknown), &pb.KeySpan{Start: span.Start, End: span.End})
	slices.SortFunc(all, func(a, b *pb.KeySpan) int { return bytes.Compare(a.Start, b.Start) })
	c.header.Unknown = all
}

// markKnown takes out every table that span touches.
func (c *Catalog) markKnown(span keys.Span) {
	if span = wholeTables(span); c.unknownIn(span) {
		c.header.Unknown = without(c.header.Unknown, span)
	}
}

func without(spans []*pb.KeySpan, span keys.Span) (rest []*pb.KeySpan) {
	for _, old := range spans {
		if !old.Span().Overlaps(span) {
			rest = append(rest, old)
			continue
		}
		if bytes.Compare(old.Start, span.Start) < 0 {
			rest = append(rest, &pb.KeySpan{Start: old.Start, End: span.Start})
		}
		if bytes.Compare(span.End, old.End) < 0 {
			rest = append(rest, &pb.KeySpan{Start: span.End, End: old.End})
		}
	}
	return rest
}

// learnUnknown makes the keys of a confirmed shard known, but for those that it merged across while they were not.
// A survivor that missed the rebuild before that merge may have counted those as known.
func (c *Catalog) learnUnknown(shard keys.Span, mergedAcross []*pb.KeySpan) {
	before := c.header.Unknown
	if c.markKnown(shard); len(mergedAcross) == 0 {
		return
	}
	for _, unknown := range mergedAcross {
		if !unknown.Span().Overlaps(shard) {
			continue
		}
		span := unknown.Span().Intersect(shard)
		c.markUnknown(span)
		for t := range c.TablesIn(span) {
			c.markKnown(keys.TableSpan(t.Id))
		}
	}
	added := c.header.Unknown
	for _, old := range before {
		added = without(added, old.Span())
	}
	if len(added) > 0 {
		c.header.UnknownGrowths++
	}
}

// learnTables adds those of the tables of a copy of s that are unknown.
func (c *Catalog) learnTables(s *pb.Shard, tables []uint64) {
	for _, id := range tables {
		if !c.isUnknown(id) {
			continue
		}
		name := fmt.Sprint(recoveredPrefix, id)
		for c.Named(name) != nil {
			name += "_"
		}
		c.addTable(&pb.TableRecord{Id: id, Name: name, State: pb.TableRecord_READY, MinRevision: c.header.Revision})
		c.header.NamesRevision = c.header.Revision
		c.markKnown(keys.TableSpan(id))
		c.cover(keys.TableSpan(id), s)
	}
}

// cover gives the keys of span that have no shard a record like that of s, which is unconfirmed, and whose shard no node has.
func (c *Catalog) cover(span keys.Span, s *pb.Shard) {
	for _, next := range append(slices.Collect(c.ShardsIn(span)), &pb.Shard{Start: span.End}) {
		if bytes.Compare(span.Start, next.Start) < 0 {
			c.header.LastShard++
			hole := proto.CloneOf(s)
			hole.Id, hole.Start, hole.End = c.header.LastShard, span.Start, next.Start
			hole.Survivor, hole.Unconfirmed = nil, &pb.Unconfirmed{}
			c.order(hole)
			c.putShard(hole)
		}
		span.Start = next.End
	}
}

// untraced returns the keys of the tables that an earlier release may have left without a trace, and whether there are any.
func (c *Catalog) untraced() (keys.Span, bool) {
	untraced := c.header.Untraced
	return keys.Span{Start: untraced.GetStart(), End: untraced.GetEnd()}, bytes.Compare(untraced.GetStart(), untraced.GetEnd()) < 0
}

// awaitsPublishing reports whether a shard is past its seal, which is what traces a restored table, and can take no order yet.
func awaitsPublishing(s *pb.Shard) bool { return s.State == pb.Shard_SEALED && !s.Published }

// retraceDue reports whether tracing has ended, but for shards that it passed over and that no longer await their publishing.
func (c *Catalog) retraceDue() bool {
	if _, left := c.untraced(); left || c.header.PassedOver == nil {
		return false
	}
	for s := range c.ShardsIn(c.header.PassedOver.Span()) {
		if awaitsPublishing(s) {
			return false
		}
	}
	return true
}

func (c *Catalog) beginTracing() {
	switch h := c.header; {
	case h.Untraced == nil:
		all := keys.TablesSpan(1, h.LastTable)
		h.Untraced = &pb.KeySpan{Start: all.Start, End: all.End}
	case c.retraceDue():
		h.Untraced, h.PassedOver = h.PassedOver, nil
	}
}

// traceBefore orders the traces of the untraced tables before end. An unconfirmed shard gets them when it is confirmed.
func (c *Catalog) traceBefore(end []byte) {
	untraced, _ := c.untraced()
	if bytes.Compare(untraced.Start, end) >= 0 {
		return
	}
	for _, s := range slices.Collect(c.ShardsIn(keys.Span{Start: untraced.Start, End: end})) {
		if h := c.header; awaitsPublishing(s) {
			if h.PassedOver == nil {
				h.PassedOver = &pb.KeySpan{Start: s.Start}
			}
			h.PassedOver.End = s.End
		}
		if !s.Published || s.Lost || s.Unconfirmed != nil {
			continue
		}
		var traces []*pb.Fence
		for t := range c.TablesIn(s.Span()) {
			if t.State == pb.TableRecord_READY {
				traces = withFenceOf(traces, t)
			}
		}
		if len(traces) > 0 {
			c.fence(s, traces...)
		}
	}
	c.header.Untraced = &pb.KeySpan{Start: end, End: untraced.End}
}
