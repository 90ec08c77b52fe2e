package plan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The measures of a shard that every one of its nodes bears.
const (
	ofBytes  = iota
	ofFiles  // each is a request to the store
	ofTables // the shards of many small tables are loaded early
	ofFirst  // bytes of the tables that the operator wants first
	measures
)

// load is an amount of each measure, in units of the job's mean per node.
type load [measures]float64

// weight says how much each measure matters. Bytes matter most, because a restore
// ends when the most loaded link does.
var weight = load{ofBytes: 16, ofFiles: 1, ofTables: 0.1, ofFirst: 1}

const (
	// A match tries this many swaps per shard, up to maxTries. Large jobs need
	// fewer, because chance alone evens out thousands of shards per node.
	triesPerShard = 600
	maxTries      = 3_000_000
	// What a match knows of about this many shards fits in the CPU's cache. A larger job pairs
	// runs of neighbouring shards, which lie together in memory and are in the same groups.
	cachedShards = 4096
	// A match ends early once this many tries per shard in a row were in vain.
	vainPerShard = 10
	// totalsSlack is how far a node's bytes from all jobs may exceed the mean
	// before this job gives up its own evenness, and so speed, to correct them.
	totalsSlack = 0.02
	// groupWeight is for the bytes of each group of shards.
	groupWeight = 1
	// overfullCost outweighs any gain in evenness.
	overfullCost = 1e9
)

// Each node should hold an equal part of every group of shards. One kind of group is a large table, since a
// running job may be asked for any table first. The others are stretches of the load order, with so many replicas for
// each node, so that equal nodes go through that order side by side and finish one table after another.
var stretches = [...]int{2, 8}

const groupings = 1 + len(stretches)

// matcher lowers the weighted sum of squares of the nodes' excess loads.
type matcher struct {
	loads    []load // by shard
	teams    []team // by shard
	excess   []load // by node: what it has less what it should have
	ledBytes []float64
	spare    []float64 // by node: the excess of bytes at which its disk is full
	// groups holds, by shard, kind of group and node, the bytes of the shard's group. The shards of one
	// group share a slice. It is nil if the shard is in no group of that kind.
	groups [][groupings][]float64
}

// match reorders teams so that teams[i] suits shards[i], by swapping the teams
// of random pairs of shards whenever that helps.
func match(shards []Shard, teams []team, nodes []Node, random *rand.Rand) {
	random.Shuffle(len(teams), func(i, j int) { teams[i], teams[j] = teams[j], teams[i] })
	m := newMatcher(shards, teams, nodes)
	tries := min(triesPerShard*len(shards), max(maxTries, len(shards)))
	run := 1 + len(shards)/cachedShards
	for try, lastSwap, other := 0, 0, 0; try < tries && try-lastSwap < vainPerShard*len(shards); try++ {
		if other++; try%run == 0 {
			other = random.IntN(len(shards))
		}
		if m.trySwap(try%len(shards), other%len(shards)) {
			lastSwap = try
		}
	}
}

func newMatcher(shards []Shard, teams []team, nodes []Node) *matcher {
	m := &matcher{
		loads: make([]load, len(shards)), teams: teams,
		excess: make([]load, len(nodes)), ledBytes: make([]float64, len(nodes)), spare: make([]float64, len(nodes)),
	}
	var mean load
	for i, s := range shards {
		m.loads[i] = load{
			ofBytes:  float64(s.Stored),
			ofFiles:  float64(s.Files),
			ofTables: float64(s.Tables * oneIf(!s.Piece)),
			ofFirst:  float64(s.Stored) * float64(oneIf(s.Rank > 0)),
		}
		for k, v := range m.loads[i] {
			mean[k] += v * Copies / float64(len(nodes))
		}
	}
	for k := range mean {
		if mean[k] == 0 {
			mean[k] = 1
		}
	}

	var held float64 // the mean of the bytes from earlier jobs
	for _, n := range nodes {
		held += float64(n.Bytes) / float64(len(nodes))
	}
	ceiling := (1 + totalsSlack) * (held + mean[ofBytes])
	for i, share := range shares(teams, len(nodes)) {
		m.excess[i] = load{ofFiles: -share}
		m.excess[i][ofBytes] = -min(share, (ceiling-float64(nodes[i].Bytes))/mean[ofBytes])
		m.spare[i] = m.excess[i][ofBytes] + float64(nodes[i].Free)/mean[ofBytes]
	}

	for i := range m.loads {
		l := &m.loads[i]
		for k := range l {
			l[k] /= mean[k]
		}
		for _, node := range teams[i] {
			m.excess[node].add(l, 1)
		}
		m.ledBytes[teams[i][0]] += l[ofBytes]
	}
	m.group(shards, len(nodes))
	return m
}

