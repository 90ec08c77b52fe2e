package route

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// probeWait is how long after a probe's start calls still wait for its answer.
	probeWait = 100 * time.Millisecond
	probeLife = 5 * time.Second
)

// suspects holds the nodes that left a request unanswered. Each must answer a
// health check before it gets another, so a paused node costs one call its
// wait, and not every call, and later writes do not end with an unknown outcome.
type suspects struct {
	pool *rpc.Pool

	mu     sync.RWMutex
	probes map[string]*probe // by address; nil while no probe is running
}

type probe struct {
	started time.Time
	done    chan struct{}
	passed  bool // set before done is closed
}

func (s *suspects) add(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.probes == nil {
		s.probes = map[string]*probe{}
	}
	if _, ok := s.probes[address]; !ok {
		s.probes[address] = nil
	}
}

// cleared reports whether a node may be sent a request.
func (s *suspects) cleared(ctx context.Context, address string) bool {
	s.mu.RLock()
	_, suspect := s.probes[address]
	s.mu.RUnlock()
	if !suspect {
		return true
	}
	p := s.probe(address)
	select {
	case <-p.done:
		return p.passed
	case <-time.After(probeWait - time.Since(p.started)):
	case <-ctx.Done():
	}
	return false
}

// probe returns the node's running probe, or starts one. A probe outlives the
// call that starts it, so that a distant node is cleared too.
func (s *suspects) probe(address string) *probe {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.probes[address]; p != nil {
		return p
	}
	p := &probe{started: time.Now(), done: make(chan struct{})}
	s.probes[address] = p
	go func() {
		defer close(p.done)
		ctx, cancel := context.WithTimeout(context.Background(), probeLife)
		defer cancel()
		_, err := grpc_health_v1.NewHealthClient(s.pool.Conn(address)).Check(ctx, &grpc_health_v1.HealthCheckRequest{})

		s.mu.Lock()
		defer s.mu.Unlock()
		s.probes[address] = nil
		if p.passed = err == nil; p.passed {
			delete(s.probes, address)
		}
	}()
	return p
}
