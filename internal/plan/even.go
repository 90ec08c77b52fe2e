package plan

import (
	"fmt"
	"math"

	"github.com/longshore-db/longshore/internal/base/units"
)

// CheckEven fails with ErrNoRoom if so many disks are small that some node must hold more than 1.25 times the mean
// count of replicas. It gives each disk the benefit of the doubt, since the shards that would go there are not known.
// It counts on the balancer to split or merge a few shards, if only rounding is in the way.
func CheckEven(shards []Shard, nodes []Node) error {
	if len(shards) == 0 || len(nodes) == 0 {
		return nil
	}
	var stored, heldBytes int64
	var held, divisible int
	for _, s := range shards {
		stored += s.Stored
		divisible += oneIf(Divisible(s.Stored, s.Logical))
	}
	for _, n := range nodes {
		held, heldBytes = held+n.Replicas, heldBytes+n.Bytes
	}
	size := stored / int64(len(shards))
	if held > 0 {
		size = min(size, heldBytes/int64(held))
	}
	replicas := held + Copies*len(shards)
	limit := most(replicas, len(nodes))
	var capacities []Capacity
	var places int
	var small []string
	for _, n := range nodes {
		fit := n.Replicas + Fitting(n.Free, size)
		capacities = append(capacities, Capacity{Replicas: fit, Leads: true})
		if places += min(fit, limit); fit < limit {
			small = append(small, n.Name)
		}
	}
	if _, ok := ShardsToAdd(capacities, replicas, replicas/Copies, divisible); ok || places >= replicas {
		return nil
	}
	return fmt.Errorf("%w to stay balanced: no node may hold more than %d of the %d replicas, 1.25 times the mean, and %s have so little room that only %d fit; "+
		"add disk space or large nodes, drain the small ones, or accept an uneven cluster with --emergency", ErrNoRoom, limit, replicas, units.Some(small), places)
}

// most returns how many of so many replicas or leaders the balance bound allows one node.
func most(count, nodes int) int { return max(ceilDiv(count, nodes), 5*count/(4*nodes)) }

// Fitting returns how many replicas of a size fit in so many free bytes, which may be Unlimited.
func Fitting(free, size int64) int { return int(min(max(free, 0)/max(size, 1), math.MaxInt32)) }

// Divisible reports whether a shard is large enough to have halves that are not small.
func Divisible(stored, logical int64) bool { return !Small(stored/2, logical/2) }

// Capacity is how many replicas a node's disk can hold in all, and whether it can lead them.
type Capacity struct {
	Replicas int
	Leads    bool
}

// ShardsToAdd returns by how much to change the count of shards so that the nodes can hold and lead all within the balance bound.
// That maximum is rounded down, so one count may miss it where the next does not. It prefers the fewest splits, of which
// there can be up to divisible. Otherwise it returns a negative number of merges, of at most half of the shards.
func ShardsToAdd(nodes []Capacity, replicas, shards, divisible int) (more int, ok bool) {
	if len(nodes) == 0 {
		return 0, false
	}
	// places returns how many replicas and leaders the nodes can take under two maximums, all in parts of a whole.
	places := func(mostHeld, mostLed, parts int) (held, led int) {
		for _, n := range nodes {
			if held += min(n.Replicas*parts, mostHeld); n.Leads {
				led += min(n.Replicas*parts, mostLed)
			}
		}
		return held, led
	}
	fits := func(more int) bool {
		replicas, shards := replicas+Copies*more, shards+more
		held, led := places(most(replicas, len(nodes)), most(shards, len(nodes)), 1)
		return held >= replicas && led >= shards
	}
	period := 4 * len(nodes) // of the rounding
	if held, led := places(5*replicas, 5*shards, period); held < period*replicas || led < period*shards {
		return 0, fits(0) // even the exact maximum is too low
	}
	for more := range min(divisible, period) + 1 {
		if fits(more) {
			return more, true
		}
	}
	for fewer := range min(shards/2, period) + 1 {
		if fits(-fewer) {
			return -fewer, true
		}
	}
	return 0, false
}
