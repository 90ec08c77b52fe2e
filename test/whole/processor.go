package whole

import (
	"sync"
	"time"
)

// A processor does one piece of work at a time, in the order of asking. Work is counted in bytes. The zero processor takes no time.
type processor struct {
	mu   sync.Mutex
	rate int64     // bytes a second
	free time.Time // when all that has been asked of it will be done
}

func (p *processor) limited() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate > 0
}

// work returns when the processor has dealt with so many bytes.
func (p *processor) work(bytes int) { time.Sleep(p.reserve(bytes)) }

func (p *processor) reserve(bytes int) (wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rate == 0 {
		return 0
	}
	wait = max(time.Until(p.free), 0) + time.Duration(bytes)*time.Second/time.Duration(p.rate)
	p.free = time.Now().Add(wait)
	return wait
}

// SetProcessor gives the host one processor for all that it sends and receives, so many bytes a second. Each message
// then waits behind the others, whichever way they go, as on a machine whose core is full. Zero lifts the limit.
func (h *Host) SetProcessor(rate int64) {
	h.processor.mu.Lock()
	defer h.processor.mu.Unlock()
	h.processor.rate = rate
}
