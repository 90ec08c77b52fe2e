package manifest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
)

func TestLargeChangeSetsAreMeasuredThemselves(t *testing.T) {
	sets := make([]changeSet, 100_000)
	for i := range sets {
		sets[i] = changeSet{most: 1000, stored: 500, extents: 1, position: int64(i)}
	}
	const large = 12_345
	sets[large].most = 1 << 20
	runs := similarRuns(sets)
	if len(runs) > 2*mostSamples || len(runs) < mostSamples/2 || len(slices.Concat(runs...)) != len(sets) {
		t.Errorf("%d runs have %d sets", len(runs), len(slices.Concat(runs...)))
	}
	if !slices.ContainsFunc(runs, func(run []changeSet) bool { return len(run) == 1 && middleOf(run).position == large }) {
		t.Error("the large set is not measured by itself")
	}
	if middle := middleOf(sets[:101]).position; middle != 50 {
		t.Errorf("the middle of 101 is %d", middle)
	}
}

func TestAPartOfTheRecordsGivesTheirSizeAsATable(t *testing.T) {
	const count, size = 4000, 1000
	records := func(yield func(*backup.Record) bool) {
		value, noise := make([]byte, size), rand.NewChaCha8([32]byte{})
		for i := range count {
			if i >= count/2 { // only the first half compresses
				_, _ = noise.Read(value) // never fails
			}
			if !yield(&backup.Record{Key: fmt.Appendf(nil, "%06d", i), Value: value}) {
				return
			}
		}
	}
	for _, budget := range []int64{2 * count * size, count * size / 3} {
		got, err := tableSize(budget, records)
		if must(t, err); got < count*size*45/100 || got > count*size*55/100 {
			t.Errorf("with a budget of %d, it is %d", budget, got)
		}
	}
}
