package health

import (
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
)

const (
	// firstTimeout is how long the tables that are wanted first may stand still before others pass them.
	firstTimeout = 3 * time.Second
	// Others also pass once the job loads at less than firstShare of what it did, as behind a slow node.
	firstShare = 0.25
)

// first follows the reading of a job's tables that are wanted first.
type first struct {
	left   int64     // bytes that their planned leaders still need
	heard  time.Time // when any of those last changed
	best   float64   // the job's highest bytes a second meanwhile
	passed bool      // until none is left
}

func (f *Flow) followFirst() {
	if f.first.left == 0 {
		f.first = first{}
	} else if rate, known := f.Rate(schedule.Recent / 2); known {
		f.first.best = max(f.first.best, rate)
		f.first.passed = f.first.passed || rate < firstShare*f.first.best
	}
}

// FirstPending reports whether a job's other tables should leave the store to those wanted first.
func (v *View) FirstPending(job uint64) bool {
	f := v.Flow(job).first
	return f.left > 0 && !f.passed && v.Now.Sub(f.heard) < firstTimeout
}
