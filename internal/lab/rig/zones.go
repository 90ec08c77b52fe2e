package rig

import (
	"fmt"
	"math"
)

// CheckZones checks that no shard has two replicas in one zone, unless some zone has too few live
// nodes to hold one of every shard within P5's maximum. It needs Shape.Zones.
func (s Shape) CheckZones() error {
	size := map[string]int{}
	for _, name := range s.Live {
		size[s.Zones[name]]++
	}
	mean := float64(replicas*len(s.Shards)) / float64(len(s.Live))
	most := int(max(maxSkew*mean, math.Ceil(mean)))
	var room int
	for _, nodes := range size {
		room += min(len(s.Shards), nodes*most)
	}
	if room < replicas*len(s.Shards) {
		return nil
	}
	for _, shard := range s.Shards {
		zones := map[string]bool{}
		for _, name := range shard.Replicas {
			zones[s.Zones[name]] = true
		}
		if len(zones) < min(replicas, len(shard.Replicas)) {
			return fmt.Errorf("P5: shard %d is on %v, with two replicas in one zone", shard.Id, shard.Replicas)
		}
	}
	return nil
}
