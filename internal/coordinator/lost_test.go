package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// groups carries out a catalog's orders with the shards' own state machine.
type groups struct {
	testLeader
	states map[uint64]*shard.State
}

func (g groups) carryOut() {
	for s := range g.catalog.ShardsFrom(nil) {
		state := g.states[s.Id]
		if state == nil || state.Due(s) == nil {
			continue
		}
		change, err := state.Apply(s.Id, state.Due(s), g.states[s.Absorb.GetRight()])
		if err != nil {
			g.t.Fatal(err)
		}
		if g.states[s.Id] = change.State; change.Right != nil {
			g.states[s.Split.Right] = change.Right
		} else if change.Absorbed {
			delete(g.states, s.Absorb.Right)
		}
	}
}

// next completes one order, and reports whether there was any.
func (g groups) next() bool {
	for s := range g.catalog.Layout().ShardsFrom(nil) {
		switch {
		case s.Freeze != nil && !g.catalog.Absorbing(s):
			g.apply(&pb.Command{Kind: &pb.Command_CommitMerge{CommitMerge: catalog.At(s)}})
			return true
		case s.Freeze == nil && !s.Settled:
			g.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(s)}}})
			return true
		}
	}
	return false
}

// serves reports whether a node that still knows t as it was would serve the key.
func (g groups) serves(t *pb.TableRecord, key []byte) bool {
	for s := range g.catalog.ShardsFrom(nil) {
		waived := slices.ContainsFunc(s.Fences, func(f *pb.Fence) bool { return f.Waived && f.Table == t.Id && f.Version > t.Version })
		for _, id := range []uint64{s.Id, s.Split.GetRight()} {
			state := g.states[id]
			if state != nil && state.Span.Contains(key) && !waived && !errors.Is(state.Admit(key, t.Version), shard.ErrFenced) {
				return true
			}
		}
	}
	return false
}

// The middle one of three tables is split through, or lies right of a merge. Its shards are given up
// at each step of that, the table is changed, and then their disks return.
func TestAnOldNameIsFencedInAShardThatWasLostWhileItReshaped(t *testing.T) {
	for _, action := range []api.ChangeTableRequest_Action{rename, drop} {
		for kind, steps := range map[string]int{"split": 2, "merge": 4} {
			for step := range steps {
				t.Run(fmt.Sprint(action, "/", kind, "/", step), func(t *testing.T) {
					l := newTestLeader(t)
					home := l.create("old")
					l.create("last")
					g, table := groups{l, map[uint64]*shard.State{home.Id: {Span: home.Span()}}}, l.view.Named("old")
					split := &pb.BeginSplit{At: catalog.At(home), Key: keys.Encode(table.Id, []byte("m"))}
					if kind == "merge" {
						split.Key = keys.Encode(table.Id, nil)
					}
					l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
					if kind == "merge" {
						g.carryOut()
						g.next()
						pair := slices.Collect(l.catalog.ShardsFrom(nil))
						merge := &pb.BeginMerge{Left: catalog.At(pair[0]), Right: catalog.At(pair[1])}
						l.apply(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: merge}})
					}
					for _, advance := range []func(){g.carryOut, func() { g.next() }, g.carryOut}[:step] {
						advance()
					}

					for s := range l.catalog.Layout().ShardsIn(keys.TableSpan(table.Id)) {
						l.apply(&pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}})
					}
					if l.mustChange(action, "old", "new"); l.view.Named("old") != nil {
						t.Fatal("the change waits for a lost shard")
					}
					check := func() {
						for _, key := range []string{"a", "z"} {
							if g.serves(table, keys.Encode(table.Id, []byte(key))) {
								t.Fatalf("the old name serves key %s in %v", key, slices.Collect(l.catalog.ShardsFrom(nil)))
							}
						}
					}
					for more := true; more; more = g.next() {
						check()
						g.carryOut()
						check()
					}
					for s := range l.catalog.ShardsFrom(nil) {
						if s.Lost || len(s.Fences) > 0 {
							t.Errorf("at rest: %v", s)
						}
					}
				})
			}
		}
	}
}
