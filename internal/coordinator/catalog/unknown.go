package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A lost catalog may have created or reported tables that the rebuilt one never heard of. Their names are lost, but
// their ids lie in the unknown keys. Each that a published copy holds comes back under a name made from its id.
// An id is known once it has a table or its shard is confirmed, so no old copy revives a table.
//
// Nothing else makes an id known, because a node that the catalog has never heard of may bring a copy at any time.
// If shards have merged across its keys by then, they give them up again: see Covering. Such a shard stores which keys
// were unknown, and they stay so when it is confirmed after another rebuild.

// The shards of a group hear of its publishing one by one. So each that hears also stores the ids of the others, and a copy
// of any of those counts as published. Their keys would not do, as a load that was given up has the same keys.

// maxGroupRuns bounds the runs of ids that each shard of a group carries. There is one, and two more for each stretch that was loaded again.
const maxGroupRuns = 64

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

// RecoveredPrefix begins the name of a table that a rebuilt catalog has learnt from its shards.
const RecoveredPrefix = "recovered-"

// Unknown returns the unknown keys, in order. The list never changes.
func (c *Catalog) Unknown() []*pb.KeySpan { return c.header.Unknown }

// UnknownGrowths counts the times that known keys became unknown between leaps. Copies must then be searched again.
func (c *Catalog) UnknownGrowths() uint64 { return c.header.UnknownGrowths }

// UnknownIn reports whether span has any unknown key.
func (c *Catalog) UnknownIn(span keys.Span) bool {
	all := c.header.Unknown
	i := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].End, span.Start) > 0 })
	return i < len(all) && all[i].Span().Overlaps(span)
}

// Lacks reports whether a copy may hold unknown tables, and neither has a record nor can take the place of one.
// It is adopted once no shard is Covering it.
func (c *Catalog) Lacks(from *pb.Copy) bool {
	if !c.wasPublished(from) || c.shardByID[from.Shard] != nil || !c.UnknownIn(from.Span()) || c.isDismissed(from) {
		return false
	}
	unrecorded, mergedAcross := true, false
	for _, s := range c.reaching(from.Span()) {
		if unrecorded = false; s.Unconfirmed == nil {
			shared := reach(s).Intersect(from.Span())
			for range c.TablesIn(shared) {
				return false // the copy is older than s
			}
			mergedAcross = mergedAcross || c.UnknownIn(shared)
		}
	}
	return unrecorded || mergedAcross
}

// Covering returns the shards that have merged across a copy which the catalog Lacks, and the keys that they must give
// up. Those are whole tables, of which the shards hold none, and include the unknown keys around the copy.
func (c *Catalog) Covering(from *pb.Copy) (shards []*pb.Shard, span keys.Span) {
	span = wholeTables(from.Span())
	for _, unknown := range c.header.Unknown {
		if unknown.Span().Overlaps(from.Span()) {
			span.Start = slices.MinFunc([][]byte{span.Start, unknown.Start}, bytes.Compare)
			span.End = slices.MaxFunc([][]byte{span.End, unknown.End}, bytes.Compare)
		}
	}
	return slices.DeleteFunc(c.reaching(from.Span()), func(s *pb.Shard) bool { return s.Unconfirmed != nil }), span
}

// reaching returns the shards that have keys of span, or have been ordered to merge across some.
func (c *Catalog) reaching(span keys.Span) (shards []*pb.Shard) {
	c.shards.DescendLessOrEqual(&pb.Shard{Start: span.Start}, func(s *pb.Shard) bool {
		if !s.Span().Overlaps(span) && reach(s).Overlaps(span) {
			shards = append(shards, s)
		}
		return false
	})
	return slices.AppendSeq(shards, c.ShardsIn(span))
}

// reach returns the keys that s has once it has absorbed the neighbour in its order, if any.
func reach(s *pb.Shard) keys.Span {
	if s.Absorb != nil {
		return keys.Span{Start: s.Start, End: s.Absorb.End}
	}
	return s.Span()
}

func wholeTables(span keys.Span) keys.Span {
	first, last := span.Tables()
	return keys.TablesSpan(first, last+1-first)
}

// dismiss keeps the copies that the record of s knew from giving it a new one, now that it is deleted.
func (c *Catalog) dismiss(s *pb.Shard) {
	if s.Unconfirmed == nil || !c.UnknownIn(s.Span()) {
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

func (c *Catalog) isUnknown(table uint64) bool { return c.UnknownIn(keys.TableSpan(table)) }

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
	if span = wholeTables(span); c.UnknownIn(span) {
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
		name := fmt.Sprint(RecoveredPrefix, id)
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
