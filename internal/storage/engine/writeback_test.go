package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachChunkIsWrittenBackOnceItsLastByteIsWritten(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 1 + random.Int64N(5*chunkSize)
		var writes [][2]int64
		for at := int64(0); at < size; {
			length := min(1+random.Int64N(chunkSize>>random.IntN(6)*2), size-at)
			writes, at = append(writes, [2]int64{at, length}), at+length
		}
		random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
		c := chunks{size: chunkSize}
		var flushed []int64
		for i, w := range writes {
			for _, start := range c.add(w[0], w[1], size) {
				unwritten := slices.ContainsFunc(writes[i+1:], func(later [2]int64) bool { return later[0] < start+chunkSize && start < later[0]+later[1] })
				if unwritten || slices.Contains(flushed, start) {
					t.Fatalf("seed %d: the chunk at %d is written back early, or twice", seed, start)
				}
				flushed = append(flushed, start)
			}
		}
		if want := (size + chunkSize - 1) / chunkSize; int64(len(flushed)) != want || len(c.partial) > 0 {
			t.Fatalf("seed %d: %d of %d chunks were written back", seed, len(flushed), want)
		}
	}
}
