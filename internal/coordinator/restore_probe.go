package coordinator

import (
	"context"
	"errors"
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
	order    *pb.Probe
	chosen   func(node string) bool
	waiting  map[string]*session // that the order was sent on
	answered map[string]bool
	errors   map[string]string
	rate     float64 // summed over the nodes that have answered
	done     parallel.Signal
}

func newSurvey(order *pb.Probe, chosen func(node string) bool) *survey {
	return &survey{
		order: order, chosen: chosen, done: parallel.NewSignal(),
		waiting: map[string]*session{}, answered: map[string]bool{}, errors: map[string]string{},
	}
}

// ask sends the probe on the session of each chosen node that has not answered. A node that has
// reconnected is asked again, since losing its session proves nothing about its access to the store.
func (p *survey) ask(sessions map[string]*session) {
	maps.DeleteFunc(p.waiting, func(node string, s *session) bool { return sessions[node] != s })
	for node, s := range sessions {
		if p.chosen(node) && !p.answered[node] && p.waiting[node] == nil {
			p.waiting[node] = s
			s.probes = append(s.probes, p.order)
			s.wake.Send()
		}
	}
}

// answer records a node's result. The survey may be nil, if it is over.
func (p *survey) answer(node string, result *pb.ProbeResult) {
	if p == nil || p.waiting[node] == nil {
		return
	}
	p.answered[node] = true
	if p.rate += result.Rate; result.Error != "" {
		p.errors[node] = result.Error
	}
	if delete(p.waiting, node); len(p.waiting) == 0 {
		p.done.Send()
	}
}

// probeNodes fails, naming the nodes, unless every chosen one that is live at the end has carried
// out the probe. It returns the sum of their rates.
func (l *leader) probeNodes(ctx context.Context, order *pb.Probe, chosen func(node string) bool) (rate float64, err error) {
	order = proto.CloneOf(order)
	order.Id = rand.Uint64()
	unlock := l.lock()
	p := newSurvey(order, chosen)
	l.probes[order.Id] = p
	p.ask(l.sessions)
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
	p.ask(l.sessions)
	if late {
		for node := range p.waiting {
			p.answer(node, &pb.ProbeResult{Error: "the store did not answer"})
		}
	}
	if len(p.waiting)+len(p.answered) == 0 {
		return true, errors.New("the nodes went away before any had tried the store; `longshore nodes` shows which are down")
	}
	if len(p.waiting) > 0 || len(p.errors) == 0 {
		return len(p.waiting) == 0, nil
	}
	nodes := slices.Sorted(maps.Keys(p.errors))
	return true, fmt.Errorf("%s cannot read the backup: %s; every node needs its own access to the store",
		units.Some(nodes), p.errors[nodes[0]])
}
