package keptlog

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Raft is the coordinators' group, which replicates a State.
type Raft interface {
	// Propose returns the result of State.Apply on this coordinator.
	Propose(ctx context.Context, command []byte) (any, error)
	// Group identifies the group. Coordinators that start again from empty disks are another.
	Group() uint64
}

// Log is one coordinator's access to the keepers' log. Its methods are for the Raft leader, one at a time.
type Log struct {
	State *State
	Raft  Raft
	// Reach returns the service of a keeper.
	Reach   func(*keeperpb.Keeper) keeper.Service
	Excuses Excuses
	// Outdated, if set, fails if the owner knows of changes that the state lacks. A quorum's word then does not
	// count, and Open returns that error before it has written anything new.
	Outdated func() error
	// Large, if set, reports whether the cluster must outlast a reboot of all its machines but one. It must not block. See runs.go.
	Large func() bool
	// Self introduces this coordinator to the keepers. Stranger, if set, reports whether a leader that they name is outside its Raft group.
	Self     *keeperpb.Leader
	Stranger func(*keeperpb.Leader) bool

	// outbid is the highest epoch that has deposed this coordinator. The keeper that promised it may be
	// too slow to be heard in the next election, and would depose that one's winner too.
	outbid atomic.Uint64
	// preempt lets the simulation hold up a new term while its followers already run, as the scheduler may.
	preempt func()
}

func newID() uint64 { return rand.Uint64() | 1 }

func target(k *keeperpb.Keeper, lineage uint64) *keeperpb.Target {
	return &keeperpb.Target{Disk: k.Disk, Lineage: lineage}
}

// replicate has the coordinators apply a command, and returns the results of its entries.
func (l *Log) replicate(ctx context.Context, command []byte) ([]any, error) {
	result, err := l.Raft.Propose(ctx, command)
	if err != nil {
		return nil, err
	}
	o := result.(outcome)
	return o.results, o.err
}

func (l *Log) step(ctx context.Context, step *keeperpb.Step) ([]any, error) {
	command, err := proto.MarshalOptions{}.MarshalAppend([]byte{marker}, step)
	if err != nil {
		return nil, err
	}
	return l.replicate(ctx, command)
}

// Settle returns once no earlier proposal of this coordinator can still be applied.
func (l *Log) Settle(ctx context.Context) error {
	_, err := l.step(ctx, &keeperpb.Step{})
	return err
}

// Begin starts a new lineage from the present state, with the given keepers.
// A first lineage carries that state to the other coordinators, since no place in a log shows that theirs is the same.
func (l *Log) Begin(ctx context.Context, keepers []*keeperpb.Keeper) error {
	return l.beginFrom(ctx, l.State, keepers)
}

// beginFrom starts a new lineage from a state, and carries that to the coordinators unless they have it.
func (l *Log) beginFrom(ctx context.Context, from *State, keepers []*keeperpb.Keeper) error {
	if !HasNode(keepers) {
		return ErrNoNode
	}
	out, head := l.newRelay(ctx), l.State.Head()
	if start, write := from.offer(out.transit); head == nil || head.Id != start.GetId() {
		if err := writeCheckpoint(write, out.add); err != nil {
			return err
		}
	}
	out.step.Begin = &keeperpb.Beginning{Lineage: newID(), Keepers: keepers, PreviousId: head.GetId()}
	return out.flush()
}

// Fetch brings the coordinators up to the chosen records in a keeper's copy. A state of another lineage is replaced.
func (l *Log) Fetch(ctx context.Context, from *keeperpb.Keeper, lineage uint64) error {
	return l.fetch(ctx, from, &keeperpb.FetchRequest{Target: target(from, lineage)})
}

// CatchUp fetches the chosen records that the state lacks from whichever holder has most. Open asks only the
// keepers that the state names, and those may all have been replaced since.
func (l *Log) CatchUp(ctx context.Context, holders []Holder) error {
	head, copies := l.State.Head(), map[*keeperpb.Keeper]*keeperpb.Copy{}
	for _, h := range holders {
		copies[h.Keeper] = h.Copies[head.Lineage]
	}
	if ahead := furthest(copies, head); ahead != nil {
		return l.Fetch(ctx, ahead, head.Lineage)
	}
	return nil
}

func (l *Log) fetch(ctx context.Context, from *keeperpb.Keeper, request *keeperpb.FetchRequest) error {
	if head := l.State.Head(); head.GetLineage() == request.Target.Lineage {
		request.After = head.Index
	}
	out := l.newRelay(ctx)
	if err := l.Reach(from).Fetch(ctx, request, out.add); err != nil {
		return err
	}
	return out.flush()
}

// A relay gathers the parts of a copy into steps of about one message each, and has the coordinators apply them.
type relay struct {
	log     *Log
	ctx     context.Context
	transit uint64 // the id of the checkpoint among the parts
	step    *keeperpb.Step
	size    int // of the parts in step
}

func (l *Log) newRelay(ctx context.Context) *relay {
	return &relay{log: l, ctx: ctx, transit: newID(), step: &keeperpb.Step{}}
}

func (r *relay) add(part *keeperpb.Part) error {
	if r.size+proto.Size(part) > messageBytes {
		if err := r.flush(); err != nil {
			return err
		}
	}
	r.size += proto.Size(part)
	if record := part.GetRecord(); record != nil {
		r.step.Records = append(r.step.Records, record)
		return nil
	}
	r.step.Transit = &keeperpb.Transit{Id: r.transit, Chunks: append(r.step.Transit.GetChunks(), part.GetChunk())}
	if r.step.Load = part.GetHead(); r.step.Load != nil {
		return r.flush()
	}
	return nil
}

func (r *relay) flush() (err error) {
	if r.size > 0 || r.step.Begin != nil {
		_, err = r.log.step(r.ctx, r.step)
	}
	r.step, r.size = &keeperpb.Step{}, 0
	return err
}
