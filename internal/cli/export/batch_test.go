package export

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func TestALargeValueOfControlCharactersWaitsAtItsOwnSize(t *testing.T) {
	pair := client.Pair{Key: []byte("k"), Value: make([]byte, 2*largeValue)}
	b, err := newBatch("t", []client.Pair{pair})
	if err != nil || b.size != int64(1+len(pair.Value)+pairFrame) || cap(b.lines) > 0 {
		t.Fatalf("it counts %d bytes, and holds %d of lines: %v", b.size, cap(b.lines), err)
	}
	var out bytes.Buffer
	want, _ := jsonl.Append(nil, jsonl.Record{Table: "t", Key: pair.Key, Value: pair.Value})
	if err := b.writeTo(&out, "t"); err != nil || !bytes.Equal(out.Bytes(), want) {
		t.Errorf("it printed %d bytes of %d: %v", out.Len(), len(want), err)
	}
}

// A whole window of such pages can arrive before the gate knows the size of any.
func TestAWindowOfPagesOfControlCharactersFitsTheReadAhead(t *testing.T) {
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
			want, _ = jsonl.Append(want, jsonl.Record{Table: "t", Key: pair.Key, Value: pair.Value})
		}
		var out bytes.Buffer
		if err := b.writeTo(&out, "t"); err != nil || !bytes.Equal(out.Bytes(), want) {
			t.Errorf("%s: it printed %d bytes of %d: %v", name, out.Len(), len(want), err)
		}
	}
}

func TestAWindowOfPagesOfALongNamedTableFitsTheReadAhead(t *testing.T) {
	page := slices.Repeat([]client.Pair{{Key: []byte("k")}}, 16_000)
	for _, table := range []string{strings.Repeat("t", 500), strings.Repeat(`"`, 40)} {
		if b, err := newBatch(table, page); err != nil || max(b.size, int64(cap(b.lines)))*widestWindow > readAhead {
			t.Errorf("a page of %q counts %d bytes, and holds %d of lines: %v", table, b.size, cap(b.lines), err)
		}
	}
}
