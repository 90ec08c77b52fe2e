package budget

import (
	"context"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace"
)

// Limit holds work to a rate that is given, such as an operator's, where a Budget finds its own.
// The zero Limit holds nothing back, and is safe for concurrent use.
type Limit struct {
	mu     sync.Mutex
	meter  pace.Meter
	rate   float64
	paused bool
}

// Set changes the rate, in bytes a second, or pauses the work. A rate of zero is no limit. Waits in progress follow at once.
func (l *Limit) Set(rate int64, paused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.meter.Rescale(now, l.rate, float64(rate))
	l.meter.CatchUp(now, 0, float64(rate), 0) // it starts with no credit, so that many short uses cannot add up to more
	l.rate, l.paused = float64(rate), paused
}

// IsSet reports whether there is a rate to keep to.
func (l *Limit) IsSet() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rate > 0
}

// Wait pays for n bytes, and returns once the rate has covered them.
func (l *Limit) Wait(ctx context.Context, n int64) error {
	for wait := l.pay(n); wait > 0 && parallel.Sleep(ctx, min(wait, queueTime)); {
		wait = l.pay(0)
	}
	return ctx.Err()
}

// Admit is Wait for a request that should be refused at once, and not paid for, if it would have to wait for longer than
// longest. It may be that much ahead of the rate, too.
func (l *Limit) Admit(ctx context.Context, n int64, longest time.Duration) bool {
	l.mu.Lock()
	now := time.Now()
	wait := l.meter.Due().Sub(now)
	if wait <= longest {
		l.meter.CatchUp(now, float64(n), l.rate, longest)
	}
	l.mu.Unlock()
	return wait <= 0 || wait <= longest && parallel.Sleep(ctx, wait)
}

// Step returns how many of n bytes to move before the next Wait, so that the work flows evenly under a low rate.
func (l *Limit) Step(n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rate == 0 {
		return n
	}
	return min(n, 1+int(l.rate*queueTime.Seconds()))
}

// pay spends n bytes, and returns how long it will be until none are owed.
func (l *Limit) pay(n int64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.meter.CatchUp(now, float64(n), l.rate, queueTime); l.paused {
		return queueTime
	}
	return l.meter.Due().Sub(now)
}
