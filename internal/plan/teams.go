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
	counts, withinP5, apart := c.shareOut(cells, shards)
	// Where the balance bound leaves no slack, the last places may lie one or two to a cell. Nodes
	// with that few replicas need no cells to keep their partners few.
	if !withinP5 && c.limit*(Copies-1) < maxCell {
		cells, counts = c.joinCells(cells, len(cells)), []int{shards}
	}
	// The same can happen to the last places of a small zone. More partners cost less than doubling up.
	for len(cells) > 1 && !apart && c.capacityApart(slices.Concat(cells...), shards) == shards {
		cells = c.joinCells(cells, 2)
		counts, _, apart = c.shareOut(cells, shards)
	}
	for i, count := range counts {
		quota, leads := c.quotas(cells[i], count)
		own := deal(cells[i], quota, count)
		c.mix(own, random)
		c.elect(cells[i], own, leads)
		teams = append(teams, own...)
	}
	return teams
}

// joinCells makes one cell of every n.
func (c *cluster) joinCells(cells [][]int32, n int) (joined [][]int32) {
	for some := range slices.Chunk(cells, n) {
		cell := slices.Concat(some...)
		slices.SortStableFunc(cell, func(a, b int32) int { return c.zone[a] - c.zone[b] })
		joined = append(joined, cell)
	}
	return joined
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
			c.trade(&teams[i], seat, &teams[random.IntN(len(teams))], seat)
		}
	}
}

// trade swaps two teams' members, unless that repeats a node within a team or
// changes the number of zones that either is in.
func (c *cluster) trade(a *team, seatA int, b *team, seatB int) bool {
	if slices.Contains(a[:], b[seatB]) || slices.Contains(b[:], a[seatA]) {
		return false
	}
	newA, newB := *a, *b
	newA[seatA], newB[seatB] = b[seatB], a[seatA]
	if c.zonesOf(newA) != c.zonesOf(*a) || c.zonesOf(newB) != c.zonesOf(*b) {
		return false
	}
	*a, *b = newA, newB
	return true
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

// elect puts a leader first in each team: as near to the wanted numbers as it
// can, and then as evenly as the teams allow over the cluster's totals.
func (c *cluster) elect(cell []int32, teams []team, wanted []int) {
	e := election{teams: teams, leads: make([]int, len(c.nodes))}
	for _, node := range cell {
		e.leads[node] = -wanted[node]
	}
	for i := range teams {
		promoteIdlest(&teams[i], e.leads)
	}
	e.level(cell)
	for _, node := range cell {
		for e.leads[node] < 0 && c.recruit(node, teams, e.leads) {
		}
	}
	for _, node := range cell {
		e.leads[node] += wanted[node] + c.nodes[node].Leaders
	}
	e.level(cell)
}

// recruit trades a node that is short of leads into a team whose leader has one
// too many, and puts it in charge. A small job needs this when chance has put
// two of its wanted leaders in one team.
func (c *cluster) recruit(node int32, teams []team, surplus []int) bool {
	for i := range teams {
		from := slices.Index(teams[i][:], node)
		for j := 0; from > 0 && j < len(teams); j++ {
			to, leader := &teams[j], teams[j][0]
			for seat := 0; surplus[leader] > 0 && seat < Copies; seat++ {
				if c.trade(&teams[i], from, to, seat) {
					to[0], to[seat] = to[seat], to[0]
					surplus[leader]--
					surplus[node]++
					return true
				}
			}
		}
	}
	return false
}

type election struct {
	teams []team
	leads []int   // by node: the numbers to be made level
	led   [][]int // by node: the teams that it leads
}

// level hands leads over until no chain of teams goes from a node to one with
// two leads fewer. No other choice of leaders is then more even.
func (e *election) level(cell []int32) {
	e.led = make([][]int, len(e.leads))
	for i, t := range e.teams {
		e.led[t[0]] = append(e.led[t[0]], i)
	}
	for again := true; again; {
		again = false
		for _, node := range cell {
			// A search in vain goes through every team.
			hasFewer := func(other int32) bool { return e.leads[other] <= e.leads[node]-2 }
			for slices.ContainsFunc(cell, hasFewer) && e.handOver(node, e.leads[node]-2, make([]bool, len(e.leads))) {
				again = true
			}
		}
	}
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
