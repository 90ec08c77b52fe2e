package upload

import (
	"context"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// slack is how far a copy may make up for time lost, and the longest it goes without a look at its pace.
const slack = 100 * time.Millisecond

// A pacer holds writers to a rate. It starts paused, and
// with no credit, so that many small copies cannot add up to more.
type pacer struct {
	mu      sync.Mutex
	running bool
	rate    float64 // bytes a second; zero is no limit
	credit  float64 // bytes; negative while some are owed
	at      time.Time
}

func newPacer() *pacer { return &pacer{at: time.Now()} }

func (p *pacer) set(paused bool, rate int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running, p.rate = !paused, float64(rate)
}

// wait returns once n more bytes may be written.
func (p *pacer) wait(ctx context.Context, n int) error {
	for ; ; n = 0 {
		delay := p.take(n, time.Now())
		if delay <= 0 {
			return ctx.Err()
		}
		if !parallel.Sleep(ctx, min(delay, slack)) {
			return ctx.Err()
		}
	}
}

// take spends n bytes, and returns how long it will be until none are owed.
func (p *pacer) take(n int, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit = min(p.credit+p.rate*now.Sub(p.at).Seconds(), p.rate*slack.Seconds()) - float64(n)
	p.at = now
	switch {
	case !p.running:
		return slack
	case p.rate == 0:
		p.credit = 0
		return 0
	}
	return time.Duration(-p.credit / p.rate * float64(time.Second))
}
