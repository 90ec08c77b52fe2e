package idmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAMapAgreesWithAHashMapAndFreesItsPages(t *testing.T) {
	var m Map[int]
	model, random := map[uint64]*int{}, rand.New(rand.NewPCG(1, 2))
	anyID := func() uint64 { return random.Uint64N(3)<<40 + bookIDs - pageIDs + random.Uint64N(3*pageIDs) }
	for i := range 20_000 {
		if id := anyID(); random.IntN(2) == 0 {
			model[id] = &i
			m.Set(id, &i)
		} else {
			delete(model, id)
			m.Set(id, nil)
		}
		if id := anyID(); m.Get(id) != model[id] || m.Len() != len(model) {
			t.Fatalf("step %d: id %d has %v of %d values, want %v of %d", i, id, m.Get(id), m.Len(), model[id], len(model))
		}
	}
	for id := range maps.Keys(model) {
		m.Set(id, nil)
	}
	if len(m.books) > 0 {
		t.Errorf("an empty map keeps %d books", len(m.books))
	}
}
