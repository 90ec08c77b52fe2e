package plan

import (
	"cmp"
	"slices"
)

// maxCell is the most nodes in a cell, which gives each at most 32 partners.
const maxCell = 33

// cells groups the nodes. Each cell has its share of every zone, and nodes that
// already share shards stay together, so later jobs open few new connections.
func (c *cluster) cells() [][]int32 {
	seated := make([]bool, len(c.nodes))
	waiting := make([]int, len(c.nodes)) // by node: partners that are in no cell yet
	for i, n := range c.nodes {
		waiting[i] = len(n.Partners)
	}
	var cells [][]int32
	for _, seats := range c.seats() {
		var cell []int32
		inside := make([]int, len(c.nodes)) // by node: partners in this cell
		for {
			best := -1
			for i := range c.nodes {
				if !seated[i] && seats[c.zone[i]] > 0 &&
					(best < 0 || cmp.Or(inside[i]-inside[best], waiting[i]-waiting[best]) > 0) {
					best = i
				}
			}
			if best < 0 {
				break
			}
			cell, seated[best] = append(cell, int32(best)), true
			seats[c.zone[best]]--
			for _, partner := range c.nodes[best].Partners {
				inside[partner]++
				waiting[partner]--
			}
		}
		slices.SortFunc(cell, func(a, b int32) int { return cmp.Or(c.zone[a]-c.zone[b], int(a-b)) })
		cells = append(cells, cell)
	}
	return cells
}

// seats returns how many nodes of each zone each cell has. Nodes are dealt in
// threes, of different zones as far as possible, so that every cell but the
// last can be filled to any level exactly.
func (c *cluster) seats() [][]int {
	size := make([]int, c.zones)
	for _, z := range c.zone {
		size[z]++
	}
	line := slices.Clone(c.zone)
	slices.SortFunc(line, func(a, b int) int { return cmp.Or(size[a]-size[b], a-b) })

	seats := make([][]int, ceilDiv(len(line), maxCell))
	for i := range seats {
		seats[i] = make([]int, c.zones)
	}
	// The one or two nodes that make no three come from the largest zones.
	for len(line)%Copies != 0 {
		largest := line[len(line)-1]
		seats[len(seats)-1][largest]++
		size[largest]--
		line = line[:len(line)-1]
		slices.SortFunc(line, func(a, b int) int { return cmp.Or(size[a]-size[b], a-b) })
	}
	threes := len(line) / Copies
	for i, z := range line {
		seats[i%threes%len(seats)][z]++
	}
	return seats
}
