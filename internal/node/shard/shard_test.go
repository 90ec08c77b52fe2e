package shard

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

const tables = 12

var userKeys = []string{"a", "b", "c"}

// A piece is one shard in the model, with the pairs that its changes leave it.
type piece struct {
	id     uint64
	state  *State
	pairs  map[string]bool
	orders []*pb.ShardOrder
}

// world plays the catalog. versions is the naive truth.
type world struct {
	*testing.T
	rand     *rand.Rand
	gen      uint64
	pieces   []*piece // in key order
	versions map[uint64]uint64
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, rand: rand.New(rand.NewPCG(seed, 1)), gen: 1, versions: map[uint64]uint64{}}
	first := &piece{id: 1, state: &State{Span: keys.TablesSpan(1, tables)}, pairs: map[string]bool{}}
	for table := range uint64(tables) {
		for _, key := range userKeys {
			first.pairs[string(keys.Encode(table+1, []byte(key)))] = true
		}
	}
	w.pieces = []*piece{first}
	return w
}

// order gives the i'th piece an order, perhaps twice under different gens, as
// when the record changes before the order has been reported done.
func (w *world) order(i int, build func() *pb.ShardOrder) {
	for range 1 + w.rand.IntN(2) {
		w.gen++
		order := build()
		order.Gen = w.gen
		w.apply(i, order)
		w.pieces[i].orders = append(w.pieces[i].orders, order)
	}
}

func (w *world) apply(i int, order *pb.ShardOrder) {
	p := w.pieces[i]
	var right *State
	if p.state.Absorbs(order) {
		right = w.pieces[i+1].state
	}
	change, err := p.state.Apply(p.id, order, right)
	if err != nil {
		w.Fatal(err)
	}
	if change.Absorbed {
		maps.Copy(p.pairs, w.pieces[i+1].pairs)
		w.pieces = slices.Delete(w.pieces, i+1, i+2)
	}
	maps.DeleteFunc(p.pairs, func(key string, _ bool) bool {
		return slices.ContainsFunc(change.Drop, func(span keys.Span) bool { return span.Contains([]byte(key)) })
	})
	if change.Right != nil {
		half := &piece{id: order.Split.Right, state: change.Right, pairs: maps.Clone(p.pairs)}
		maps.DeleteFunc(half.pairs, func(key string, _ bool) bool { return !change.Right.Span.Contains([]byte(key)) })
		maps.DeleteFunc(p.pairs, func(key string, _ bool) bool { return half.pairs[key] })
		w.pieces = slices.Insert(w.pieces, i+1, half)
	}
	if p.state, err = Unmarshal(change.State.Marshal()); err != nil || !reflect.DeepEqual(p.state, change.State) {
		w.Fatalf("%+v was stored and read back as %+v, %v", change.State, p.state, err)
	}
}

func (w *world) step() {
	i := w.rand.IntN(len(w.pieces))
	p, table := w.pieces[i], 1+w.rand.Uint64N(tables)
	switch w.rand.IntN(8) {
	case 0:
		w.fence(table, pb.Tombstone)
	case 1:
		if w.versions[table] != pb.Tombstone {
			w.fence(table, w.versions[table]+1)
		}
	case 2, 3, 4:
		split := &pb.Split{Key: keys.Encode(table, []byte([]string{"", "b", "c"}[w.rand.IntN(3)])), Right: w.gen + 1}
		w.order(i, func() *pb.ShardOrder { return &pb.ShardOrder{Split: split} })
	case 5, 6:
		if i+1 == len(w.pieces) {
			return
		}
		right := w.pieces[i+1]
		w.order(i+1, func() *pb.ShardOrder { return &pb.ShardOrder{Freeze: &pb.Freeze{Left: p.id}} })
		if err := right.state.Admit(right.state.Span.Start, pb.Tombstone); !errors.Is(err, ErrFrozen) {
			w.Fatalf("a frozen shard answered %v", err)
		}
		if w.rand.IntN(3) == 0 {
			w.order(i+1, func() *pb.ShardOrder { return &pb.ShardOrder{} })
			return
		}
		absorb := &pb.Absorb{Right: right.id, FrozenGen: right.state.FrozenGen(), End: right.state.Span.End}
		w.order(i, func() *pb.ShardOrder { return &pb.ShardOrder{Absorb: absorb} })
	case 7:
		// The catalog deletes a shard that has no tables left, which leaves a gap.
		if len(p.pairs) == 0 && len(w.pieces) > 1 && w.allDropped(p.state.Span) {
			w.pieces = slices.Delete(w.pieces, i, i+1)
		}
	}
}

func (w *world) allDropped(span keys.Span) bool {
	first, last := span.Tables()
	for table := first; table <= last; table++ {
		if w.versions[table] != pb.Tombstone {
			return false
		}
	}
	return true
}

func (w *world) fence(table, version uint64) {
	w.versions[table] = version
	for i, p := range w.pieces {
		if p.state.Span.Overlaps(keys.TableSpan(table)) {
			w.order(i, func() *pb.ShardOrder { return &pb.ShardOrder{Fences: []*pb.Fence{{Table: table, Version: version}}} })
		}
	}
}

