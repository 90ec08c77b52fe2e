package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

// A node that dials out is not thereby able to work: others must reach it too. One that they cannot
// reach, directly or through a relay, is refused a session. It then counts as absent, so every rule
// for absent nodes applies and none is needed for unreachable ones.

const (
	// testers is how many other nodes are asked whether a node can be reached.
	testers = 6
	// testerGap is how long each has before the next is asked too. A test costs both nodes a handshake, and the first mostly passes.
	testerGap = 500 * time.Millisecond
	// busyFactor is how many times as long as the leader's own connection to a node the testers' may take.
	busyFactor = 8
	// refusalMemory is how long after its last hello a refused node is still listed.
	refusalMemory = 30 * time.Second
	// dismissalMemory takes its place for a run that is refused with no test, and so asks again twice a second.
	dismissalMemory = 5 * time.Second
)

// reachTimeouts bounds a test of whether a node can be reached. It stays below the time for which
// a node waits for its session's first answer.
var reachTimeouts = parallel.Backoff{First: 8 * time.Second, Most: 16 * time.Second}

// run names one run of a node's process. A clone has its original's name and disk, but not its incarnation.
type run struct {
	name        string
	incarnation uint64
}

func runOf(h *pb.Hello) run { return run{h.Name, h.Incarnation} }

// refusedNode is a process that keeps asking for a session and is given none.
type refusedNode struct {
	hello *pb.Hello
	cause string
	times int
	until time.Time // when it is taken to have stopped
}

// network is what a leader knows of connections beyond the nodes' sessions. The zero value is ready for use.
type network struct {
	mu           sync.Mutex // taken after the leader's lock, never before
	refused      map[run]refusedNode
	ahead        map[uint64]bool // by disk: those refused with errAhead, which stay so when their processes stop
	coordinators []reporter      // as last heard
}

// noteHello records that a node was refused for cause, or admitted if that is nil.
func (n *network) noteHello(h *pb.Hello, cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	// Any earlier run of the node at that address has ended, or soon asks again. Once the node is admitted that goes
	// for every address, since advice that was meant for another run would now be taken to mean this one.
	was := n.refused[runOf(h)]
	maps.DeleteFunc(n.refused, func(_ run, r refusedNode) bool {
		return r.hello.Name == h.Name && (r.hello.Address == h.Address || cause == nil)
	})
	if cause == nil {
		return
	}
	if n.refused == nil {
		n.refused, n.ahead = map[run]refusedNode{}, map[uint64]bool{}
	}
	if errors.Is(cause, errAhead) {
		n.ahead[h.Disk] = true
	}
	memory := refusalMemory
	if errors.As(cause, new(*dismissal)) {
		memory = dismissalMemory
	}
	n.refused[runOf(h)] = refusedNode{hello: h, cause: pb.Sendable(cause.Error()), times: was.times + 1, until: time.Now().Add(memory)}
}

// isAhead reports whether a disk has been refused for holding changes that the catalog lacks.
func (n *network) isAhead(disk uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ahead[disk]
}

func (n *network) timesRefused(h *pb.Hello) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.refused[runOf(h)].times
}

// refusedNodes returns the nodes that have lately been refused, by name.
func (n *network) refusedNodes() []refusedNode {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.refused, func(_ run, r refusedNode) bool { return time.Now().After(r.until) })
	return slices.SortedFunc(maps.Values(n.refused), func(a, b refusedNode) int {
		return cmp.Or(cmp.Compare(a.hello.Name, b.hello.Name), cmp.Compare(a.hello.Address, b.hello.Address))
	})
}

// checkReachable fails unless the process that sent h is the one that answers at its address. A run
// that the catalog knows has passed before, and is not tested again unless it has been refused since:
// a new leader should not have to dial every node.
func (l *leader) checkReachable(ctx context.Context, h *pb.Hello, known bool) error {
	refusals := l.network.timesRefused(h)
	if known && refusals == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeouts.After(refusals))
	defer cancel()
	if err := l.dialBack(ctx, h); err != nil || refusals == 0 {
		return err
	}
	return l.checkAmongNodes(ctx, h)
}

// dialBack opens a connection to the address in h, and fails unless the sender of h answers in time.
func (l *leader) dialBack(ctx context.Context, h *pb.Hello) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeouts.Most)
	defer cancel()
	switch found, err := l.pool.Identify(ctx, h.Address); {
	case err != nil:
		return fmt.Errorf("%s cannot be reached at %s (%w); check its --advertise and --listen, and the firewall", h.Name, h.Address, err)
	case found.Name != "" && found.Name != h.Name:
		return fmt.Errorf("%s advertises %s, where %s answers; give it an address of its own", h.Name, h.Address, found.Name)
	case found.Name != "" && found.Incarnation != h.Incarnation:
		return fmt.Errorf("two processes claim to be %s at %s, and the one that does not answer there is refused; "+
			"stop the copy, or give it its own --name, --advertise and an empty data folder", h.Name, h.Address)
	}
	return nil
}

