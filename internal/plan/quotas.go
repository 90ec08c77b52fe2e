package plan

import (
	"cmp"
	"slices"
	"sort"
)

// shareOut returns how many of the shards each cell gets: each in turn goes to
// the cell that it leaves least loaded, among those with disk, within the balance bound, and able to keep zones apart.
// It also reports whether there always was a cell within the balance bound, and one that kept zones apart too.
func (c *cluster) shareOut(cells [][]int32, shards int) (counts []int, withinP5, apart bool) {
	type account struct {
		held                  int     // replicas before this job
		room, withinP5, apart int     // shards that it can take
		width                 float64 // nodes that its load is spread over
		rank                  int     // of its next shard: 0 is fine, higher is worse
		load                  float64 // per node, with its next shard
	}
	accounts := make([]account, len(cells))
	counts, withinP5, apart = make([]int, len(cells)), true, true
	update := func(i int) {
		a := &accounts[i]
		a.load = float64(a.held+Copies*(counts[i]+1)) / a.width
		a.rank = 4*oneIf(counts[i] >= a.room) + 2*oneIf(counts[i] >= a.withinP5) + oneIf(counts[i] >= a.apart)
	}
	for i, cell := range cells {
		a := &accounts[i]
		leads := 0
		for _, node := range cell {
			a.held += c.nodes[node].Replicas
			if c.nodes[node].Replicas < c.limit {
				leads += max(0, c.leadLimit-c.nodes[node].Leaders)
			}
		}
		a.room = capacity(cell, shards, func(node int32) int { return c.room[node] })
		a.withinP5 = capacity(cell, shards, func(node int32) int { return max(0, c.limit-c.nodes[node].Replicas) })
		a.withinP5 = min(a.withinP5, leads)
		a.apart = c.capacityApart(cell, shards)
		a.width = c.width(cell)
		update(i)
	}
	for range shards {
		best := 0
		for i := range accounts {
			if a, b := &accounts[i], &accounts[best]; a.rank < b.rank || a.rank == b.rank && a.load < b.load {
				best = i
			}
		}
		withinP5 = withinP5 && counts[best] < accounts[best].withinP5
		apart = apart && counts[best] < accounts[best].apart
		counts[best]++
		update(best)
	}
	return counts, withinP5, apart
}

// capacity returns how many shards, up to most, fit on a cell's nodes if each
// takes no more than its room.
func capacity(cell []int32, most int, room func(node int32) int) int {
	return sort.Search(most, func(n int) bool {
		replicas := 0
		for _, node := range cell {
			replicas += min(room(node), n+1)
		}
		return replicas < Copies*(n+1)
	})
}

// capacityApart returns how many shards, up to most, fit on a cell's nodes within their disks and
// the balance bound, with no two replicas of a shard in one zone.
func (c *cluster) capacityApart(cell []int32, most int) int {
	room := make([]int, c.zones)
	for _, node := range cell {
		room[c.zone[node]] += min(c.room[node], max(0, c.limit-c.nodes[node].Replicas))
	}
	var zones []int32
	for zone := range room {
		if room[zone] > 0 {
			zones = append(zones, int32(zone))
		}
	}
	return capacity(zones, most, func(zone int32) int { return room[zone] })
}

// width is a cell's size, less up to two nodes that can take no load off the
// others because their zone already holds a copy of every shard. Zones of 9, 8
// and 8 nodes carry only as much as three zones of 8.
func (c *cluster) width(cell []int32) float64 {
	size := make([]int, c.zones)
	for _, node := range cell {
		size[c.zone[node]]++
	}
	spare := 0
	for _, n := range size {
		spare += max(0, n-len(cell)/Copies)
	}
	if spare == len(cell)%Copies {
		return float64(len(cell) - spare)
	}
	return float64(len(cell))
}

// quotas returns how many replicas of a cell's shards each of its nodes gets,
// and how many of them it should lead. Each goes to the node that holds fewest, subject to these, gravest first: the
// node's disk, the balance bound, no three copies in a zone, no two copies in a zone.
// The first third go to the nodes that lead fewest, so that those can catch up.
func (c *cluster) quotas(cell []int32, shards int) (quota, leads []int) {
	lightest := slices.Clone(cell)
	slices.SortStableFunc(lightest, func(a, b int32) int { return cmp.Compare(c.nodes[a].Bytes, c.nodes[b].Bytes) })
	quota, leads = make([]int, len(c.nodes)), make([]int, len(c.nodes))
	inZone := make([]int, c.zones)
	for given := range Copies * shards {
		best, lowest := int32(-1), int64(0)
		for _, node := range lightest {
			if quota[node] == shards {
				continue
			}
			n := &c.nodes[node]
			held, zoned := n.Replicas+quota[node], inZone[c.zone[node]]
			rank := 8*oneIf(quota[node] >= c.room[node]) + 4*oneIf(held >= c.limit) +
				oneIf(zoned >= 2*shards) + oneIf(zoned >= shards)
			// Ties go to nodes that lead more, to leave room on the others.
			major, minor := held, -n.Leaders-leads[node]
			if given < shards {
				major, minor = n.Leaders+leads[node], held
			}
			if cost := int64(rank)<<56 + int64(major)<<28 + int64(minor); best < 0 || cost < lowest {
				best, lowest = node, cost
			}
		}
		quota[best]++
		leads[best] += oneIf(given < shards)
		inZone[c.zone[best]]++
	}
	return quota, leads
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
