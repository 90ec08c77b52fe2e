package rpc

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	firstPause = 10 * time.Millisecond
	lastPause  = 250 * time.Millisecond
)

// Leader is a connection to whichever coordinator leads. It is safe for concurrent use.
//
// A call is repeated, until its context ends, for as long as coordinators are unreachable, silent
// or not leading, so it must be safe to repeat. Any other answer is returned as it is. When the
// deadline passes first, the error has the code Unavailable and the last cause.
//
// A server stream is repeated in the same way until its first message arrives. After that, and
// for a stream in both directions, a failure ends the stream and the caller opens another, which
// goes to a better address.
type Leader struct {
	pool *Pool

	mu      sync.Mutex
	addrs   []string // grows by hints, so that a replacement coordinator is found
	current string
}

// NewLeader returns a connection to the leader among the coordinators at addrs, which is not empty.
func NewLeader(pool *Pool, addrs []string) *Leader {
	return &Leader{pool: pool, addrs: slices.Clone(addrs), current: addrs[0]}
}

// Address returns the coordinator that the next call tries first.
func (l *Leader) Address() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

// leave turns from addr to the hinted address, or else to the next one, unless another call has.
func (l *Leader) leave(addr, hint string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case hint != "" && hint != addr:
		if !slices.Contains(l.addrs, hint) {
			l.addrs = append(l.addrs, hint)
		}
		l.current = hint
	case l.current == addr:
		l.current = l.addrs[(slices.Index(l.addrs, addr)+1)%len(l.addrs)]
	}
}

// attempt is one try of a call, at one coordinator.
type attempt struct {
	leader *Leader
	addr   string
	ctx    context.Context
	end    context.CancelFunc
}

// settle ends an attempt that returned err. If the coordinator was the wrong one, it leaves it and
// returns again as true.
func (a *attempt) settle(err error) (again bool, _ error) {
	defer a.end()
	if err == nil {
		return false, nil
	}
	failure := api.FailureOf(err)
	if failure == nil && errors.Is(context.Cause(a.ctx), ErrSilent) {
		err = status.Errorf(codes.Unavailable, "coordinator %s does not answer", a.addr)
	}
	code := status.Code(err)
	unanswered := failure == nil && (code == codes.Unavailable || code == codes.DeadlineExceeded)
	if !unanswered && failure.GetReason() != api.Reason_REASON_NOT_LEADER {
		return false, err
	}
	a.leader.leave(a.addr, failure.GetLeader())
	return true, err
}

// search runs try at one coordinator after another. If it succeeds, the caller ends the attempt.
func (l *Leader) search(ctx context.Context, try func(*attempt) error) (*attempt, error) {
	var causes searchCauses
	began, pause := time.Now(), firstPause
	for tries := 1; ; tries++ {
		a := &attempt{leader: l, addr: l.Address()}
		a.ctx, a.end = l.pool.link(a.addr).watch(ctx, tries == 1)
		err := try(a)
		if err == nil {
			l.pool.noteCoordinator(l.pool.link(a.addr).welcome.Load())
			return a, nil
		}
		if status.Code(err) == codes.Canceled && expired(ctx) {
			err = status.FromContextError(context.DeadlineExceeded).Err()
		}
		again, err := a.settle(err)
		if !again {
			return nil, err
		}
		causes.add(a.addr, err)
		// Finding a healthy leader takes up to three tries, so only then is there reason to wait.
		if tries%3 == 0 {
			if err := ReportWait(ctx, causes.err(), began); err != nil {
				return nil, err
			}
			parallel.Sleep(ctx, pause/2+rand.N(pause))
			pause = min(2*pause, lastPause)
		}
		if ctx.Err() != nil && !expired(ctx) {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		if ctx.Err() != nil {
			return nil, causes.err()
		}
	}
}

// searchCauses remembers why each coordinator failed a search.
type searchCauses struct {
	byAddr map[string]string
	// answerer is the last coordinator that gave an answer of its own, which says more than a failure to reach another.
	answerer string
}

func (c *searchCauses) add(addr string, err error) {
	if c.byAddr == nil {
		c.byAddr = map[string]string{}
	}
	switch failure := api.FailureOf(err); {
	case failure != nil && c.answerer != "" && c.answerer != addr && failure.Leader == c.answerer:
		return // it only redirects to the one that has answered
	case failure != nil:
		c.answerer = addr
	case addr == c.answerer:
		if status.Code(err) == codes.DeadlineExceeded {
			return
		}
		c.answerer = ""
	case len(c.byAddr) > 0 && status.Code(err) == codes.DeadlineExceeded:
		return // the caller's own deadline
	}
	c.byAddr[addr] = status.Convert(err).Message()
}

// err gives a coordinator's own answer, or else each different cause once.
func (c *searchCauses) err() error {
	addrs := []string{c.answerer}
	if c.answerer == "" {
		addrs = slices.Sorted(maps.Keys(c.byAddr))
	}
	var seen, causes []string
	for _, addr := range addrs {
		if cause := c.byAddr[addr]; !slices.Contains(seen, cause) {
			seen, causes = append(seen, cause), append(causes, addr+": "+cause)
		}
	}
	advice := "; check that most coordinators are running and reachable"
	if c.answerer != "" && c.byAddr[c.answerer] != status.Convert(api.NotLeader("")).Message() {
		advice = "" // the coordinator has said what it waits for
	}
	if !slices.ContainsFunc(seen, func(cause string) bool { return !strings.Contains(cause, otherAuthority) }) {
		advice = "" // every coordinator was reached
	}
	return status.Errorf(codes.Unavailable, "unavailable: no leading coordinator answered (%s)%s", strings.Join(causes, "; "), advice)
}

// expired reports whether time ran out. A long stream has no deadline, and is cancelled with that cause instead.
func expired(ctx context.Context) bool {
	return errors.Is(context.Cause(ctx), context.DeadlineExceeded)
}

// Invoke implements grpc.ClientConnInterface.
func (l *Leader) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	a, err := l.search(ctx, func(a *attempt) error {
		return l.pool.Conn(a.addr).Invoke(a.ctx, method, request, reply, options...)
	})
	if err == nil {
		a.end()
	}
	return err
}
