package route

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A call's first freeRounds wait for nothing, unless its shard is known to be down. They are enough to follow a shard that has moved.
	freeRounds = 2
	// At most mostFree such rounds run at once, though each lane may have laneFree.
	mostFree = 1024
	laneFree = 32
	// Any other round takes one of retrySlots, until it ends its call or else for slotTime.
	retrySlots = 256
	slotTime   = 200 * time.Millisecond

	downSlots = 1024
	// A shard counts as down for downTime after a failed try. Its lane may be so long that no call is sent to show that it is back.
	downTime = time.Second
)

// errNoTurn ends a call whose time has gone in waiting for a slot.
var errNoTurn = fmt.Errorf("no turn to %w", errAgain)

// retryLimit bounds a Router's rounds in flight, and the rate of its failing retries. Calls pile up in an outage. If all kept trying, they would
// starve their own connections, take every node for silent, and so keep the outage going after its cause had gone.
type retryLimit struct {
	slots chan struct{}
	// Shards are hashed to lanes, and one call of each lane waits for a slot. So one shard's many calls do not hold up another's.
	lanes [64]*lane
	seed  maphash.Seed
	free  atomic.Int64 // rounds that are running without a slot
	// down has the shards at which a call has had to keep trying, and none has been answered since. One may displace another.
	down [downSlots]atomic.Pointer[downMark]
}

type downMark struct {
	hash uint64
	at   time.Time
}

type lane struct {
	turn chan struct{}
	free atomic.Int64
}

func newRetryLimit() *retryLimit {
	l := &retryLimit{slots: make(chan struct{}, retrySlots), seed: maphash.MakeSeed()}
	for i := range l.lanes {
		l.lanes[i] = &lane{turn: make(chan struct{}, 1)}
	}
	return l
}

// hash identifies a table's shard. r is nil if the shard is not known.
func (l *retryLimit) hash(table string, r *route) uint64 {
	hash := maphash.String(l.seed, table)
	if r != nil {
		hash += maphash.Bytes(l.seed, r.start)
	}
	return hash
}

func (l *retryLimit) lane(table string, r *route) *lane {
	return l.lanes[l.hash(table, r)%uint64(len(l.lanes))]
}

func (l *retryLimit) isDown(hash uint64) bool {
	mark := l.down[hash%downSlots].Load()
	return mark != nil && mark.hash == hash && time.Since(mark.at) < downTime
}

func (l *retryLimit) setDown(hash uint64, down bool) {
	if down {
		l.down[hash%downSlots].Store(&downMark{hash, time.Now()})
	} else if l.isDown(hash) {
		l.down[hash%downSlots].Store(nil)
	}
}

// crowded reports whether a lane's next round should take a slot, even if it is one of a call's first.
func (l *retryLimit) crowded(lane *lane) bool {
	return l.free.Load() >= mostFree && lane.free.Load() >= laneFree
}

// runFree runs round at once.
func (l *retryLimit) runFree(lane *lane, round func() error) error {
	l.free.Add(1)
	defer l.free.Add(-1)
	lane.free.Add(1)
	defer lane.free.Add(-1)
	return round()
}

// run runs round when its turn comes, or returns errNoTurn if ctx ends first, or nearly. A round with
// no time left would make a sound node suspect, and give a write an unknown outcome.
func (l *retryLimit) run(ctx context.Context, lane *lane, round func() error) error {
	began := time.Now()
	if !acquire(ctx, lane.turn) {
		return errNoTurn
	}
	deadline, ends := ctx.Deadline()
	admitted := (!ends || time.Until(deadline) > time.Since(began)/8) && acquire(ctx, l.slots)
	if <-lane.turn; !admitted {
		return errNoTurn
	}
	release := sync.OnceFunc(func() { <-l.slots })
	timer := time.AfterFunc(slotTime, release)
	err := round()
	if !errors.Is(err, errAgain) {
		timer.Stop()
		release()
	}
	return err
}

func acquire(ctx context.Context, semaphore chan struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
