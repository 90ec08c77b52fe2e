package ui

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/plan"
)

// maxPoints bounds a job's chart, however long the job runs.
const maxPoints = 600

// point is a job's mean rate since the point before.
type point struct {
	Seconds float64 `json:"seconds"` // into the job
	Rate    float64 `json:"rate"`
	samples float64
}

// series is a job's points. When they get too many, pairs merge and later points cover twice as much.
type series struct {
	points []point
	stride float64 // samples to a point
}

func (s *series) add(next point) {
	if last := len(s.points) - 1; last >= 0 && s.points[last].samples < s.stride {
		s.points[last] = merge(s.points[last], next)
		return
	}
	if len(s.points) == maxPoints {
		for i := range maxPoints / 2 {
			s.points[i] = merge(s.points[2*i], s.points[2*i+1])
		}
		s.points, s.stride = s.points[:maxPoints/2], 2*s.stride
	}
	s.points = append(s.points, next)
}

func merge(a, b point) point {
	samples := a.samples + b.samples
	return point{b.Seconds, (a.Rate*a.samples + b.Rate*b.samples) / samples, samples}
}

// history is the throughput of the jobs that this process has seen running.
type history struct {
	mu   sync.Mutex
	jobs map[string]*series
}

func (h *history) record(jobs []*api.Job) {
	h.mu.Lock()
	defer h.mu.Unlock()
	kept := map[string]*series{}
	for _, job := range jobs {
		s := cmp.Or(h.jobs[job.Id], &series{stride: 1})
		if !job.Ended() {
			s.add(point{job.Seconds, job.Rate, 1})
		}
		kept[job.Id] = s
	}
	h.jobs = kept
}

func (h *history) of(job string) []point {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(cmp.Or(h.jobs[job], &series{}).points)
}

// shardSummary has the same size for any number of shards.
type shardSummary struct {
	Count  int            `json:"count"`
	Small  int            `json:"small"`
	States map[string]int `json:"states"`
	// Sizes[i] counts the shards of at least 2^(i-1) stored bytes and under 2^i.
	Sizes [64]int `json:"sizes"`
}

func summarizeShards(shards []*api.Shard) *shardSummary {
	s := &shardSummary{Count: len(shards), States: map[string]int{}}
	for _, shard := range shards {
		s.States[shard.State]++
		s.Sizes[bits.Len64(uint64(max(0, shard.StoredBytes)))]++
		if plan.Small(shard.StoredBytes, shard.LogicalBytes) {
			s.Small++
		}
	}
	return s
}
