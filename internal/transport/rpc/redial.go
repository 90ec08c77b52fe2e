package rpc

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// leastRedialPause is all that gRPC itself waits between tries.
const leastRedialPause = 10 * time.Millisecond

// redialPauses spaces dials that follow each other closely.
var redialPauses = parallel.Backoff{First: 15 * time.Millisecond, Most: time.Second}

// redial spaces a gRPC channel's tries to connect. It takes the place of gRPC's own back-off, which
// cannot safely be cut short: ResetConnectBackoff walks a map that the channel may be changing.
type redial struct {
	mu     sync.Mutex
	tries  int       // in the present run of close ones
	ended  time.Time // the last of them
	cancel func()    // ends the latest pause
}

// try calls dial after the pause that is due.
func (r *redial) try(ctx context.Context, dial func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pause time.Duration
	r.mu.Lock()
	if time.Since(r.ended) > redialPauses.Most {
		r.tries = 0
	} else if r.tries > 0 {
		pause = redialPauses.After(r.tries - 1)
	}
	r.tries, r.cancel = r.tries+1, cancel
	r.mu.Unlock()
	if pause > 0 {
		parallel.Sleep(ctx, pause-rand.N(pause/4))
	}
	dial()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = time.Now()
}

// Reconnect ends the pause before the next try to connect to addr, if the last has failed. It is for a
// caller that has just heard that the process there is up.
func (p *Pool) Reconnect(addr string) {
	r := &p.link(addr).redial
	r.mu.Lock()
	r.tries = 0
	r.mu.Unlock()
	p.DialOnce(addr)
}

// DialOnce ends the present pause before a try to connect to addr, and leaves the later ones as long as they were.
// It is for a caller that polls a process, and must find it soon after it is back.
func (p *Pool) DialOnce(addr string) {
	r := &p.link(addr).redial
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cancel != nil {
		r.cancel()
	}
}
