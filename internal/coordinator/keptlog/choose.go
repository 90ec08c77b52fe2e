package keptlog

import (
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Fitness says how well a process would serve as a keeper. Lower is better.
type Fitness int

// The degrees of fitness.
const (
	Fit     Fitness = iota
	Ailing          // it works, but its disk is in trouble
	Waiting         // it works, and an operator waits to be told that it may be stopped
	Leaving         // it works, but an operator may stop it at any time
	Absent          // it stays a keeper for want of a better one, and never becomes one
)

// A Candidate is a process that could be a keeper.
type Candidate struct {
	*keeperpb.Keeper
	Fitness Fitness
}

// perZone is the most keepers that the log can lose at once.
const perZone = 2

// Choose returns the best keepers among the candidates. In order of importance they work, survive the loss of a zone,
// are nodes rather than coordinators, are spread evenly over zones, and are keepers already.
// The present keepers stay if they can do without all who are leaving or absent, and the best cannot.
func Choose(current []*keeperpb.Keeper, candidates []Candidate) []*keeperpb.Keeper {
	best := chooseByZone(current, candidates)
	var present []*keeperpb.Keeper
	for _, c := range candidates {
		if Has(current, c.Disk) {
			present = append(present, c.Keeper)
		}
	}
	if Unreliable(best, candidates) != nil && Unreliable(present, candidates) == nil {
		return present
	}
	return best
}

// Unreliable returns nil if those of the keepers that work and are to stay make a quorum.
func Unreliable(keepers []*keeperpb.Keeper, candidates []Candidate) *Shortfall {
	return Excuses(nil).shortfall(keepers, func(k *keeperpb.Keeper) bool {
		return slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Disk == k.Disk && c.Fitness < Waiting })
	})
}

func chooseByZone(current []*keeperpb.Keeper, candidates []Candidate) []*keeperpb.Keeper {
	chosen := chooseByRank(current, candidates)
	if survivesAnyZone(chosen) {
		return chosen
	}
	// Where zones have few nodes, one node of each and all the coordinators may do better.
	var fewer []*keeperpb.Keeper
	for _, c := range candidates {
		sameZone := func(k *keeperpb.Keeper) bool { return !k.Coordinator && k.Zone == c.Zone }
		if c.Fitness == Fit && !Has(fewer, c.Disk) && (c.Coordinator || Has(chosen, c.Disk) && !slices.ContainsFunc(fewer, sameZone)) {
			fewer = append(fewer, c.Keeper)
		}
	}
	if len(fewer) == keeper.Count && survivesAnyZone(fewer) {
		return fewer
	}
	return chosen
}

// NeededZones returns the zones that the current keepers cannot do without, if a better choice could do without any.
// Keepers that are absent candidates count as lost already.
func NeededZones(current []*keeperpb.Keeper, candidates []Candidate) []string {
	var absent []*keeperpb.Keeper
	for _, c := range candidates {
		if c.Fitness == Absent {
			absent = append(absent, c.Keeper)
		}
	}
	if needed := neededZones(current, absent); len(needed) > 0 && len(neededZones(Choose(current, candidates), absent)) == 0 {
		return needed
	}
	return nil
}

func survivesAnyZone(keepers []*keeperpb.Keeper) bool { return len(neededZones(keepers, nil)) == 0 }

// neededZones returns the zones of nodes without which no quorum is left. Coordinators that
// are in none of those are taken to have been given no zone, and one of them may then stand in each.
func neededZones(keepers, absent []*keeperpb.Keeper) (needed []string) {
	zones := map[string]bool{}
	for _, k := range keepers {
		if !k.Coordinator {
			zones[k.Zone] = true
		}
	}
	unplaced := slices.IndexFunc(keepers, func(k *keeperpb.Keeper) bool { return !zones[k.Zone] })
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		left := func(k *keeperpb.Keeper) bool {
			return k.Zone != zone && !Has(absent, k.Disk) && (unplaced < 0 || k != keepers[unplaced])
		}
		if Excuses(nil).shortfall(keepers, left) != nil {
			needed = append(needed, zone)
		}
	}
	return needed
}

func chooseByRank(current []*keeperpb.Keeper, candidates []Candidate) (chosen []*keeperpb.Keeper) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.Fitness == Absent && !Has(current, c.Disk) })
	taken := map[string]int{} // by zone, for the zones that have nodes
	for _, c := range candidates {
		if !c.Coordinator && c.Fitness != Absent {
			taken[c.Zone] = 0
		}
	}
	canLoseAZone := len(taken)*perZone >= keeper.Count
	rank := func(c Candidate) []int {
		inZone, hasNodes := taken[c.Zone]
		crowds := canLoseAZone && (inZone >= perZone || !hasNodes)
		return []int{int(c.Fitness), oneIf(crowds), oneIf(c.Coordinator), inZone, oneIf(!Has(current, c.Disk))}
	}
	for len(chosen) < keeper.Count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b Candidate) int { return slices.Compare(rank(a), rank(b)) })
		candidates = slices.DeleteFunc(candidates, func(c Candidate) bool { return c.Disk == best.Disk })
		chosen = append(chosen, best.Keeper)
		if _, hasNodes := taken[best.Zone]; hasNodes {
			taken[best.Zone]++
		}
	}
	return chosen
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Same reports whether two lists name the same disks, in the same zones and at the same addresses.
func Same(a, b []*keeperpb.Keeper) bool {
	places := func(keepers []*keeperpb.Keeper) map[uint64][2]string {
		byDisk := map[uint64][2]string{}
		for _, k := range keepers {
			byDisk[k.Disk] = [2]string{k.Zone, k.Address}
		}
		return byDisk
	}
	return maps.Equal(places(a), places(b))
}
