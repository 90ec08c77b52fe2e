package limits

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// leastGarbage is how far a heap of that size or more may always grow between two collections.
const leastGarbage = 64 << 20

// ampleGarbage is how far a heap may grow, or by half if that is more. Doubling a large catalog costs more than collecting it twice as often.
const ampleGarbage = 1 << 30

// paceCollector sets the garbage collector's target now, and again after each collection. before is what it last set.
//
// By default Go lets the heap double, which spreads the cost of scanning it. But values and files are buffers without
// pointers, which cost nothing to scan, so here the heap grows only in proportion to the part that is scanned.
func paceCollector(before int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := growthPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != before { // setting it stops every goroutine
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), paceCollector, percent)
}

// growthPercent returns how far the heap may grow before the next collection. It is never above Go's default.
func growthPercent(live, scanned uint64) int {
	const least, most = 10, 100
	garbage := min(max(2*scanned, leastGarbage), max(ampleGarbage, live/2))
	return int(min(max(100*garbage/max(live, 1), least), most))
}
