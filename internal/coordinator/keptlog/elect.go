package keptlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// pollTimeout is how long an election waits for keepers that are reachable but slow, before it names them and starts again.
const pollTimeout = 10 * time.Second

var (
	// ErrOtherGroup means that the keepers last followed other coordinators. Taking over would be safe, but two
	// groups that did so unasked would depose each other for ever.
	ErrOtherGroup = errors.New("the catalog's keepers last followed other coordinators")
	// ErrRival means that a clone of the Raft group may lead the keepers now. It is left alone for the same reason.
	ErrRival = errors.New("the catalog's keepers have just heard from a leader that these coordinators have not met")
	// ErrClosed means that a forced recovery has left this lineage.
	ErrClosed = errors.New("a forced recovery has replaced the catalog that these coordinators hold")

	errDeposed = errors.New("the catalog's keepers follow a later leader")
)

// A question returns a keeper's answer, and the run that gave it.
type question[T any] func(context.Context, *keeperpb.Keeper) (*T, *keeperpb.Run, error)

// poll asks all the keepers at once, and returns as soon as a quorum has answered. If none does, it returns
// the answers that there are, and a *Shortfall.
func poll[T any](ctx context.Context, excuses Excuses, keepers []*keeperpb.Keeper, ask question[T]) (map[*keeperpb.Keeper]*T, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	type result struct {
		from   *keeperpb.Keeper
		answer *T
		run    *keeperpb.Run
		err    error
	}
	results := make(chan result, len(keepers))
	for _, k := range keepers {
		go func() {
			answer, run, err := ask(ctx, k)
			results <- result{k, answer, run, err}
		}()
	}
	answers, runs := map[*keeperpb.Keeper]*T{}, map[uint64]*keeperpb.Run{}
	lacking := &Shortfall{}
	for range keepers {
		if r := <-results; r.err == nil {
			answers[r.from], runs[r.from.Disk] = r.answer, r.run
		}
		if lacking = excuses.electionShortfall(keepers, runs); lacking == nil {
			return answers, nil
		}
	}
	return answers, lacking
}

// describe polls the keepers that head names for their copies.
func (l *Log) describe(ctx context.Context, head *keeperpb.Head) (map[*keeperpb.Keeper]*keeperpb.Copy, error) {
	return poll(ctx, l.Excuses, head.GetKeepers(), func(ctx context.Context, k *keeperpb.Keeper) (*keeperpb.Copy, *keeperpb.Run, error) {
		held, err := l.Reach(k).Describe(ctx, target(k, head.Lineage))
		return held, held.GetRun(), err
	})
}

// Reachable returns nil if a quorum of the keepers answers. It may be called beside the other methods.
func (l *Log) Reachable(ctx context.Context) *Shortfall {
	_, err := l.describe(ctx, l.State.Head())
	lacking, _ := errors.AsType[*Shortfall](err)
	return lacking
}

// elect returns a term in which the state holds the whole log, and no earlier leader's record can still be chosen.
func (l *Log) elect(ctx context.Context, takeOver bool) (*term, error) {
	for {
		head := l.State.Head()
		epoch, proposed, err := l.campaign(ctx, head, takeOver)
		if err != nil {
			return nil, err
		}
		if epoch == 0 {
			continue
		}
		t := l.newTerm(ctx, epoch)
		if proposed != nil {
			_, err = t.write(proposed)
		}
		if err == nil && len(proposed.GetKeepers()) > 0 {
			// Its first proposer may have written on with the new keepers, so they must be asked too.
			t.end(nil)
			continue
		}
		if err == nil && l.Outdated != nil {
			err = l.Outdated() // only now, since a node may have acted on the record that was just finished
		}
		if err == nil {
			_, err = t.write(t.next())
		}
		if err != nil {
			t.end(err)
			return nil, err
		}
		return t, nil
	}
}

// campaign has a quorum promise a new epoch for the record after head. It returns that epoch, and the record
// that an earlier leader may have had chosen there. The epoch is zero if head was out of date, and the state has advanced.
func (l *Log) campaign(ctx context.Context, head *keeperpb.Head, takeOver bool) (epoch uint64, proposed *keeperpb.Record, _ error) {
	// Looking first keeps a leader that cannot win from deposing one that has.
	copies, lacking := l.describe(ctx, head)
	latest := &keeperpb.Copy{Group: l.Raft.Group()}
	var rival *keeperpb.Leader
	for _, c := range copies {
		if c.Active != nil && l.Stranger != nil && l.Stranger(c.Active) {
			rival = c.Active
		}
		if c.Promised > latest.Promised || c.Promised == latest.Promised && c.Group == l.Raft.Group() {
			latest = c
		}
	}
	switch ahead := furthest(copies, head); {
	case latest.Promised == keeper.Closed:
		return 0, nil, ErrClosed
	case latest.Group != l.Raft.Group() && !takeOver:
		return 0, nil, ErrOtherGroup
	case rival != nil && !takeOver:
		return 0, nil, fmt.Errorf("%w: %s at %s", ErrRival, rival.Name, rival.Address)
	case ahead != nil:
		return 0, nil, l.Fetch(ctx, ahead, head.Lineage)
	case lacking != nil:
		return 0, nil, lacking
	}

	epoch = max(latest.Promised, head.Epoch, l.outbid.Load()) + 1
	promises, err := poll(ctx, l.Excuses, head.Keepers, func(ctx context.Context, k *keeperpb.Keeper) (*keeperpb.PromiseReply, *keeperpb.Run, error) {
		reply, err := l.Reach(k).Promise(ctx, &keeperpb.PromiseRequest{Target: target(k, head.Lineage), Epoch: epoch, Group: l.Raft.Group(), Next: head.Index + 1})
		if err == nil && !reply.Granted {
			err = l.deposedBy(reply.Copy)
		}
		return reply, reply.GetCopy().GetRun(), err
	})
	if err != nil {
		return 0, nil, err
	}
	var accepted uint64
	clear(copies)
	for k, reply := range promises {
		if copies[k] = reply.Copy; reply.Proposed != nil && keeper.Follows(head, reply.Proposed) && reply.Copy.Accepted > accepted {
			proposed, accepted = reply.Proposed, reply.Copy.Accepted
		}
	}
	if ahead := furthest(copies, head); ahead != nil {
		return 0, nil, l.Fetch(ctx, ahead, head.Lineage)
	}
	return epoch, proposed, nil
}

// furthest returns the keeper that knows the most chosen records past head, or nil if none knows any.
func furthest(copies map[*keeperpb.Keeper]*keeperpb.Copy, head *keeperpb.Head) (best *keeperpb.Keeper) {
	index := head.Index
	for k, c := range copies {
		if c.GetChosen().GetIndex() > index {
			best, index = k, c.Chosen.Index
		}
	}
	return best
}

// deposedBy notes a copy that shows a later leader, and returns the error for it.
func (l *Log) deposedBy(c *keeperpb.Copy) error {
	if c.Promised == keeper.Closed {
		return ErrClosed
	}
	l.outbid.Store(max(l.outbid.Load(), c.Promised))
	return errDeposed
}
