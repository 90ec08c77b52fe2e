package node

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A read may fail only for a while, and on every replica at once. So what a failed read leaves behind
// is tried again until it works: a drop that could not be done, and the mark that a replica is unreadable.

// firstReread is the wait before a replica is checked again. It doubles after each failure, up to maxRecheck.
const firstReread = time.Second

// rechecks are the replicas that may be marked as unreadable, or hold the pairs of dropped tables.
type rechecks struct {
	added parallel.Signal

	mu  sync.Mutex
	due map[*replica]recheckTime
}

type recheckTime struct {
	at   time.Time
	wait time.Duration // that led to at
}

func newRechecks() *rechecks {
	return &rechecks{added: parallel.NewSignal(), due: map[*replica]recheckTime{}}
}

// add has r checked soon. It does not block.
func (c *rechecks) add(r *replica) {
	c.addAt(r, recheckTime{time.Now().Add(firstReread), firstReread})
	c.added.Send()
}

func (c *rechecks) addAt(r *replica, when recheckTime) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.due[r]; !ok || when.at.Before(old.at) {
		c.due[r] = when
	}
}

// take removes the replicas that are due, and returns when the first of the others is, or the zero time.
func (c *rechecks) take() (due map[*replica]recheckTime, next time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	due, now := map[*replica]recheckTime{}, time.Now()
	for r, when := range c.due {
		if !when.at.After(now) {
			due[r] = when
			delete(c.due, r)
		} else if next.IsZero() || when.at.Before(next) {
			next = when.at
		}
	}
	return due, next
}

// recheckReplicas checks one replica at a time, until the node closes.
func (n *node) recheckReplicas() {
	for n.ctx.Err() == nil {
		due, next := n.rechecks.take()
		for r, last := range due {
			began := time.Now()
			if err := r.recheck(); err != nil && n.ctx.Err() == nil {
				n.log.Debug("a replica still cannot be read", "shard", r.shard, "error", err)
				wait := min(2*last.wait, maxRecheck)
				n.rechecks.addAt(r, recheckTime{time.Now().Add(max(wait, recheckFactor*time.Since(began))), wait})
			}
		}
		if len(due) > 0 || !next.IsZero() && time.Until(next) <= firstReread {
			// Each take goes through all that wait, and a restore adds a thousand a second.
			parallel.Sleep(n.ctx, firstReread/10)
			continue
		}
		var timer <-chan time.Time
		if !next.IsZero() {
			timer = time.After(time.Until(next))
		}
		select {
		case <-timer:
		case <-n.rechecks.added:
		case <-n.ctx.Done():
		}
	}
}

// recheck finishes the replica's drops, and takes its mark away if all of its pairs can then be read from the disk.
func (r *replica) recheck() error {
	state := r.state.Load()
	if state == nil || r.fault.Load() != nil {
		return nil
	}
	for _, span := range state.Dropped() {
		if err := r.finishDrop(span); err != nil {
			return err
		}
	}
	r.mu.RLock()
	lease, damage := r.lease, r.unreadable.Load()
	r.mu.RUnlock()
	if lease == nil || damage == nil {
		return nil
	}
	if err := r.n.engine.Reread(r.n.ctx, lease.Span()); err != nil {
		return err
	}
	if r.unreadable.CompareAndSwap(damage, nil) {
		r.n.log.Info("a replica that could not be read has been read whole", "shard", r.shard)
		r.n.work.kick(r.shard)
	}
	return nil
}

// finishDrop removes whatever the replica still holds of some dropped tables.
func (r *replica) finishDrop(tables keys.Span) error {
	r.mu.RLock()
	lease := r.lease
	r.mu.RUnlock()
	if lease == nil || !lease.Holds(tables) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lease != lease || r.spoiled {
		return nil
	}
	if err := lease.DropAgain(tables); err != nil {
		if errors.Is(err, engine.ErrDamaged) {
			r.markUnreadable(err)
		}
		return fmt.Errorf("finish a drop: %w", err)
	}
	r.sizes.reshape()
	r.n.work.kick(r.shard)
	return nil
}
