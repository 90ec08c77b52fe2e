//go:build !race

package engine

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// A race build turns on Pebble's own checks, which panic at the size that it gives the part.
func TestAPartOfAFileThatRecordsNoSizesIsRewritten(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	data := randomTables(1, 1, 1, 2000, 1000)
	left := attachSimplest(t, e, data)
	right := must(left.Split(keys.Encode(1, userKey(200))))
	check(t, left.Release())
	eventually(t, "no table has an absurd size", func() bool {
		return !slices.ContainsFunc(must(e.tablesIn(everything)), func(table pebble.SSTableInfo) bool { return table.Size > 3<<20 })
	})
	expect(t, right, data.within(right.Span()))
}

// The janitor is never started here, as if it had no room to rewrite the parts.
func TestAnAbsurdSizeMisleadsNothing(t *testing.T) {
	t.Parallel()
	disk, data := newSizedFS(50), randomTables(1, 1, 1, 2000, 1000)
	e := open(t, testConfig(disk))
	lease := attachSimplest(t, e, data)
	for cut := range 4 { // sums of such sizes wrap round, so odd and even counts differ
		span := keys.Span{Start: keys.Encode(1, userKey(cut*400)), End: keys.Encode(1, userKey(cut*400+100))}
		check(t, lease.Drop(span))
		data.replace(span, nil)
		check(t, e.Close())
		e = open(t, testConfig(disk))
		lease = must(e.Claim(keys.TableSpan(1)))
		if !slices.ContainsFunc(must(e.tablesIn(everything)), func(table pebble.SSTableInfo) bool { return table.Size > sizedTotal }) {
			t.Fatal("no size is absurd")
		}

		check(t, e.probe())
		if stored, reserve := e.dataBytes.Load(), e.volumes[0].reserved.Load(); stored <= 0 || stored > sizedTotal || reserve <= 0 {
			t.Errorf("after cut %d, the data counts as %d bytes and the reserve has %d", cut, stored, reserve)
		}
		if size, want := must(lease.Size(t.Context())), int64(len(data))*1007; !near(size.Stored, want, 3) || !near(size.Logical, want, 3) {
			t.Errorf("after cut %d, %d bytes have the size %+v", cut, want, size)
		}
		copied, _ := receiveCopy(t, must(lease.View()))
		expect(t, copied, data)
	}
	for i := range 20 { // enough flushes for Pebble to compact by itself
		key := keys.Encode(1, userKey(1990))
		data[string(key)] = string(userKey(i))
		check(t, errors.Join(lease.Put(key, userKey(i)), e.flush()))
	}
	eventually(t, "level 0 is compacted", func() bool { return e.data.Metrics().Levels[0].Sublevels < 4 })
	check(t, e.Compact(t.Context()))
	expect(t, lease, data)
}

func TestAPartOfAFileThatRecordsNoSizesHasASaneSizeBeforeAnyRewrite(t *testing.T) {
	e := open(t, testConfig(vfs.NewMem()))
	lease := attachSimplest(t, e, randomTables(1, 1, 1, 2000, 1000))
	must(lease.Split(keys.Encode(1, userKey(200))))
	check(t, lease.Release())
	if size := must(e.tablesIn(everything))[0].Size; size > 3<<20 {
		knownbug.Expect(t, "Part of another program's backup file can count as absurdly large", "bytes", fmt.Errorf("the part has %d bytes", size))
	}
}