// group forms the groups of shards: the pieces of each table that is large enough to reach half the nodes,
// and stretches of the load order.
func (m *matcher) group(shards []Shard, nodes int) {
	m.groups = make([][groupings][]float64, len(shards))
	form := func(grouping, start, end int) {
		held := make([]float64, nodes)
		for i := start; i < end; i++ {
			m.groups[i][grouping] = held
		}
	}
	for start, end := 0, 0; start < len(shards); start = end {
		for end++; end < len(shards) && shards[end].Piece && shards[end].FirstTable == shards[start].FirstTable; {
			end++
		}
		if pieces := end - start; pieces > 1 && 2*Copies*pieces >= nodes {
			form(0, start, end)
		}
	}
	for i, replicas := range stretches {
		length := ceilDiv(replicas*nodes, Copies)
		for start := 0; start < len(shards); start += length {
			form(i+1, start, min(start+length, len(shards)))
		}
	}
	for i := range shards {
		m.hold(i, &m.teams[i], 1)
	}
}

// hold adds sign times shard i to what a team has of its groups.
func (m *matcher) hold(i int, t *team, sign float64) {
	for _, held := range m.groups[i] {
		for seat := 0; held != nil && seat < Copies; seat++ {
			held[t[seat]] += sign * m.loads[i][ofBytes]
		}
	}
}

// groupCost is the change in cost when so many bytes of a group go from one team to another.
func groupCost(held []float64, bytes float64, from, to *team) (cost float64) {
	if held == nil {
		return 0
	}
	for seat := range Copies {
		cost += 2 * bytes * (held[to[seat]] - held[from[seat]])
		if !slices.Contains(from[:], to[seat]) {
			cost += 2 * bytes * bytes
		}
	}
	return groupWeight * cost
}

// shares returns the part of the job that each node should get, in units of the
// mean. A replica more or less is rounding, to be made up for in sizes. A larger
// difference has a reason, such as a zone or a disk, and bytes follow it.
func shares(teams []team, nodes int) []float64 {
	share := make([]float64, nodes)
	for _, t := range teams {
		for _, node := range t {
			share[node]++
		}
	}
	mean := float64(Copies*len(teams)) / float64(nodes)
	for i, replicas := range share {
		share[i] = 1
		if math.Abs(replicas-mean) >= 2 {
			share[i] = replicas / mean
		}
	}
	return share
}

func (l *load) add(other *load, times float64) {
	for k := range l {
		l[k] += times * other[k]
	}
}

// trySwap swaps the teams of two shards if that lowers the cost.
func (m *matcher) trySwap(i, j int) bool {
	a, b := m.teams[i], m.teams[j]
	gain := m.loads[j] // what a's nodes gain, and b's lose
	gain.add(&m.loads[i], -1)

	cost := m.cost(&a, &b, &gain, 1) + m.cost(&b, &a, &gain, -1)
	if d := gain[ofBytes]; a[0] != b[0] {
		cost += weight[ofBytes] * 2 * d * (m.ledBytes[a[0]] - m.ledBytes[b[0]] + d)
	}
	for k, x := range m.groups[i] {
		if y := m.groups[j][k]; x != nil && y != nil && &x[0] == &y[0] {
			cost += groupCost(x, gain[ofBytes], &b, &a)
		} else {
			cost += groupCost(x, m.loads[i][ofBytes], &a, &b) + groupCost(y, m.loads[j][ofBytes], &b, &a)
		}
	}
	if cost >= 0 {
		return false
	}
	m.hold(i, &a, -1)
	m.hold(i, &b, 1)
	m.hold(j, &b, -1)
	m.hold(j, &a, 1)
	for seat := range Copies {
		m.excess[a[seat]].add(&gain, 1)
		m.excess[b[seat]].add(&gain, -1)
	}
	m.ledBytes[a[0]] += gain[ofBytes]
	m.ledBytes[b[0]] -= gain[ofBytes]
	m.teams[i], m.teams[j] = b, a
	return true
}

// cost is the change in cost when the nodes of t that are not in other gain
// sign times gain.
func (m *matcher) cost(t, other *team, gain *load, sign float64) float64 {
	cost := 0.0
	for _, node := range t {
		if slices.Contains(other[:], node) {
			continue
		}
		excess := &m.excess[node]
		for k, g := range gain {
			cost += weight[k] * g * (2*sign*excess[k] + g)
		}
		over := excess[ofBytes] - m.spare[node]
		if after := over + sign*gain[ofBytes]; over > 0 || after > 0 {
			cost += overfullCost * (max(after, 0) - max(over, 0))
		}
	}
	return cost
}
