package plan

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

// The sum is what the fifth release's own code gives.
func TestTheFifthReleasesSplitsCanBeMadeAgain(t *testing.T) {
	const want = 0x9c34a290
	sum := func(version uint32) uint32 {
		h, random := crc32.NewIEEE(), rand.New(rand.NewPCG(1, 1))
		for range 40 {
			m, largest := new(model), int64(2<<10)<<random.IntN(8)
			for range 1 + random.IntN(1500) {
				files := make([]int64, 1+random.IntN(3)*random.IntN(20))
				for i := range files {
					files[i] = 1 + random.Int64N(largest)
				}
				m.add(random.IntN(10) == 0, 2, files...)
			}
			split := m.split(Options{Nodes: 3 + random.IntN(20), Version: version})
			_, _ = fmt.Fprint(h, split.ShardSize, split.Order, split.Sections, split.Shards)
		}
		return h.Sum32()
	}
	if got := sum(FifthReleasesVersion); got != want || got == sum(Version) {
		t.Errorf("the splits sum to %#x, and those of this version to %#x", got, sum(Version))
	}
}
