package restore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A committed patch cannot be taken back, so it is committed only if all of it fits a majority of each shard's nodes. The others fall
// behind, as they do for clients' puts, and are refilled. This file decides that for rollbacks, their dry runs and standbys.

const (
	// A replica has each write in its log and in a table, and nothing is known of how well it compresses.
	replicaCopies = 2
	// fileCopies is how many nodes have each of a patch's files.
	fileCopies = 2
)

// ErrNoRoom means that a patch does not fit, and so has not been committed.
var ErrNoRoom = errors.New("there is no room for the changes")

// SpanWrites are a patch's writes to some of a table's keys.
type SpanWrites struct {
	Span   keys.Span
	Weight int64
}

// Weight returns the bytes that some writes take in a file or a log, if their keys and values have so many.
func Weight(writes, bytes int64) int64 { return bytes + writes*writeOverhead }

// LoadTakesLess reports whether a second copy of some tables takes less disk than a patch of some weight.
func LoadTakesLess(storedBytes, weight int64) bool {
	return catalog.Copies*storedBytes < (catalog.Copies*replicaCopies+fileCopies)*weight
}

// IsSmall reports whether a patch of some weight takes at most a few thousandths of any disk.
func IsSmall(v *health.View, weight int64) bool {
	const diskPerByte = 1000
	return !slices.ContainsFunc(v.Usable(), func(n *pb.NodeRecord) bool { return weight > v.Status(n.Name).Disk.Total/diskPerByte })
}

// Rooms says what the nodes' disks can still take.
type Rooms struct {
	Limit space.Limit
	// Free has the bytes below that limit, for each node that is not away.
	Free map[string]int64
	// Usable are the nodes that may be given files.
	Usable []*pb.NodeRecord
}

// RoomsOf measures the nodes. What other jobs have been promised does not count as free.
func RoomsOf(v *health.View, limit space.Limit) Rooms {
	r := Rooms{Limit: limit, Free: map[string]int64{}, Usable: v.Usable()}
	for _, n := range v.Nodes() {
		if v.Away(n.Name) <= 0 {
			r.Free[n.Name] = balance.Room(v, n.Name, limit)
		}
	}
	return r
}

// A Need is what a patch takes of the disks.
type Need struct {
	// Writes has the bytes by node.
	Writes map[string]int64
	// Unstaged is the size of the files that are not on any disk yet.
	Unstaged int64
	shards   []*pb.Shard
}

// NeedOf charges some writes to the nodes of their shards. Those of a span are taken to be spread evenly over its shards.
func NeedOf(layout *catalog.Catalog, writes []SpanWrites, staged bool) Need {
	need, listed := Need{Writes: map[string]int64{}}, map[uint64]bool{}
	for _, w := range writes {
		if w.Weight == 0 {
			continue
		}
		if !staged {
			need.Unstaged += w.Weight
		}
		shards := slices.Collect(layout.ShardsIn(w.Span))
		for _, s := range shards {
			for _, member := range s.Members() {
				need.Writes[member.Node] += replicaCopies * (w.Weight/int64(len(shards)) + 1)
			}
			if !listed[s.Id] {
				listed[s.Id] = true
				need.shards = append(need.shards, s)
			}
		}
	}
	return need
}

// Check fails with [ErrNoRoom] unless a patch fits. A shard that is short only of nodes that are away does not lack room.
func (r Rooms) Check(need Need) error {
	for _, s := range need.shards {
		members, fit, short := s.Members(), 0, ""
		for _, member := range members {
			if r.isShort(member.Node, need) {
				short = cmp.Or(short, member.Node)
			} else if _, present := r.Free[member.Node]; present {
				fit++
			}
		}
		if short != "" && fit <= len(members)/2 {
			return fmt.Errorf("%w: they need about %s on %s, which has %s free below %d%%",
				ErrNoRoom, units.Size(need.Writes[short]), short, units.Size(r.Free[short]), r.Limit)
		}
	}
	var spare int64
	for _, n := range r.Usable {
		spare += r.spareForFiles(n.Name, need)
	}
	if len(r.Usable) >= fileCopies && spare < fileCopies*need.Unstaged {
		return r.noRoomForFiles(need.Unstaged, func(node string) int64 { return r.spareForFiles(node, need) })
	}
	return nil
}

