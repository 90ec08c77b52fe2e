package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// probeWait is how long after a probe's start calls still wait for its answer.
	probeWait = 100 * time.Millisecond
	probeLife = 5 * time.Second
	// answerLife is how long an answer spares a node the probes that other nodes' timeouts cause.
	answerLife = time.Second
)

// suspects decides which nodes must answer a health check before they get a request. A silent node then costs
// a call little time, and a write does not end with an unknown outcome. They are:
//
//   - a node that has left a request unanswered;
//   - an idle node that has not answered since a request to any node timed out. Nodes fall silent together when
//     a rack or zone is cut off, and each would otherwise be found by losing a write to it.
type suspects struct {
	check       func(ctx context.Context, address string) error
	nodes       sync.Map // of *contact, by address
	lastTimeout atomic.Pointer[time.Time]
}

// contact is what a router knows of one node.
type contact struct {
	mu       sync.Mutex
	answered time.Time
	failed   bool   // it has left a request or a probe unanswered, and passed no probe since
	probe    *probe // nil while none is running
}

type probe struct {
	started time.Time
	done    chan struct{}
	passed  bool // set before done is closed
}

func healthCheck(pool *rpc.Pool) func(context.Context, string) error {
	return func(ctx context.Context, address string) error {
		_, err := grpc_health_v1.NewHealthClient(pool.Conn(address)).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if api.FailureOf(err).GetRetryAfterMs() > 0 {
			return nil // a node that has no room for the check is not silent
		}
		return err
	}
}

func (s *suspects) contact(address string) *contact {
	c, ok := s.nodes.Load(address)
	if !ok {
		c, _ = s.nodes.LoadOrStore(address, new(contact))
	}
	return c.(*contact)
}

// noteAnswer notes that a node has answered a request, if only with a refusal.
func (s *suspects) noteAnswer(address string) {
	c, now := s.contact(address), time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered = now
}

// noteFailure notes that a node has left a request unanswered.
func (s *suspects) noteFailure(address string, timedOut bool) {
	if timedOut {
		s.lastTimeout.Store(new(time.Now()))
	}
	c := s.contact(address)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed = true
}

// cleared reports whether a node may be sent a request.
func (s *suspects) cleared(ctx context.Context, address string) bool {
	p := s.probeIfSuspect(address)
	if p == nil {
		return true
	}
	select {
	case <-p.done:
		return p.passed
	case <-time.After(probeWait - time.Since(p.started)):
	case <-ctx.Done():
	}
	return false
}

// probeIfSuspect returns a suspect node's running probe, or starts one. It returns nil for any other node.
// A probe outlives the call that starts it, so that a distant node is cleared too.
func (s *suspects) probeIfSuspect(address string) *probe {
	c, timeout := s.contact(address), s.lastTimeout.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.failed && (timeout == nil || !c.answered.Before(*timeout) || time.Since(c.answered) < answerLife) {
		return nil
	}
	if c.probe == nil {
		c.probe = &probe{started: time.Now(), done: make(chan struct{})}
		go s.run(c.probe, c, address)
	}
	return c.probe
}

func (s *suspects) run(p *probe, c *contact, address string) {
	defer close(p.done)
	ctx, cancel := context.WithTimeout(context.Background(), probeLife)
	defer cancel()
	err := s.check(ctx, address)

	c.mu.Lock()
	defer c.mu.Unlock()
	// A prompt refusal is no silence. The request goes ahead, so that its error gives the reason.
	p.passed = err == nil || !c.failed && time.Since(p.started) < probeWait
	if c.probe, c.failed = nil, !p.passed; p.passed {
		c.answered = time.Now()
	}
}
