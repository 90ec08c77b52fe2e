package replication

import (
	"sync/atomic"
	"time"
)

// Work that no request waits for should use the CPU that is idle, and no more. On a full machine every step of a request
// waits for a core, and a request after a fault has some 25 steps. A process that waits for a core finds its timers late.
// So a host measures that, and slows its turns (turns.go) and its sweep (sweep.go) down to match.
// Distance, full links and slow disks make no timer late, and so do not count.
const (
	// punctual is how late timers may be at full pace. The slowdown is the square of the ratio, up to mostSlowdown.
	punctual     = 2 * time.Millisecond
	mostSlowdown = 64
	// latest is the most that one timer counts for, so that a pause of the process is soon forgotten.
	latest = 16 * punctual
)

// pace is a moving average of how late a host's timers fire. Updates that race may be lost.
type pace struct{ late atomic.Int64 }

func (p *pace) note(late time.Duration) {
	old := p.late.Load()
	p.late.Store(old + (int64(min(max(late, 0), latest))-old)/8)
}

// slowdown returns the factor, from 1 to mostSlowdown, by which to slow work that can wait.
func (p *pace) slowdown() int {
	ratio := float64(p.late.Load()) / float64(punctual)
	return int(min(max(ratio*ratio, 1), mostSlowdown))
}

// Slowdown returns the factor, from 1 to 64, by which the owner should slow work that can wait, because the process is short of CPU.
func (h *Host) Slowdown() int { return h.turns.pace.slowdown() }

// after is environment.after, and notes how late f is called.
func (h *Host) after(d time.Duration, f func()) (stop func() bool) {
	due := h.env.now().Add(max(d, 0))
	return h.env.after(d, func() {
		h.turns.pace.note(h.env.now().Sub(due))
		f()
	})
}
