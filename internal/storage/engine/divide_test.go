package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestDivideMakesPartsOfAboutTheSize(t *testing.T) {
	const valueSize, partPairs, count = 1000, 200, 8
	e, data := openSwept(t, vfs.NewMem()), randomTables(1, 1, 2, 3000, valueSize)
	restored, written := load(t, e, keys.TableSpan(1), data.within(keys.TableSpan(1))), must(e.Claim(keys.TableSpan(2)))
	for key, value := range data.within(written.Span()) {
		check(t, written.Put([]byte(key), []byte(value)))
	}
	check(t, e.flush())
	for table, lease := range map[uint64]*Lease{1: restored, 2: written} {
		start, end := keys.Encode(table, userKey(500)), keys.Encode(table, userKey(500+partPairs*3/2))
		if edges := lease.Divide(t.Context(), keys.Span{Start: start, End: end}, count, partPairs*valueSize); len(edges) != 1 {
			t.Errorf("a part and a half of table %d has the edges %q", table, edges)
		}
		edges := lease.Divide(t.Context(), keys.Span{Start: start, End: everything.End}, count, partPairs*valueSize)
		if len(edges) != count {
			t.Errorf("table %d has %d edges", table, len(edges))
		}
		for _, edge := range edges {
			if pairs := len(data.within(keys.Span{Start: start, End: edge})); pairs < partPairs/2 || pairs > partPairs*2 {
				t.Errorf("%d pairs lie between %q and %q", pairs, start, edge)
			}
			start = edge
		}
	}
}

// The index's key between tables 255 and 256 is only the first seven bytes of the second id.
func TestDivideReturnsNoKeyThatIsShorterThanATableID(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TablesSpan(255, 2)))
	for key, value := range randomTables(1, 255, 2, 4, 200_000) {
		check(t, lease.Put([]byte(key), []byte(value)))
	}
	lease.drain()
	check(t, e.flush())
	edges := lease.Divide(t.Context(), keys.TableSpan(255), 100, 1)
	if len(edges) == 0 {
		t.Error("there are no edges")
	}
	for _, edge := range edges {
		if len(edge) <= keys.PrefixLen {
			t.Errorf("the edge %x is no key of a table", edge)
		}
	}
}
