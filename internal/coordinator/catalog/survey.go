package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// After a rebuild the shards know more than the catalog, so the catalog learns before it orders.
// Each published shard is unconfirmed: it takes no order, and its record follows the newest copy that a
// node has. Once its group has a leader, which has applied whatever the lost catalog ordered, the record
// takes that leader's bounds, members and fences, and is confirmed.
//
// Tables keep their keys covered throughout. Keys for which no copy is known yet get a record whose
// shard no node has, which is replaced if one turns up and is lost if none does.

// noRun is the incarnation of a replica that no run of its node may create.
const noRun = 1

// followDisk binds to a node's new disk the replicas that were learnt from other nodes' copies. The lost catalog may
// have made them there. If the disk lacks one, the node reports it broken, as no run may create it.
func (c *Catalog) followDisk(n *pb.NodeRecord) {
	learnt := func(r *pb.Replica) bool { return r.Node == n.Name && r.Joiner && r.Incarnation == noRun }
	for _, id := range slices.Sorted(maps.Keys(c.Holding(n.Name).Shards)) {
		if i := slices.IndexFunc(c.shardByID[id].Members(), learnt); i >= 0 {
			s := proto.CloneOf(c.shardByID[id])
			s.Members()[i].Disk = n.Disk
			c.putShard(s)
		}
	}
}

// Surveying reports whether any shard is unconfirmed.
func (c *Catalog) Surveying() bool { return c.unconfirmed > 0 }

// UnconfirmedIn reports whether an unconfirmed shard has any key of span.
func (c *Catalog) UnconfirmedIn(span keys.Span) bool {
	if c.Surveying() {
		for s := range c.ShardsIn(span) {
			if s.Unconfirmed != nil {
				return true
			}
		}
	}
	return false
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

// An adoption is what a copy changes in the catalog.
type adoption struct{ bounds, members, tables, confirm bool }

// Learns reports whether adopting a copy would change anything.
func (c *Catalog) Learns(from *pb.Copy) bool { return c.adoptionOf(from) != adoption{} }

func (c *Catalog) adoptionOf(from *pb.Copy) (a adoption) {
	own, members := c.shardByID[from.Shard], c.knownMembers(from)
	if own != nil && own.Unconfirmed == nil || from.MembersGen < own.GetSurvivor().GetGen() || len(members) == 0 {
		return a
	}
	agrees := bytes.Equal(own.GetEnd(), from.End)
	if !agrees {
		a.bounds = c.Lacks(from) && len(c.reaching(from.Span())) == 0
		for s := range c.ShardsIn(from.Span()) {
			// A split or merge leaves a gen. Without one, a copy takes only the place of records that await a copy.
			if a.bounds = s.Unconfirmed != nil && s.Unconfirmed.Gen <= from.Gen && (from.Gen > 0 || s.Id > c.header.Leap); !a.bounds {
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

// Outdated reports whether a copy has other members than its record, and has them from before the record's.
func (c *Catalog) Outdated(from *pb.Copy) bool {
	own := c.shardByID[from.Shard]
	return from.MembersGen < own.GetUnconfirmed().GetMembersGen() && !slices.Equal(idsOf(recordedMembers(own)), idsOf(from.Members))
}

// WithRecordedMembers returns an Outdated copy in a form that can show bounds and tables, but neither changes members nor confirms.
func (c *Catalog) WithRecordedMembers(from *pb.Copy) *pb.Copy {
	own := c.shardByID[from.Shard]
	from = proto.CloneOf(from)
	from.Members, from.MembersGen, from.Leading = recordedMembers(own), own.Unconfirmed.MembersGen, false
	return from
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

func (c *Catalog) adopt(from *pb.Copy) error {
	a := c.adoptionOf(from)
	if a == (adoption{}) {
		return fmt.Errorf("adopting shard %d: %w", from.Shard, ErrStale)
	}
	s := proto.CloneOf(c.shardByID[from.Shard])
	if a.bounds {
		displaced := cmp.Or(c.vacate(from.Span()), &pb.Shard{SplitSize: splitSizeFor(plan.DefaultShardSize)})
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
