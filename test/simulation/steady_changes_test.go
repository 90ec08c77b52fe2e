package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	create = api.ChangeTableRequest_ACTION_CREATE
	drop   = api.ChangeTableRequest_ACTION_DROP
	rename = api.ChangeTableRequest_ACTION_RENAME
)

// A flow is a world in which table changes arrive between every report and the decision on it.
// It begins each round as early as the leader allows.
type flow struct {
	*world
	actions []api.ChangeTableRequest_Action // one of each arrives at every step
	idle    []string                        // tables that no change is under way for
	waiting []*pb.Command                   // for the next round
	begun   []*api.ChangeTableRequest
	done    int
	named   int
	inRound *decide.Decider // the leader whose round is under way, if any
}

// newFlow makes so many tables for the flow to drop and rename.
func newFlow(w *world, tables int, actions ...api.ChangeTableRequest_Action) *flow {
	f := &flow{world: w, actions: actions}
	for range tables {
		f.idle = append(f.idle, f.newName())
		if err := w.change(create, f.idle[len(f.idle)-1], ""); err != nil {
			w.t.Fatal(err)
		}
	}
	w.rest()
	return f
}

func (f *flow) newName() string {
	f.named++
	return fmt.Sprint("flow-", f.named)
}

func (f *flow) ask(action api.ChangeTableRequest_Action, name string) *api.ChangeTableRequest {
	r := &api.ChangeTableRequest{Action: action, Name: name, NewName: f.newName(), Token: f.rng.Uint64(), Since: f.catalog.Revision()}
	f.waiting = append(f.waiting, &pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: r}}})
	return r
}

func (f *flow) step() {
	f.hear()
	for _, action := range f.actions {
		if action == create {
			f.ask(create, f.newName())
		} else if len(f.idle) > 1 {
			f.ask(action, f.idle[0])
			f.idle = f.idle[1:]
		}
	}
	for {
		f.beginRound()
		next := f.decider.Next()
		if next.RoundEnded {
			f.inRound = nil
		}
		if f.commit(next.Commands); next.Wait > 0 {
			break
		}
	}
	f.begun = slices.DeleteFunc(f.begun, f.advance)
}

func (f *flow) beginRound() {
	if f.inRound == f.decider || len(f.waiting) == 0 {
		return
	}
	commands := f.waiting
	for _, command := range commands {
		if change := command.GetChangeTable(); change != nil {
			change.Nodes = balance.NewRound(f.view).Team(0)
		}
	}
	f.waiting, f.inRound = nil, f.decider
	for i, err := range f.apply(commands...) {
		switch change := commands[i].GetChangeTable(); {
		case errors.Is(err, catalog.ErrBusy), errors.Is(err, catalog.ErrStale):
			f.waiting = append(f.waiting, commands[i])
		case err != nil:
			f.t.Fatalf("%v: %v", commands[i], err)
		case change != nil:
			f.begun = append(f.begun, change.Request)
		}
	}
	f.decider.BeginRound(commands)
}

// advance reports whether the catalog has finished a change, and asks for a created table's trace if so.
func (f *flow) advance(r *api.ChangeTableRequest) bool {
	if !f.finished(r) {
		return false
	}
	f.done++
	switch r.Action {
	case create:
		f.waiting = append(f.waiting, &pb.Command{Kind: &pb.Command_MarkTable{MarkTable: f.catalog.Named(r.Name).Id}})
		f.idle = append(f.idle, r.Name)
	case rename:
		f.idle = append(f.idle, r.NewName)
	}
	return true
}

func (f *flow) finished(r *api.ChangeTableRequest) bool {
	id, begun := f.catalog.Changed(r.Token)
	t := f.catalog.Table(id)
	return begun && (t == nil || t.State == pb.TableRecord_READY)
}

// within fails unless done holds within so many steps of the flow.
func (f *flow) within(steps int, what string, done func() bool) {
	f.t.Helper()
	for ; !done(); steps-- {
		if steps == 0 {
			f.t.Fatalf("never saw %s while changes arrived; %d are done, %d have begun and %d wait", what, f.done, len(f.begun), len(f.waiting))
		}
		f.step()
	}
}

func (f *flow) restore(id string, steps int, sizes ...int64) {
	f.t.Helper()
	job := f.submit(id, sizes)
	f.within(steps, "the job succeed", func() bool { return job.State == pb.JobRecord_SUCCEEDED })
}