func (r Rooms) isShort(node string, need Need) bool {
	free, present := r.Free[node]
	return present && need.Writes[node] > free
}

// spareForFiles returns how much of the unstaged files a node can take beside its writes.
func (r Rooms) spareForFiles(node string, need Need) int64 {
	return min(need.Unstaged, max(r.Free[node]-need.Writes[node], 0))
}

func (r Rooms) noRoomForFiles(size int64, spare func(node string) int64) error {
	nodes := slices.SortedStableFunc(slices.Values(r.Usable), func(a, b *pb.NodeRecord) int { return cmp.Compare(spare(b.Name), spare(a.Name)) })
	second := nodes[1].Name
	return fmt.Errorf("%w: %s of them must first be stored twice, and %s, the node with the second most room, has %s to spare below %d%%",
		ErrNoRoom, units.Size(size), second, units.Size(spare(second)), r.Limit)
}

// Short returns, in order, the nodes that would fall behind their shards.
func (r Rooms) Short(need Need) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(need.Writes)), func(node string) bool { return !r.isShort(node, need) })
}

// Taken returns about what a patch that fits takes on each node that has room for it, with the files that have yet to be staged.
func (r Rooms) Taken(need Need) map[string]int64 {
	var spare int64
	for _, n := range r.Usable {
		spare += r.spareForFiles(n.Name, need)
	}
	taken := maps.Clone(need.Writes)
	for _, n := range r.Usable {
		if own := r.spareForFiles(n.Name, need); own > 0 {
			taken[n.Name] += int64(float64(own) * min(float64(fileCopies*need.Unstaged)/float64(spare), 1))
		}
	}
	return taken
}

// Pair chooses the node that stages a file and the one that keeps its copy, or fails with [ErrNoRoom]. Successive turns give other pairs.
// As far as there is a choice, the first is not one of those that cannot read the store, and the two are in different zones.
// A node that has far less room than most keeps that for its shards' writes.
func (r Rooms) Pair(size int64, cutFromStore []string, turn int) (node, partner *pb.NodeRecord, _ error) {
	if len(r.Usable) < fileCopies {
		return nil, nil, errors.New("fewer than two nodes can store its changes")
	}
	possible := slices.DeleteFunc(slices.Clone(r.Usable), func(n *pb.NodeRecord) bool { return r.Free[n.Name] < size })
	if len(possible) < fileCopies {
		return nil, nil, r.noRoomForFiles(size, func(node string) int64 { return r.Free[node] })
	}
	var free []int64
	for _, n := range possible {
		free = append(free, r.Free[n.Name])
	}
	slices.Sort(free)
	roomy := func(n *pb.NodeRecord) bool { return r.Free[n.Name] >= free[(len(free)-1)/2]/2 }
	senders := prefer(prefer(possible, func(n *pb.NodeRecord) bool { return !slices.Contains(cutFromStore, n.Name) }), roomy)
	node = senders[turn%len(senders)]
	others := slices.DeleteFunc(possible, func(n *pb.NodeRecord) bool { return n == node })
	partners := prefer(prefer(others, func(n *pb.NodeRecord) bool { return n.Zone != node.Zone }), roomy)
	return node, partners[turn%len(partners)], nil
}

// prefer returns the nodes that pass a test, or all if none does.
func prefer(nodes []*pb.NodeRecord, test func(*pb.NodeRecord) bool) []*pb.NodeRecord {
	if passed := slices.DeleteFunc(slices.Clone(nodes), func(n *pb.NodeRecord) bool { return !test(n) }); len(passed) > 0 {
		return passed
	}
	return nodes
}
