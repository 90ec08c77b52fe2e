package limits

import "sync/atomic"

// expectedGarbage is what ExpectGarbage has allowed since the last collection, or 0.
var expectedGarbage atomic.Int64

// ExpectGarbage is for code that handles clients' keys and values, which leaves much garbage and keeps little. A small heap
// would be collected hundreds of times a second, so it may grow further for as long as the calls go on. A call costs next to nothing.
func ExpectGarbage() {
	const most, memoryPerByte = 64 << 20, 64
	if expectedGarbage.Load() == 0 {
		expectedGarbage.Store(min(most, Memory()/memoryPerByte))
	}
}

// expectedPercent returns the growth that gives a heap room for about so much garbage. It is rounded down, so that it seldom changes.
func expectedPercent(live uint64, garbage int64) int {
	const leastHeap = 4 << 20 // Go applies the percentage to no less
	return 100 * int(uint64(garbage)/max(live, leastHeap))
}
