package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// The second of three files holds keys 4 to 7.
func TestBothHalvesAreCopiedWhereverASplitCutsAFile(t *testing.T) {
	t.Parallel()
	const valueSize = 20_000
	data := randomTables(1, 1, 1, 12, valueSize)
	for at := 4; at <= 8; at++ {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			left, _ := attachWhole(t, openSwept(t, vfs.NewMem()), data, 4)
			right := must(left.Split(keys.Encode(1, userKey(at))))
			for _, half := range []*Lease{left, right} {
				want := data.within(half.Span())
				copied, disk := receiveCopy(t, must(half.View()))
				expect(t, copied, want)
				if stored := tableBytes(disk); !near(stored, int64(len(want))*valueSize, 10) {
					t.Errorf("a copy of %d pairs takes %d bytes", len(want), stored)
				}
			}
		})
	}
}

func TestACopyCanTravelAsPairsAlone(t *testing.T) {
	t.Parallel()
	lease, data := changedLease(t, openSwept(t, vfs.NewMem()))
	var stream bytes.Buffer
	check(t, must(lease.View()).StreamPairs(t.Context(), &stream))
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	copied := must(e.Claim(lease.Span()))
	check(t, copied.Install(must(e.Stage(t.Context(), &stream, space.Loads))))
	if expect(t, copied, data); filesIn(disk, packDir, packSuffix) != nil {
		t.Error("a file travelled as it is")
	}
}
