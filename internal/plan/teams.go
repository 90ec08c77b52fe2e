package plan

import (
	"math/rand/v2"
	"slices"
)

// teams returns a team for each shard, such that the cluster's counts of
// replicas and leaders are as even as zones and disks allow.
func (c *cluster) teams(shards int, random *rand.Rand) []team {
	teams := make([]team, 0, shards)
	cells := c.cells()
	for i, count := range c.shareOut(cells, shards) {
		own := deal(cells[i], c.quotas(cells[i], count), count)
		c.mix(own, random)
		c.elect(cells[i], own)
		teams = append(teams, own...)
	}
	return teams
}

// deal hands out each node's quota to the shards in rotation. A node's replicas
// are consecutive, and so are a zone's, because a cell is sorted by zone. So
// neither meets a shard twice unless its quota exceeds the number of shards.
func deal(cell []int32, quota []int, shards int) []team {
	teams := make([]team, shards)
	next := 0
	for _, node := range cell {
		for range quota[node] {
			teams[next%shards][next/shards] = node
			next++
		}
	}
	return teams
}

// mix trades members between teams at random. A fresh deal gives a node only a
// few partners, which would bear its whole load if it failed.
func (c *cluster) mix(teams []team, random *rand.Rand) {
	for i := range teams {
		for seat := range Copies {
			j := random.IntN(len(teams))
			a, b := teams[i], teams[j]
			if slices.Contains(a[:], b[seat]) || slices.Contains(b[:], a[seat]) {
				continue
			}
			a[seat], b[seat] = b[seat], a[seat]
			if c.zonesOf(a) == c.zonesOf(teams[i]) && c.zonesOf(b) == c.zonesOf(teams[j]) {
				teams[i], teams[j] = a, b
			}
		}
	}
}

// promoteIdlest makes the member with the fewest leads the leader, and counts it.
func promoteIdlest(t *team, leads []int) {
	for seat := 1; seat < Copies; seat++ {
		if leads[t[seat]] < leads[t[0]] {
			t[0], t[seat] = t[seat], t[0]
		}
	}
	leads[t[0]]++
}

// elect puts a leader first in each team. It ends when no chain of hand-overs
// leads from a node to one with two leads fewer, which is the most even choice
// that these teams allow.
func (c *cluster) elect(cell []int32, teams []team) {
	e := election{teams: teams, leads: make([]int, len(c.nodes)), led: make([][]int, len(c.nodes))}
	for _, node := range cell {
		e.leads[node] = c.nodes[node].Leaders
	}
	for i := range teams {
		promoteIdlest(&teams[i], e.leads)
		e.led[teams[i][0]] = append(e.led[teams[i][0]], i)
	}
	for again := true; again; {
		again = false
		for _, node := range cell {
			for e.handOver(node, e.leads[node]-2, make([]bool, len(c.nodes))) {
				again = true
			}
		}
	}
}

type election struct {
	teams []team
	leads []int   // by node, with those that it had before
	led   [][]int // by node: the teams that it leads
}

// handOver passes one of from's leads along a chain of teams to a node with at
// most the given number, and reports whether there was such a chain.
func (e *election) handOver(from int32, atMost int, seen []bool) bool {
	seen[from] = true
	for at, i := range e.led[from] {
		t := &e.teams[i]
		for seat := 1; seat < Copies; seat++ {
			to := t[seat]
			if seen[to] || e.leads[to] > atMost && !e.handOver(to, atMost, seen) {
				continue
			}
			t[0], t[seat] = to, from
			e.led[from], e.led[to] = slices.Delete(e.led[from], at, at+1), append(e.led[to], i)
			e.leads[from]--
			e.leads[to]++
			return true
		}
	}
	return false
}
