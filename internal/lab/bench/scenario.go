// Package bench runs the benchmarks: each times one restore on a rig of real processes, compares the
// time with what the caps allow, and then reads every key back.
package bench

import (
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

const (
	replicas = 3
	slowdown = 10 // a slow node's link runs at a tenth
)

// Scenario is one benchmark.
type Scenario struct {
	// Name is a row of the benchmark table, and after a slash one of the row's runs, if it has several.
	Name  string
	About string
	Goals []Goal

	Nodes    int
	NodeRate int64 // each node's link, in bytes a second each way; zero is no cap
	DiskRate int64 // each node's writes, likewise
	Data     gen.Config
	Store    emulator.Config
	Events   []Event // in order of time

	Cores      int  // that each node is pinned to; zero is no pinning
	InRAM      bool // keep all data in /dev/shm
	StoreInRAM bool // keep only the store's data there
	TinyShards bool // make a shard of every file, giving up P4
	Clients    int  // operations a second on other, live tables during the restore
	PlanOnly   bool // only plan the restore, with no data and no cluster
	Backup     bool // restore the data untimed, and time a backup of it
	WatchDisk  bool // sample the size of the nodes' folders

	steer steering         // what an operator does to the job
	after func(*run) error // measures more, as soon as the restore has succeeded
	rival func(*run) error // times another program on the same files, after the checks
}

// Event is a fault in the course of a restore. Each one hits a process that no earlier one did.
type Event struct {
	Kind EventKind
	At   float64 // a share of the fault-free floor
}

// EventKind says what an Event does.
type EventKind int

const (
	// SlowNode cuts a node's link to a tenth.
	SlowNode EventKind = iota
	// DestroyNode makes a node vanish, without so much as a reset connection.
	DestroyNode
	// KillLeader kills the leading coordinator.
	KillLeader
	// SmallJob restores one small table in a second job.
	SmallJob
)

// Goal bounds one of a result's figures.
type Goal struct {
	Figure  string  `json:"figure"`
	Limit   float64 `json:"limit"`
	AtLeast bool    `json:"at_least,omitempty"` // otherwise the limit is a maximum
}

// Scaled shrinks a scenario by a factor. Nodes, data and the store's caps shrink together, so a node's
// work and the floor stay about the same until there are too few nodes to go on.
func (s Scenario) Scaled(factor float64) Scenario {
	scale := func(n, least int64) int64 { return min(n, max(least, int64(math.Round(float64(n)*factor)))) }
	s.Nodes = int(scale(int64(s.Nodes), int64(replicas+2*len(s.Events))))
	s.Clients = int(scale(int64(s.Clients), 1))
	s.Data.Tables = int(scale(int64(s.Data.Tables), 1))
	files := scale(s.Data.Files, 1)
	s.Data.Bytes, s.Data.Files = int64(float64(s.Data.Bytes)*float64(files)/float64(s.Data.Files)), files
	s.Store.Bandwidth, s.Store.Requests = scale(s.Store.Bandwidth, 1), scale(s.Store.Requests, 1)
	return s
}

// copies is how many times the stored bytes must cross the nodes' links.
func (s Scenario) copies() float64 {
	if s.Backup {
		return 1
	}
	return replicas
}

// Floor returns the least time in which any system could restore or back up so many stored bytes under the
// scenario's caps. It is zero if there are no caps.
func (s Scenario) Floor(bytes int64) time.Duration {
	healthy := s.healthyFloor(bytes)
	if s.NodeRate == 0 {
		return seconds(healthy)
	}
	// The links carry at a rate that falls at each event. Find when they have carried enough.
	link := float64(s.NodeRate)
	left, rate, at := s.copies()*float64(bytes), float64(s.Nodes)*link, 0.0
	for _, event := range s.Events {
		when := event.At * healthy
		if at+left/rate <= when {
			break
		}
		left, at = left-rate*(when-at), when
		switch event.Kind {
		case SlowNode:
			rate -= link - link/slowdown
		case DestroyNode:
			rate -= link
			left += link * when // what it had received is lost
		case KillLeader, SmallJob:
		}
	}
	return seconds(max(healthy, at+left/rate))
}

// healthyFloor is Floor without the events, in seconds.
func (s Scenario) healthyFloor(bytes int64) float64 {
	need := func(amount, rate int64) float64 {
		if rate == 0 {
			return 0
		}
		return float64(amount) / float64(rate)
	}
	return slices.Max([]float64{
		s.copies() * need(bytes, int64(s.Nodes)*s.NodeRate),
		replicas * need(bytes, int64(s.Nodes)*s.DiskRate),
		need(bytes, s.Store.Bandwidth),
		need(s.Data.Files, s.Store.Requests),
	})
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