// checkAmongNodes fails if none of several other nodes can connect to h's, or it can connect to none
// of them. One that can is enough, as it can relay for the rest.
func (l *leader) checkAmongNodes(ctx context.Context, h *pb.Hello) error {
	others := chooseTesters(l.liveNodesBut(h.Name), h.Zone)
	var checks parallel.Group
	checks.Go(func() error {
		return l.reachesAny(ctx, others, "no other node can connect to %s", h, func(other string) (from, to string) { return other, h.Address })
	})
	checks.Go(func() error {
		return l.reachesAny(ctx, others, "%s cannot connect to any other node", h, func(other string) (from, to string) { return h.Address, other })
	})
	return checks.Wait()
}

// reachesAny tests one path for each of the others, and fails with the given words if all are broken.
func (l *leader) reachesAny(ctx context.Context, others []*pb.Hello, words string, h *pb.Hello, path func(other string) (from, to string)) error {
	cause := tryInTurn(ctx, others, func(ctx context.Context, other *pb.Hello) error {
		from, to := path(other.Address)
		return l.pool.Reach(ctx, from, to)
	})
	if cause == nil {
		return nil
	}
	// Between two nodes alone, nothing shows which is at fault.
	defer l.rlock()()
	var tried []string
	for _, other := range others {
		if l.sessions[other.Name] != nil {
			tried = append(tried, other.Name)
		}
	}
	if len(tried) < 2 {
		return nil
	}
	return fmt.Errorf("%s (%w; tried %s); check the firewall and the routes of %s", fmt.Sprintf(words, h.Name), cause, units.Some(tried), h.Address)
}

// tryInTurn has each of the others test a path, a testerGap apart, until one passes. If none does, it returns why.
func tryInTurn(ctx context.Context, others []*pb.Hello, reach func(context.Context, *pb.Hello) error) error {
	var tests parallel.Tasks
	defer tests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(others))
	cause := "no answer"
	for begun, ended := 0, 0; ended < len(others); {
		var next <-chan time.Time
		if begun < len(others) {
			other := others[begun]
			tests.Go(func() {
				err := context.Canceled // if it panics
				defer func() { results <- err }()
				err = reach(ctx, other)
			})
			begun, next = begun+1, time.After(testerGap)
		}
		select {
		case <-next:
		case err := <-results:
			switch ended++; status.Code(err) {
			case codes.OK, codes.Unimplemented:
				return nil
			case codes.FailedPrecondition:
				cause = status.Convert(err).Message()
			}
		}
	}
	return errors.New(cause)
}

// liveNodesBut returns the hellos of all the live nodes but one.
func (l *leader) liveNodesBut(node string) (others []*pb.Hello) {
	defer l.rlock()()
	for name, s := range l.sessions {
		if name != node {
			others = append(others, s.hello)
		}
	}
	return others
}

// chooseTesters returns some of the others, spread over the zones, to test a node in the given zone.
// Where there are two other zones it leaves that one out, so that the nodes of a zone that is cut
// off from both cannot pass by reaching each other.
func chooseTesters(others []*pb.Hello, zone string) []*pb.Hello {
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	turn, inZone := map[*pb.Hello]int{}, map[string]int{}
	for _, other := range others {
		turn[other] = inZone[other.Zone]
		inZone[other.Zone]++
	}
	if delete(inZone, zone); len(inZone) >= 2 {
		others = slices.DeleteFunc(others, func(other *pb.Hello) bool { return other.Zone == zone })
	}
	slices.SortStableFunc(others, func(a, b *pb.Hello) int { return turn[a] - turn[b] })
	return others[:min(len(others), testers)]
}

// expelIfCutOff ends a session if its node cannot work with the others. Where most nodes are heard late, one
// failed test shows little, so tests must fail for as long as the slack.
func (l *leader) expelIfCutOff(s *session) {
	err := l.checkSession(s)
	for failed := time.Now(); err != nil && time.Since(failed) < l.slack() && l.ctx.Err() == nil; err = l.checkSession(s) {
		parallel.Sleep(l.ctx, testerGap)
	}
	defer l.rlock()()
	if err != nil && l.ctx.Err() == nil && l.sessions[s.node] == s {
		l.Log.Warn("a node is cut off from the others, and gets no work", "node", s.node, "cause", err)
		l.network.noteHello(s.hello, err)
		s.end()
	}
}

// checkSession fails unless both this leader and the other nodes can work with a session's node.
func (l *leader) checkSession(s *session) error {
	// The time that our own connection takes shows how much to allow the others, on a node that is only busy.
	began := time.Now()
	if err := l.dialBack(l.ctx, s.hello); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, reachTimeouts.First+busyFactor*time.Since(began))
	defer cancel()
	return l.checkAmongNodes(ctx, s.hello)
}
