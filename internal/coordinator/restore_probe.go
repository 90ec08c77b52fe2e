package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/units"
)

// probeTimeout is how long a node may take to read a backup's root.
const probeTimeout = 45 * time.Second

// survey is a probe put to live nodes: can you read this backup, or how fast?
type survey struct {
	waiting map[string]*session
	errors  map[string]string
	rate    float64 // summed over the nodes that have answered
	done    parallel.Signal
}

// answer records a node's result. The survey may be nil, if it is over.
func (p *survey) answer(node string, result *pb.ProbeResult) {
	if p == nil || p.waiting[node] == nil {
		return
	}
	if p.rate += result.Rate; result.Error != "" {
		p.errors[node] = result.Error
	}
	if delete(p.waiting, node); len(p.waiting) == 0 {
		p.done.Send()
	}
}

// probeNodes fails, naming the nodes, unless every chosen one that stays live can carry out the probe.
// It returns the sum of their rates.
func (l *leader) probeNodes(ctx context.Context, order *pb.Probe, chosen func(node string) bool) (rate float64, err error) {
	order = proto.CloneOf(order)
	order.Id = rand.Uint64()
	unlock := l.lock()
	p := &survey{waiting: maps.Clone(l.sessions), errors: map[string]string{}, done: parallel.NewSignal()}
	maps.DeleteFunc(p.waiting, func(node string, _ *session) bool { return !chosen(node) })
	l.probes[order.Id] = p
	for _, s := range p.waiting {
		s.probes = append(s.probes, order)
		s.wake.Send()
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
			return 0, ctx.Err()
		}
		if over, err := l.checkProbe(p, time.Now().After(deadline)); over {
			return p.rate, err
		}
	}
}

func (l *leader) checkProbe(p *survey, late bool) (over bool, err error) {
	defer l.lock()()
	for node, s := range p.waiting {
		switch {
		case l.sessions[node] != s:
			delete(p.waiting, node)
		case late:
			p.answer(node, &pb.ProbeResult{Error: "the store did not answer"})
		}
	}
	if len(p.waiting) > 0 || len(p.errors) == 0 {
		return len(p.waiting) == 0, nil
	}
	nodes := slices.Sorted(maps.Keys(p.errors))
	return true, fmt.Errorf("%s cannot read the backup: %s; every node needs its own access to the store",
		units.Some(nodes), p.errors[nodes[0]])
}
