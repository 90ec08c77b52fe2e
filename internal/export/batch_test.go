package export

import (
	"bytes"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/pairs"
)

func TestALargeValueOfControlCharactersWaitsAtItsOwnSize(t *testing.T) {
	pair := client.Pair{Key: []byte("k"), Value: make([]byte, 2*largeValue)}
	b, err := newBatch("t", []client.Pair{pair})
	if err != nil || b.size != int64(1+len(pair.Value)) || cap(b.lines) > 0 {
		t.Fatalf("it counts %d bytes, and holds %d of lines: %v", b.size, cap(b.lines), err)
	}
	var out bytes.Buffer
	want, _ := pairs.Append(nil, pairs.Record{Table: "t", Key: pair.Key, Value: pair.Value})
	if err := b.writeTo(&out, "t"); err != nil || !bytes.Equal(out.Bytes(), want) {
		t.Errorf("it printed %d bytes of %d: %v", out.Len(), len(want), err)
	}
}
