// Package pace decides how fast a node downloads. Nobody tells a node how fast its
// link, its disk or the store is, so each controller works from what it measures:
//
//   - [Window]: how much may be in flight, how large a request should be, and when one has stalled
//   - [Throttle]: how many requests a second a store will bear
//   - [DiskGovernor] and [LinkGovernor]: the rate at which the queue of a disk or a link can be kept short
//   - [WriteWindow]: how many writes a shard's log may have yet to commit
//   - [Delay]: how long another process's messages have queued
//   - [Lists]: how many shards' file entries to ask the coordinator for at once
//
// All are plain state machines with usable zero values. They have no clock, lock or goroutine: the
// caller feeds them events, and a tick every 50 to 200 ms while there is work.
package pace

import (
	"math"
	"time"
)

// The controllers learn by trial, and all on the same scales of time.
const (
	// Memory is about how long a smoothed rate remembers.
	Memory = time.Second
	// shortTrial is how long a change takes to show its effect, and longTrial how long a measurement may take to settle.
	shortTrial = 2 * time.Second
	longTrial  = 3 * time.Second
	// What rests on weak evidence stands for shortHold, and nothing stands untried for longer than longHold.
	shortHold = 10 * time.Second
	longHold  = time.Minute
)

// slack is how much unused time a Meter makes up for. It covers a late timer without causing a burst.
const slack = 25 * time.Millisecond

// Meter spaces out work to hold a rate. It lets work start on credit, so any size fits.
type Meter struct{ due time.Time }

// Due returns when the next work may start.
func (m *Meter) Due() time.Time { return m.due }

// Spend pays for units at rate a second; negative units are a refund. A rate of zero is no limit.
func (m *Meter) Spend(now time.Time, units, rate float64) { m.CatchUp(now, units, rate, slack) }

// CatchUp is Spend for a caller that says itself how much unused time may be made up for.
func (m *Meter) CatchUp(now time.Time, units, rate float64, slack time.Duration) {
	if rate <= 0 {
		m.due = time.Time{}
		return
	}
	if earliest := now.Add(-slack); m.due.Before(earliest) {
		m.due = earliest
	}
	m.due = m.due.Add(time.Duration(units / rate * float64(time.Second)))
}

// Forgive lets the next work start at latest at the given time.
func (m *Meter) Forgive(latest time.Time) {
	if m.due.After(latest) {
		m.due = latest
	}
}

// Rescale has what is owed paid at a new rate.
func (m *Meter) Rescale(now time.Time, from, to float64) {
	if owed := m.due.Sub(now).Seconds() * from; owed > 0 {
		m.due = now
		m.Spend(now, owed, to)
	}
}

// Smooth moves mean towards a sample that covers dt, forgetting the past over about memory.
func Smooth(mean, sample float64, dt, memory time.Duration) float64 {
	return sample + (mean-sample)*math.Exp(-dt.Seconds()/memory.Seconds())
}

// tally measures a rate over a stretch of ticks.
type tally struct {
	units float64
	time  time.Duration
}

func (t *tally) add(units int64, dt time.Duration) {
	t.units += float64(units)
	t.time += dt
}

func (t tally) rate() float64 {
	if t.time == 0 {
		return 0
	}
	return t.units / t.time.Seconds()
}

func clamp[T int | int64 | float64 | time.Duration](v, low, high T) T { return min(max(v, low), high) }
