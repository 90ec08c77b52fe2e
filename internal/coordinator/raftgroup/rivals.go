package raftgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
)

// Two rebuilds are rivals if nodes have followed only one, and the other was made from a copy that had missed it.
// Their gens then say nothing about which has the later changes, so neither takes the other's roster for its gen.
// The followed one wins once it has a leader. Less will not do, since a coordinator can know of a group whose every copy
// is lost. If it gets none, nodes follow the other, and gens decide again.

// The first node is kept from a rebuild this long while a coordinator is silent, and while a rival answers but has no leader.
const (
	silentTimeout = 3 * time.Second
	rivalTimeout  = 10 * time.Second
)

var errRival = errors.New("the catalog was rebuilt, and other coordinators may hold one that nodes have followed since")

// prevails reports whether two rosters are rivals, of which nodes have followed a. Either may be nil.
func prevails(a, b *quorumpb.Roster) bool {
	return a.GetFollowed() && b.GetDisplacedGen() != 0 && !b.Followed && a.Group == b.Group &&
		a.Rebuilt != b.Rebuilt && a.Rebuilt != b.DisplacedRebuilt && a.Gen > b.DisplacedGen
}

// lastUsed returns the gen and the last rebuild of the latest roster that nodes may have followed, as far as r knows.
// A rebuild that none has followed knows no more than the roster that it displaced.
func lastUsed(r *quorumpb.Roster) (gen, rebuilt uint64) {
	if r.DisplacedGen != 0 && !r.Followed {
		return r.DisplacedGen, r.DisplacedRebuilt
	}
	return r.Gen, r.Rebuilt
}

// yieldToRival makes this coordinator's rebuild void if the leader of a rival that prevails has answered the last greeting.
func (q *Quorum) yieldToRival() error {
	for _, address := range q.addresses() {
		answer := q.peers.outcome(address).answer
		if !answer.GetLeading() {
			continue
		}
		if yielded, err := q.store.giveWay(answer.Roster); err != nil {
			return err
		} else if yielded {
			q.log.Error("other coordinators are at work with the catalog, from another `longshore recover --catalog` that nodes have followed; "+
				"this one gives up its copy and joins them", "leader", answer.Self.GetName())
		}
	}
	return nil
}

// MarkFollowed, on the leader, must succeed before a node follows the given rebuild. It fails if that is no longer
// the group's last, for a while if a rival may be starting, or as Propose does.
func (q *Quorum) MarkFollowed(ctx context.Context, rebuild uint64) error {
	for {
		roster := q.store.Roster()
		switch {
		case roster.Rebuilt != rebuild:
			return errRival
		case roster.Followed:
			return nil
		case q.awaitsRival(roster):
			return errRival
		}
		next := following(roster, "")
		next.Followed = true
		if err := q.replaceRoster(ctx, roster, next); !errors.Is(err, errRosterChanged) {
			return err
		}
	}
}

// awaitsRival reports whether nodes must wait: for a silent coordinator, which may have been started together with them,
// or for a rival that prevails to elect a leader.
func (q *Quorum) awaitsRival(roster *quorumpb.Roster) bool {
	q.firstAsked.CompareAndSwap(nil, new(time.Now()))
	waited := time.Since(*q.firstAsked.Load())
	return slices.ContainsFunc(q.addresses(), func(address string) bool {
		answer := q.peers.outcome(address).answer
		if answer == nil {
			q.pool.DialOnce(address)
			return waited < silentTimeout
		}
		return prevails(answer.Roster, roster) && waited < rivalTimeout
	})
}
