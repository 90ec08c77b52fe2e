package bench

import (
	"math"
	"slices"
	"time"
)

const (
	maxSkew = 1.25 // no node may end with more than this times the mean

	// A node whose link carries less than this share of the mean counts as slow, and may end with few replicas.
	slowShare = 0.6
)

// Floor returns the least time in which any system could do the scenario's work on so many stored bytes,
// under its caps. It is zero if there are no caps.
func (s Scenario) Floor(bytes int64) time.Duration {
	healthy := s.healthyFloor(bytes)
	if s.NodeRate == 0 || s.Work == Repair {
		return seconds(healthy)
	}
	total := s.copies() * float64(bytes)
	most := math.Inf(1) // that one node may take
	if s.Work == Restore {
		most = maxSkew * total / float64(s.Nodes-s.count(DestroyNode))
	}
	enough := func(until float64) bool {
		var taken float64
		for rank := range s.Nodes {
			taken += min(most, s.carried(rank, until, healthy))
		}
		return taken >= total
	}
	// Bisect. No scenario's links are a hundred times slower than their caps.
	early, late := healthy, 100*healthy
	for range 60 {
		if middle := (early + late) / 2; enough(middle) {
			late = middle
		} else {
			early = middle
		}
	}
	return seconds(late)
}

// healthyFloor is Floor with every link at its full rate and no events, in seconds.
func (s Scenario) healthyFloor(bytes int64) float64 {
	need := func(amount float64, rate int64) float64 {
		if rate == 0 {
			return 0
		}
		return amount / float64(rate)
	}
	working := int64(s.Nodes)
	if s.Work == Repair { // the lost node's zone takes its replicas
		working = working/int64(max(1, s.Zones)) - 1
	}
	moved := s.copies() * float64(bytes)
	needs := []float64{need(moved, working*s.NodeRate), need(moved, working*s.DiskRate), need(moved, working*s.Volume.Rate), s.quotaFloor(moved)}
	if s.Work == Restore || s.Work == Backup || s.Work == VerifyOnly {
		needs = append(needs, need(float64(bytes), s.Store.Bandwidth), need(float64(s.Data.Files), s.Store.Requests))
	}
	return slices.Max(needs)
}

// copies is how many times the work must move the stored bytes.
func (s Scenario) copies() float64 {
	switch s.Work {
	case Backup, VerifyOnly:
		return 1
	case Repair:
		return replicas / float64(s.Nodes)
	default:
		return replicas
	}
}

func (s Scenario) count(kind EventKind) (n int) {
	for _, event := range s.Events {
		if event.Kind == kind {
			n++
		}
	}
	return n
}

// carried returns the useful bytes that one node's link can take in the first until seconds. Nodes are
// ranked in the order in which faults choose them, and healthy is the floor by which events are timed.
func (s Scenario) carried(rank int, until, healthy float64) (bytes float64) {
	slowFrom, pauseFrom := math.Inf(1), math.Inf(1)
	hit := 0
	for _, event := range s.Events {
		switch mine := hit == rank; {
		case event.Kind == DestroyNode && mine:
			return 0 // what it receives is lost with it
		case event.Kind == SlowNode && mine:
			slowFrom = event.At * healthy
		case event.Kind == ThrottleStore:
			pauseFrom = event.At * healthy
		}
		if event.Kind.hitsANode() {
			hit++
		}
	}
	pauseUntil := pauseFrom + throttleTime.Seconds()
	changes := []float64{until, slowFrom, pauseFrom, pauseUntil}
	for at := 0.0; at < until; at += speedPeriod.Seconds() {
		changes = append(changes, at)
		if s.Speeds == nil {
			break
		}
	}
	slices.Sort(changes)
	for i, from := range changes[:slices.Index(changes, until)] {
		rate := float64(s.linkRate(rank, int(from/speedPeriod.Seconds())))
		if from >= slowFrom {
			rate /= slowdown
		}
		if from < pauseFrom || from >= pauseUntil {
			bytes += rate * (changes[i+1] - from)
		}
	}
	return bytes
}

// slowLinks returns the ranks of the nodes that the scenario's Speeds make slow.
func (s Scenario) slowLinks(bytes int64) (ranks []int) {
	floor, healthy := s.Floor(bytes).Seconds(), s.healthyFloor(bytes)
	for rank := 0; s.Speeds != nil && rank < s.Nodes; rank++ {
		if s.carried(rank, floor, healthy) < slowShare*s.copies()*float64(bytes)/float64(s.Nodes) {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
