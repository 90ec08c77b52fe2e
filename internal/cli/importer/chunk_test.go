package importer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAChunkSortsAsItsRecordsCompare(t *testing.T) {
	for seed := range uint64(30) {
		random, c := rand.New(rand.NewPCG(seed, 0)), new(chunk)
		pieces := []string{"\x00", "\x00\x00\x00\x00\x00", "a", "\xff", "prefix", strings.Repeat("long", 70)}[:2+seed%5]
		for _, rank := range random.Perm(1 << (seed % 14)) {
			var key []byte
			for range random.IntN(6) {
				key = append(key, pieces[random.IntN(len(pieces))]...)
			}
			c.add(int64(rank-100), "tt"[:1+random.IntN(2)], key, []byte("value"))
		}
		want := slices.SortedFunc(slices.Values(c.order), func(a, b uint32) int { return record(c.arena[a:]).compare(c.arena[b:]) })
		if c.sort(); !slices.Equal(c.order, want) {
			t.Errorf("seed %d gave another order", seed)
		}
	}
}
