package replication

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
)

func TestASnapshotIsReadAgainFromAnyOffsetThatIsKept(t *testing.T) {
	const kept = keptChunks * chunkBytes
	data := make([]byte, 2*kept+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	buffer := &replayBuffer{source: iotest.HalfReader(bytes.NewReader(data))}
	var failure error
	from := func(offset int64) io.Reader {
		return &replayReader{buffer, offset, func(err error) { failure = err }}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for offset := int64(0); buffer.err == nil; offset = max(buffer.end-random.Int64N(kept-chunkBytes), 0) {
		got, err := io.ReadAll(io.LimitReader(from(offset), buffer.end-offset+random.Int64N(8*chunkBytes)))
		if err != nil || !bytes.HasPrefix(data[offset:], got) {
			t.Fatalf("from byte %d, %d bytes are wrong: %v", offset, len(got), err)
		}
	}
	if buffer.end != int64(len(data)) || failure != nil {
		t.Fatalf("it ended after %d bytes: %v", buffer.end, failure)
	}
	for _, offset := range []int64{0, buffer.end - kept, buffer.end + 1} {
		failure = nil
		if _, err := io.ReadAll(from(offset)); !errors.Is(err, errRestIsGone) || failure == nil {
			t.Errorf("a read from byte %d gave %v", offset, err)
		}
	}
}
