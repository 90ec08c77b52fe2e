package limits

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// leastGarbage is how far a heap of that size or more may always grow between two collections.
const leastGarbage = 32 << 20

// A heap may grow by ampleGarbage, or by half if that is more. Doubling a large catalog costs more than collecting it twice as often.
// After CollectSooner, sparingGarbage takes its place.
const (
	ampleGarbage   = 1 << 30
	sparingGarbage = 128 << 20
)

var sparing atomic.Bool

// CollectSooner spends some processor time to keep a heap of a few hundred MB from doubling. It is for a process
// that has better use for the memory, such as the page cache.
func CollectSooner() { sparing.Store(true) }

// paceCollector sets the garbage collector's target now, and again after each collection. before is what it last set.
//
// By default Go lets the heap double, which spreads the cost of scanning it. But values and files are buffers without
// pointers, which cost nothing to scan, so here the heap grows only in proportion to the part that is scanned.
func paceCollector(before int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := growthPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	percent = max(percent, expectedPercent(samples[0].Value.Uint64(), expectedGarbage.Swap(0)))
	if percent != before { // setting it stops every goroutine
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), paceCollector, percent)
}

// growthPercent returns how far the heap may grow before the next collection. It is never above Go's default.
func growthPercent(live, scanned uint64) int {
	const least, most = 10, 100
	ample := uint64(ampleGarbage)
	if sparing.Load() {
		ample = sparingGarbage
	}
	garbage := min(max(2*scanned, leastGarbage), max(ample, live/2))
	return int(min(max(100*garbage/max(live, 1), least), most))
}