func (w *world) check() {
	for table := uint64(1); table <= tables; table++ {
		version := w.versions[table]
		for _, user := range userKeys {
			key := keys.Encode(table, []byte(user))
			var admitted, held int
			for _, p := range w.pieces {
				if version > 0 && p.state.Admit(key, min(version-1, 100)) == nil {
					w.Fatalf("shard %d admits a stale version of table %d", p.id, table)
				}
				if p.state.Admit(key, min(version, 100)) == nil {
					admitted++
				}
				if p.pairs[string(key)] {
					held++
				}
			}
			if want := map[bool]int{true: 0, false: 1}[version == pb.Tombstone]; admitted != want || held != want {
				w.Fatalf("key %x is admitted by %d shards and held by %d, want %d", key, admitted, held, want)
			}
		}
	}
	for _, p := range w.pieces {
		for _, old := range p.orders {
			if change, err := p.state.Apply(p.id, old, nil); change != nil || err != nil {
				w.Fatalf("a repeat of %v gave %+v, %v", old, change, err)
			}
		}
	}
}

func TestOrdersAgainstANaiveModel(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := newWorld(t, seed)
			for range 80 {
				w.step()
				w.check()
			}
		})
	}
}

func TestDroppedTablesStayCompact(t *testing.T) {
	const count = 5000
	order := &pb.ShardOrder{Gen: 1}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		order.Fences = append(order.Fences, &pb.Fence{Table: uint64(i + 1), Version: pb.Tombstone})
	}
	change, err := (&State{Span: keys.TablesSpan(1, count+1)}).Apply(1, order, nil)
	if err != nil {
		t.Fatal(err)
	}
	if size := len(change.State.Marshal()); !reflect.DeepEqual(change.Drop, []keys.Span{keys.TablesSpan(1, count)}) || size > 40 {
		t.Fatalf("dropped %x, leaving a state of %d bytes", change.Drop, size)
	}
}

func TestAbsorbNeedsTheFrozenNeighbour(t *testing.T) {
	left := &State{Span: keys.TableSpan(1)}
	order := &pb.ShardOrder{Gen: 9, Absorb: &pb.Absorb{Right: 2, FrozenGen: 7, End: keys.TableSpan(2).End}}
	for name, right := range map[string]*State{
		"missing":            nil,
		"not frozen":         {Span: keys.TableSpan(2), Gen: 8},
		"an earlier freeze":  {Span: keys.TableSpan(2), Gen: 5, FrozenFor: 1},
		"frozen for another": {Span: keys.TableSpan(2), Gen: 7, FrozenFor: 3},
		"another span":       {Span: keys.TablesSpan(2, 2), Gen: 7, FrozenFor: 1},
	} {
		if _, err := left.Apply(1, order, right); err == nil {
			t.Errorf("absorbed a neighbour that is %s", name)
		}
	}
}

func TestDue(t *testing.T) {
	fences := []*pb.Fence{{Table: 1, Version: 1}}
	for name, c := range map[string]struct {
		state  State
		record *pb.Shard
		due    bool
	}{
		"a seal":             {State{}, &pb.Shard{Gen: 5}, false},
		"at rest":            {State{}, &pb.Shard{Gen: 5, Published: true, Settled: true}, false},
		"a fence":            {State{}, &pb.Shard{Gen: 5, Fences: fences}, true},
		"a fence, applied":   {State{Gen: 5}, &pb.Shard{Gen: 5, Fences: fences}, false},
		"a thaw":             {State{Gen: 4, FrozenFor: 1}, &pb.Shard{Gen: 5, Published: true, Settled: true}, true},
		"a freeze withdrawn": {State{Gen: 3}, &pb.Shard{Gen: 5, Published: true}, true},
	} {
		if due := c.state.Due(c.record) != nil; due != c.due {
			t.Errorf("%s: due is %v", name, due)
		}
	}
}

func TestOnlyAnEndThatNoOrderExplainsShowsAMissedReshaping(t *testing.T) {
	at := func(table uint64) []byte { return keys.TableSpan(table).Start }
	state := &State{Span: keys.Span{Start: at(2), End: at(5)}, Gen: 7}
	for what, test := range map[string]struct {
		record *pb.Shard
		lacks  bool
	}{
		"a split":                      {&pb.Shard{Gen: 8, Start: at(2), End: at(4)}, true},
		"a merge":                      {&pb.Shard{Gen: 8, Start: at(2), End: at(6)}, true},
		"a merge before the next":      {&pb.Shard{Gen: 8, Start: at(2), End: at(6), Absorb: &pb.Absorb{End: at(7)}}, true},
		"a move":                       {&pb.Shard{Gen: 8, Start: at(2), End: at(5)}, false},
		"an older record":              {&pb.Shard{Gen: 6, Start: at(2), End: at(6)}, false},
		"a split that is repeated":     {&pb.Shard{Gen: 8, Start: at(2), End: at(6), Split: &pb.Split{Key: at(5)}}, false},
		"a merge that is repeated":     {&pb.Shard{Gen: 8, Start: at(2), End: at(4), Absorb: &pb.Absorb{End: at(5)}}, false},
		"the record of a split's left": {&pb.Shard{Gen: 8, Start: at(1), End: at(6)}, false},
		"a recovery":                   {&pb.Shard{Gen: 8, Start: at(2), End: at(6), Survivor: &pb.Survivor{}}, false},
	} {
		if test.record.Published = true; state.LacksReshaping(test.record) != test.lacks {
			t.Errorf("%s: got %t", what, !test.lacks)
		}
	}
}

func TestRaisingOneFenceIsAsRaisingMany(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var f fences
		for range 30 {
			table, version := random.Uint64N(12), random.Uint64N(4)
			want := f.raise([]run{{table, table + 1, version}})
			if f = f.raiseOne(table, version); !slices.Equal(f, want) {
				t.Fatalf("got %v, want %v", f, want)
			}
		}
	}
}
