package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// Table changes begin in rounds; package decide says why, and when a round ends.

// roundSize bounds the changes in a round, and so the time for which it holds the catalog's lock.
const roundSize = 512

// A roundRequest is a step of a table change that waits for the next round.
type roundRequest struct {
	// commands is called as the round begins, without the lock.
	commands func() []*pb.Command
	// outcome has room for the result of committing them.
	outcome chan error
}

// proposeInRound is propose for commands that change tables. ctx ends only the wait for a round.
// A caller that waits costs nothing, however many there are.
func (l *leader) proposeInRound(ctx context.Context, commands func() []*pb.Command) error {
	request := roundRequest{commands, make(chan error, 1)}
	select {
	case l.roundRequests <- request:
		return <-request.outcome
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		return l.notLeader()
	}
}

// runRounds answers roundRequests, in order of arrival, until the leadership ends.
func (l *leader) runRounds() {
	for {
		select {
		case first := <-l.roundRequests:
			l.runRound(first)
		case <-l.ctx.Done():
			return
		}
	}
}

// runRound holds naming until the round has ended, so that a backup's cut finds no rename half done.
func (l *leader) runRound(first roundRequest) {
	l.naming.Lock()
	defer l.naming.Unlock()
	commands := l.commitRound(l.withWaiting(first))
	l.change(func() { l.decider.BeginRound(commands) })
	l.wake.Send()
	select {
	case <-l.roundEnded:
	case <-l.ctx.Done():
	}
}

// withWaiting returns first and the requests that wait behind it, up to roundSize.
func (l *leader) withWaiting(first roundRequest) []roundRequest {
	requests := []roundRequest{first}
	for len(requests) < roundSize {
		select {
		case r := <-l.roundRequests:
			requests = append(requests, r)
		default:
			return requests
		}
	}
	return requests
}

// commitRound commits the requests' commands, gives each request its outcome, and returns the commands.
func (l *leader) commitRound(requests []roundRequest) []*pb.Command {
	lists := make([][]*pb.Command, len(requests))
	for i, r := range requests {
		lists[i] = r.commands()
	}
	commands := slices.Concat(lists...)
	errs := l.proposeEach(commands)
	for i, r := range requests {
		r.outcome <- errors.Join(errs[:len(lists[i])]...)
		errs = errs[len(lists[i]):]
	}
	return commands
}

// awaitChange is await for a table change that began at the given time. The longer one has waited,
// the less often it looks, so that the many that pile up behind a stuck shard do not all wake at each entry.
func (l *leader) awaitChange(ctx context.Context, began time.Time, done func() bool) error {
	const prompt, share = 250 * time.Millisecond, 8
	early, cancel := context.WithDeadline(ctx, began.Add(prompt))
	defer cancel()
	for l.await(early, done) != nil { // once early has ended, it looks only once
		if err := cmp.Or(l.ctx.Err(), ctx.Err()); err != nil {
			return err
		}
		parallel.Sleep(ctx, min(time.Since(began)/share, beat))
	}
	return nil
}
