package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// earlyShare is the part of a backup that gets two copies in the first pass even if one is asked for.
const earlyShare = 0.02

// leastLateBytes is the smallest shard that has late replicas. Loading a smaller one takes a single short request, which
// costs less than what being late adds: a catalog write, three reports, and starting the replica a second time.
const leastLateBytes = 8 << 10

// lateTries bounds the work of evening out the first pass. The more shards there are, the fewer tries each needs.
const lateTries = 2_000_000

// ChooseLate returns for each shard the positions, among its replicas, of those that its tables do not wait for.
// The leader is never one. Of two that are waited for, the second is in another zone if it can be, and evens
// out the bytes that nodes load in the first pass. The caller must not change the result.
func ChooseLate(shards []Shard, nodes []Node, placement Placement, readyCopies int) [][]uint32 {
	followers := []uint32{1, 2}
	late := slices.Repeat([][]uint32{followers[readyCopies-1:]}, len(shards))
	for i, s := range shards {
		if s.Stored < leastLateBytes {
			late[i] = nil
		}
	}
	if readyCopies == 1 {
		secondCopiesFirst(shards, late)
	}
	if readyCopies != 2 {
		return late
	}
	bytes := make([]int64, len(nodes))
	var free []int // the shards that have a choice
	for i, s := range shards {
		team := placement.Replicas[i]
		if late[i] == nil {
			for _, node := range team {
				bytes[node] += s.Stored
			}
			continue
		}
		apart := func(position int) bool { return nodes[team[position]].Zone != nodes[team[0]].Zone }
		if apart(1) == apart(2) {
			free = append(free, i)
		} else if apart(2) {
			late[i] = followers[:1]
		}
		bytes[team[0]] += s.Stored
		bytes[team[Copies-late[i][0]]] += s.Stored
	}
	// Simulated annealing: at first a swap may make things a little worse, which gets past shards that are large for their nodes.
	rounds, random := min(200, 4+lateTries/(len(free)+1)), rand.New(rand.NewPCG(1, 1))
	for round := range rounds {
		heat := max(0, 0.45-0.5*float64(round+1)/float64(rounds))
		for _, i := range free {
			team, size, waiting := placement.Replicas[i], shards[i].Stored, late[i][0]
			from, to := team[Copies-waiting], team[waiting]
			if bytes[to]+size < bytes[from]+int64(float64(size)*heat*random.ExpFloat64()) {
				bytes[from], bytes[to], late[i] = bytes[from]-size, bytes[to]+size, followers[2-waiting:Copies-waiting]
			}
		}
	}
	return late
}

// secondCopiesFirst gives a second copy in the first pass to the shards that are wanted first, and then to those with
// the most tables, for as long as they fit in earlyShare.
func secondCopiesFirst(shards []Shard, late [][]uint32) {
	var room float64
	var chosen []int
	for i, s := range shards {
		if room += earlyShare * float64(s.Stored); late[i] != nil && (s.Rank > 0 || s.Tables > 1) {
			chosen = append(chosen, i)
		}
	}
	slices.SortStableFunc(chosen, func(a, b int) int {
		return cmp.Or(cmp.Compare(shards[b].Rank, shards[a].Rank), cmp.Compare(shards[b].Tables, shards[a].Tables))
	})
	for turn, i := range chosen {
		if room -= float64(shards[i].Stored); room >= 0 {
			late[i] = late[i][turn%2:][:1]
		}
	}
}

// ReloadSeconds returns about how long shards that have one copy wait for another, if a node or one of three equal zones
// goes away just as the first pass ends. rate is the bytes a second that all the nodes load together.
func ReloadSeconds(bytes, shardSize int64, nodes int, rate float64) (node, zone float64) {
	const (
		failover = 5  // seconds to notice the loss, and to elect a leader
		partners = 32 // about how many nodes share shards with one
	)
	each, others := rate/float64(nodes), float64(nodes)*(Copies-1)/Copies
	load := func(bytes float64) float64 { return failover + max(bytes, float64(shardSize))/each }
	return load(float64(bytes) / float64(nodes) / min(others, partners)), load(float64(bytes) / Copies / others)
}
