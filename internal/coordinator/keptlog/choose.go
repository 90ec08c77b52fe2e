package keptlog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Fitness says how well a process would serve as a keeper. Lower is better.
type Fitness int

// The degrees of fitness.
const (
	Fit     Fitness = iota
	Leaving         // it works, but may soon be stopped or run out of space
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
func Choose(current []*keeperpb.Keeper, candidates []Candidate) (chosen []*keeperpb.Keeper) {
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

// Same reports whether two lists name the same disks.
func Same(a, b []*keeperpb.Keeper) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(k *keeperpb.Keeper) bool { return !Has(b, k.Disk) })
}
