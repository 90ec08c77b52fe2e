package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/restore"
)

// probeTimeout is how long a node may take to read a backup's root.
const probeTimeout = 45 * time.Second

// probe is a question put to every live node: can you read this backup?
type probe struct {
	waiting map[string]*session
	errors  map[string]string
	done    signal
}

// answer records a node's result. The probe may be nil, if it is over.
func (p *probe) answer(node, problem string) {
	if p == nil || p.waiting[node] == nil {
		return
	}
	if problem != "" {
		p.errors[node] = problem
	}
	if delete(p.waiting, node); len(p.waiting) == 0 {
		p.done.send()
	}
}

// probeNodes fails, naming the nodes, unless every one that stays live can read the backup's root.
func (l *leader) probeNodes(ctx context.Context, url string, digest []byte) error {
	order := &pb.Probe{Id: rand.Uint64(), Url: url, Digest: digest}
	unlock := l.lock()
	p := &probe{waiting: maps.Clone(l.sessions), errors: map[string]string{}, done: newSignal()}
	l.probes[order.Id] = p
	for _, s := range l.sessions {
		s.probes = append(s.probes, order)
		s.wake.send()
	}
	unlock()
	defer func() {
		defer l.lock()()
		delete(l.probes, order.Id)
	}()

	for deadline := time.Now().Add(probeTimeout); ; {
		select {
		case <-p.done:
		case <-time.After(tick):
		case <-ctx.Done():
			return ctx.Err()
		}
		if over, err := l.checkProbe(p, time.Now().After(deadline)); over {
			return err
		}
	}
}

func (l *leader) checkProbe(p *probe, late bool) (over bool, err error) {
	defer l.lock()()
	for node, s := range p.waiting {
		switch {
		case l.sessions[node] != s:
			delete(p.waiting, node)
		case late:
			p.answer(node, "the store did not answer")
		}
	}
	if len(p.waiting) > 0 || len(p.errors) == 0 {
		return len(p.waiting) == 0, nil
	}
	nodes := slices.Sorted(maps.Keys(p.errors))
	return true, fmt.Errorf("%s cannot read the backup: %s; every node needs its own access to the store",
		restore.Some(nodes), p.errors[nodes[0]])
}
