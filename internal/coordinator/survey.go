package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

// probeTimeout is how long a node may take to read a backup's root.
const probeTimeout = 45 * time.Second

// minorityTimeout is how long the other nodes have to answer once a majority has succeeded.
const minorityTimeout = time.Second

// survey is a probe put to live nodes: can you read this backup, or how fast?
type survey struct {
	order  *pb.Probe
	chosen func(node string) bool
	// majority ends the survey as soon as most of the nodes have succeeded.
	majority bool
	waiting  map[string]*session // that the order was sent on
	answered map[string]bool
	errors   map[string]string
	results  []*pb.ProbeResult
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
	if p.results = append(p.results, result); result.Error != "" {
		p.errors[node] = result.Error
	}
	if delete(p.waiting, node); len(p.waiting) == 0 || p.passed() {
		p.done.Send()
	}
}

// passed reports whether the remaining answers no longer matter.
func (p *survey) passed() bool {
	return p.majority && 2*(len(p.answered)-len(p.errors)) > len(p.answered)+len(p.waiting)
}

// checkAccess fails unless all the live nodes, or just a majority, carry out a probe of a backup. It suspects the others' paths to the store.
func (l *leader) checkAccess(ctx context.Context, order *pb.Probe, majority bool) error {
	p := newSurvey(order, func(string) bool { return true })
	p.majority = majority
	end := l.beginSurvey(p)
	if _, err := l.awaitSurvey(ctx, p); err != nil {
		end()
		return err
	}
	l.suspectLaggards(p, end)
	return nil
}

// suspectLaggards ends a survey in a moment. A node that has then failed, or not answered, may be cut off from the store.
func (l *leader) suspectLaggards(p *survey, end func()) {
	suspect := func() {
		end()
		for _, node := range slices.AppendSeq(slices.Collect(maps.Keys(p.waiting)), maps.Keys(p.errors)) {
			l.storePaths.suspect(node, p.order.Url, backupRoot{p.order.Digest, p.order.Point})
		}
	}
	time.AfterFunc(minorityTimeout, func() { l.detach(suspect) })
}

// tryStorePaths has every node try a store, with no digest for a backup that is being written, and does not wait. Its copies
// alone would not show a broken path, since a node may lose them to faster ones before it counts as stalled.
func (l *leader) tryStorePaths(url string, root backupRoot) {
	p := newSurvey(l.pathTest(url, root, baseStoreTestTimeout), func(string) bool { return true })
	l.suspectLaggards(p, l.beginSurvey(p))
}

func (l *leader) runSurvey(ctx context.Context, p *survey) (results []*pb.ProbeResult, err error) {
	defer l.beginSurvey(p)()
	return l.awaitSurvey(ctx, p)
}

// beginSurvey sends the probe. Answers are recorded until end is called.
func (l *leader) beginSurvey(p *survey) (end func()) {
	defer l.lock()()
	p.order.Id = rand.Uint64()
	l.probes[p.order.Id] = p
	p.ask(l.sessions)
	return func() {
		defer l.lock()()
		delete(l.probes, p.order.Id)
	}
}

func (l *leader) awaitSurvey(ctx context.Context, p *survey) (results []*pb.ProbeResult, err error) {
	for deadline := time.Now().Add(probeTimeout); ; {
		select {
		case <-p.done:
		case <-time.After(tick):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if over, err := l.checkProbe(p, time.Now().After(deadline)); over {
			defer l.rlock()() // answers may still arrive
			return p.results, err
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
	if p.passed() {
		return true, nil
	}
	if len(p.waiting) > 0 || len(p.errors) == 0 {
		return len(p.waiting) == 0, nil
	}
	nodes := slices.Sorted(maps.Keys(p.errors))
	return true, fmt.Errorf("%s cannot read the backup: %s; give every node its own access to the store",
		units.Some(nodes), p.errors[nodes[0]])
}

// storeErrors returns why each node that copies a job from its peers cannot read the store. The caller holds the lock.
func (l *leader) storeErrors() map[string]string {
	causes := map[string]string{}
	for _, n := range l.view.Usable() {
		for _, report := range l.view.Status(n.Name).Jobs {
			if report.GetStoreError() != "" {
				causes[n.Name] = report.StoreError
			}
		}
	}
	return causes
}

// storeWarnings names the nodes that cannot read the store. The caller holds the lock.
func (l *leader) storeWarnings() []string {
	if causes := l.storeErrors(); len(causes) > 0 {
		return []string{units.Some(slices.Sorted(maps.Keys(causes))) + " cannot read the store, and will copy from other nodes; `longshore status` gives the cause"}
	}
	return nil
}
