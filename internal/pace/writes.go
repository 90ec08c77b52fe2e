package pace

import (
	"cmp"
	"time"
)

const (
	// A log holds leastWrites bytes, and what it commits in a horizon. That is twice the time of a commit that does not queue, within these bounds.
	leastWrites                      = 128 << 10
	minWriteHorizon, maxWriteHorizon = 100 * time.Millisecond, 2 * time.Second
	// writeOverhead stands for what a write costs beside its bytes.
	writeOverhead = 128
)

// WriteWindow bounds the writes that a log has yet to commit, so that it is kept busy and its queue is short.
// While writes commit sooner than the horizon, it grows with each; once they queue for that long, it stops.
type WriteWindow struct {
	pending int64   // bytes
	recent  float64 // bytes that were committed, each fading over a horizon
	at      time.Time
	latency time.Duration // of a write that does not queue
}

// A Write is one between Enter and Leave.
type Write struct {
	bytes int64
	began time.Time
	alone bool // too little was ahead of it to make a queue
}

func (w *WriteWindow) horizon() time.Duration {
	return clamp(2*w.latency, minWriteHorizon, maxWriteHorizon)
}

func (w *WriteWindow) recentAt(now time.Time) float64 {
	return Smooth(w.recent, 0, now.Sub(w.at), w.horizon())
}

// Open reports whether a write of any size may enter.
func (w *WriteWindow) Open(now time.Time) bool {
	return w.pending < leastWrites || float64(w.pending) < leastWrites+w.recentAt(now)
}

// Rate returns the bytes a second that have lately been committed.
func (w *WriteWindow) Rate(now time.Time) float64 { return w.recentAt(now) / w.horizon().Seconds() }

// Enter begins a write.
func (w *WriteWindow) Enter(now time.Time, bytes int64) Write {
	write := Write{bytes: bytes + writeOverhead, began: now, alone: w.pending < leastWrites/2}
	w.pending += write.bytes
	return write
}

// Leave ends a write.
func (w *WriteWindow) Leave(now time.Time, write Write, committed bool) {
	if w.pending -= write.bytes; !committed {
		return
	}
	w.recent, w.at = w.recentAt(now)+float64(write.bytes), now
	if took := now.Sub(write.began); write.alone || took < w.latency {
		w.latency = (cmp.Or(w.latency, took) + took) / 2
	}
}
