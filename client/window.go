package client

import (
	"sync/atomic"
	"time"
)

const (
	// leastWindow crosses a link of 140 kbit/s within the default timeout.
	leastWindow = 256 << 10
	maxWindow   = 16 << 20
	// A window is what one in windowShare of the timeout carries, and grows windowGrowth times at most with each request.
	windowShare  = 10
	windowGrowth = 4
)

// A window is how many bytes a bulk call's requests may carry together, in one direction. They share the link, so on a slow
// one large requests would all run out of time at once. It begins small and follows their speed. It is only a guide, so updates may race.
type window struct{ bytes atomic.Int64 }

// size returns the bytes for each of so many requests.
func (w *window) size(requests int) int { return int(max(w.bytes.Load(), leastWindow)) / requests }

// note takes in the time that one of so many requests took, whether or not it succeeded.
func (w *window) note(requests, bytes int, took, timeout time.Duration) {
	factor := min(float64(timeout/windowShare)/float64(max(took, 1)), windowGrowth)
	next := min(int64(factor*float64(requests*bytes)), maxWindow)
	// A quick request that was small says nothing against a larger window, nor a slow one that was large for it.
	if quick := factor >= 1; quick == (next > w.bytes.Load()) {
		w.bytes.Store(next)
	}
}
