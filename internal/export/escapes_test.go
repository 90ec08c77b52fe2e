package export

import (
	"bytes"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/knownbug"
	"github.com/longshore-db/longshore/internal/pairs"
)

// A whole window of such pages can arrive before the gate knows the size of any.
func TestAWindowOfPagesOfControlCharactersFitsTheReadAhead(t *testing.T) {
	knownbug.Open(t, "`export` can take about 1 GiB of memory if values of up to 1 MiB are mostly control characters")
	for name, page := range map[string][]client.Pair{
		"one value":   {{Key: []byte("k"), Value: make([]byte, largeValue-1000)}},
		"many values": slices.Repeat([]client.Pair{{Key: []byte("k"), Value: make([]byte, 1000)}}, 1000),
		"many keys":   slices.Repeat([]client.Pair{{Key: make([]byte, 1000), Value: []byte("v")}}, 1000),
	} {
		b, err := newBatch("t", page)
		if held := max(b.size, int64(cap(b.lines))); err != nil || held*widestWindow > readAhead || b.size < 1000*1000 {
			t.Errorf("%s: a page counts %d bytes, and holds %d of lines: %v", name, b.size, cap(b.lines), err)
		}
		var want []byte
		for _, pair := range page {
			want, _ = pairs.Append(want, pairs.Record{Table: "t", Key: pair.Key, Value: pair.Value})
		}
		var out bytes.Buffer
		if err := b.writeTo(&out, "t"); err != nil || !bytes.Equal(out.Bytes(), want) {
			t.Errorf("%s: it printed %d bytes of %d: %v", name, out.Len(), len(want), err)
		}
	}
}
