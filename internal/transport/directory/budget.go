package directory

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
)

const (
	// burst is how far ahead of its rate a budget may be spent before it refuses.
	burst = time.Second
	// Refused callers are told to come back retrySpacing apart, so that refusing them stays cheap
	// however many they are. None is told to wait longer than longestRetry.
	retrySpacing = 2 * time.Millisecond
	longestRetry = 10 * time.Second
)

// A budget admits work at a rate. A piece of work may overdraw it, so none is too large to be admitted.
type budget struct {
	rate float64 // units a second

	mu        sync.Mutex
	paidUntil time.Time // when the rate will have covered all the work so far
	lastRetry time.Time // the latest time that a refused caller was given
}

// spend admits a piece of work and charges what cost returns, or refuses it without calling cost.
func (b *budget) spend(now time.Time, cost func() int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.paidUntil.Before(now) {
		b.paidUntil = now
	}
	if debt := b.paidUntil.Sub(now) - burst; debt > 0 {
		wait := min(max(debt, b.lastRetry.Sub(now)+retrySpacing), longestRetry)
		b.lastRetry = now.Add(wait)
		return busy(wait + rand.N(wait/4+1))
	}
	b.paidUntil = b.paidUntil.Add(time.Duration(float64(cost()) / b.rate * float64(time.Second)))
	return nil
}

func busy(wait time.Duration) error {
	wait = wait.Truncate(time.Millisecond) + time.Millisecond
	failure := &api.Failure{Reason: api.Reason_REASON_UNAVAILABLE, RetryAfterMs: uint32(wait.Milliseconds())}
	return failure.Errorf("unavailable: this server is answering too many questions about tables; try again in %v, or ask another node", wait)
}

// RetryAfter returns how long a server that was too busy asks its caller to wait, or 0 for any other error.
func RetryAfter(err error) time.Duration {
	return time.Duration(api.FailureOf(err).GetRetryAfterMs()) * time.Millisecond
}
