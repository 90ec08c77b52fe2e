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

	// outbid is the highest epoch that has deposed this coordinator. The keeper that promised it may be
	// too slow to be heard in the next election, and would depose that one's winner too.
	outbid atomic.Uint64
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
func (l *Log) Begin(ctx context.Context, keepers []*keeperpb.Keeper) error {
	_, err := l.step(ctx, &keeperpb.Step{Begin: &keeperpb.Beginning{Lineage: newID(), Keepers: keepers, PreviousId: l.State.Head().GetId()}})
	return err
}

// Fetch brings the coordinators up to the chosen records in a keeper's copy. A state of another lineage is replaced.
func (l *Log) Fetch(ctx context.Context, from *keeperpb.Keeper, lineage uint64) error {
	return l.fetch(ctx, from, &keeperpb.FetchRequest{Target: target(from, lineage)})
}

func (l *Log) fetch(ctx context.Context, from *keeperpb.Keeper, request *keeperpb.FetchRequest) error {
	if head := l.State.Head(); head.GetLineage() == request.Target.Lineage {
		request.After = head.Index
	}
	transit, step, size := newID(), &keeperpb.Step{}, 0
	flush := func() (err error) {
		if size > 0 {
			_, err = l.step(ctx, step)
		}
		step, size = &keeperpb.Step{}, 0
		return err
	}
	err := l.Reach(from).Fetch(ctx, request, func(part *keeperpb.Part) error {
		if size+proto.Size(part) > messageBytes {
			if err := flush(); err != nil {
				return err
			}
		}
		size += proto.Size(part)
		if record := part.GetRecord(); record != nil {
			step.Records = append(step.Records, record)
			return nil
		}
		step.Transit = &keeperpb.Transit{Id: transit, Chunks: append(step.Transit.GetChunks(), part.GetChunk())}
		if step.Load = part.GetHead(); step.Load != nil {
			return flush()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return flush()
}
