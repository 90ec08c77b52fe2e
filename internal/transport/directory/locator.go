package directory

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// A name that the leader has refused freeMisses times, each within missMemory of the last, is
	// being retried. Fewer are ordinary, as when a program creates a table that it did not find.
	freeMisses = 3
	missMemory = time.Minute
	maxMissed  = 1 << 16
	// hiddenTimeout bounds the wait for a copy of the list, after which the leader is asked after all.
	hiddenTimeout = time.Second
)

// A Locator looks tables up at the leading coordinator, but keeps retries of a hidden or missing
// table away from it. It is safe for concurrent use.
type Locator struct {
	leader api.DirectoryClient
	hidden func(ctx context.Context, name string) error
	misses *lru.Cache[string, misses]
}

type misses struct {
	count int
	last  time.Time
}

// NewLocator returns a locator that takes retries to hidden, which behaves as [Server.Hidden] does.
func NewLocator(leader api.DirectoryClient, hidden func(ctx context.Context, name string) error) *Locator {
	cache, err := lru.New[string, misses](maxMissed)
	if err != nil {
		panic(err) // only for a size below one
	}
	return &Locator{leader: leader, hidden: hidden, misses: cache}
}

// Locate is api.DirectoryClient's. If the leader is too busy, it tries again when told to.
func (l *Locator) Locate(ctx context.Context, r *api.LocateRequest, options ...grpc.CallOption) (*api.LocateResponse, error) {
	missed, _ := l.misses.Peek(r.Table)
	if time.Since(missed.last) > missMemory {
		missed.count = 0
	}
	response, err := l.locate(ctx, r, missed.count >= freeMisses, options)
	if isHidden(err) {
		l.misses.Add(r.Table, misses{missed.count + 1, time.Now()})
	} else if err == nil {
		l.misses.Remove(r.Table)
	}
	return response, err
}

func (l *Locator) locate(ctx context.Context, r *api.LocateRequest, retried bool, options []grpc.CallOption) (*api.LocateResponse, error) {
	if retried {
		brief, cancel := context.WithTimeout(ctx, hiddenTimeout)
		defer cancel()
		if err := l.hidden(brief, r.Table); isHidden(err) {
			return nil, err
		} else if err != nil {
			parallel.Sleep(brief, nodeSpacing) // the leader has to answer, but not in a tight loop
		}
	}
	for {
		response, err := l.leader.Locate(ctx, r, options...)
		if wait := RetryAfter(err); wait == 0 || !parallel.Sleep(ctx, wait) {
			return response, err
		}
	}
}

func isHidden(err error) bool {
	if err == nil {
		return false
	}
	reason := api.ReasonOf(err)
	return reason == api.Reason_REASON_BEING_RESTORED || reason == api.Reason_REASON_NO_SUCH_TABLE
}