func TestNothingStarvesInASteadyFlowOfTableChanges(t *testing.T) {
	for _, action := range []api.ChangeTableRequest_Action{create, drop, rename} {
		t.Run(action.String(), func(t *testing.T) {
			f := newFlow(newWorld(t, 1, 6, 3), 400, action)
			f.within(20, "ten changes finish", func() bool { return f.done >= 10 })

			// The job's one shard has to move to the nodes of the changing shard, and merge with it.
			f.restore("small", 60, 30<<10)

			leaving := f.catalog.Home().Replicas[0].Node
			f.must(&pb.Command{Kind: &pb.Command_SetNodeState{SetNodeState: &pb.SetNodeState{Name: leaving, State: pb.NodeRecord_DRAINING}}})
			f.within(60, "the node drain", func() bool { return len(f.catalog.Holding(leaving).Shards) == 0 })

			f.restore("large", 200, 300<<20)
			r := f.ask(rename, "large/0000000")
			f.within(20, "a table of many shards renamed", func() bool { return f.finished(r) })
		})
	}
}

// The shard has a leader and members that run, but never reports an order as carried out.
func TestAStuckShardDoesNotHoldUpOtherTablesChanges(t *testing.T) {
	w := newWorld(t, 2, 3, 1)
	w.finish(w.submit("a", []int64{100 << 20, 100 << 20}))
	f := &flow{world: w}
	for s := range w.catalog.ShardsIn(keys.TableSpan(w.catalog.Named("a/0000000").Id)) {
		w.deaf = s.Id
	}
	stuck := f.ask(rename, "a/0000000")
	f.step()
	other := f.ask(rename, "a/0000001")
	f.within(15, "the other table renamed", func() bool { return f.finished(other) })
	if f.finished(stuck) {
		t.Error("a rename finished without one of its shards")
	}
}

func TestAShardOnFullDisksDelaysNoRound(t *testing.T) {
	w := newWorld(t, 2, 3, 1)
	w.finish(w.submit("a", []int64{100 << 20}))
	f := &flow{world: w}
	for s := range w.catalog.ShardsIn(keys.TableSpan(w.catalog.Named("a/0000000").Id)) {
		w.deaf = s.Id
		for _, r := range s.Replicas[1:] {
			w.nodes[r.Node].disk.state = pb.DiskReport_FULL
		}
	}
	f.ask(rename, "a/0000000")
	if f.step(); len(f.begun) != 1 || f.inRound != nil {
		t.Errorf("%d changes have begun, and their round has ended: %v", len(f.begun), f.inRound == nil)
	}
}

// A measurement takes longer than a round. That a drop leaves its middle standing is tested in package node.
func TestAShardSplitsWhileItsTablesAreSteadilyDropped(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	f := newFlow(w, 400, drop)
	f.step()
	home, steps := w.catalog.Home(), 0
	w.weigh = func(s *pb.Shard) *pb.Sizes {
		if steps++; steps < 8 {
			return nil
		}
		return &pb.Sizes{Stored: 2 * s.SplitSize, Logical: 2 * s.SplitSize, Middle: keys.TableSpan(w.catalog.Named("flow-399").Id).Start}
	}
	f.within(100, "the shard split", func() bool { return w.catalog.Shard(home.Id).Split != nil })
}

// Nodes and leaders fail for a while. The flow never stops.
func TestSteadyChangesThroughFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	// With seed 148 the job ends beside one small shard. Seed 2294 once doubled a shard up as a merge made room.
	for _, seed := range append(firstSeeds(*seeds), 148, 2294) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4+int(seed%7), 1+int(seed%4))
			f := newFlow(w, 10, create, drop, rename)
			job := w.submit("a", w.heavyTail(20, 30<<20))
			for range 60 {
				switch n := w.nodes[w.names[w.rng.IntN(len(w.names))]]; w.rng.IntN(12) {
				case 0:
					w.stop(n)
				case 1, 2, 3, 4:
					w.start(n)
				case 5:
					w.elect()
				}
				f.step()
				w.checkCatalog()
			}
			for _, name := range w.names {
				w.start(w.nodes[name])
			}
			f.within(400, "the job succeed", func() bool { return job.State == pb.JobRecord_SUCCEEDED })
			f.restore("small", 200, 30<<10)
			f.actions = nil
			f.within(40, "every change finish", func() bool { return len(f.waiting)+len(f.begun) == 0 })
			w.rest()
			w.checkCatalog()
			w.checkEven()
		})
	}
}
