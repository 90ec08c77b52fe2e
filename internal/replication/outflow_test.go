package replication

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/longshore-db/longshore/internal/replication/wire"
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

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestASnapshotGoesOnAfterItsConnectionBreaks(t *testing.T) {
	c := three(t, 3, realBeat)
	c.put(2, strings.Repeat("x", 1<<20))
	leader, receiver := c.replica("a", 1).handle, c.process("c").host
	var header *wire.SnapshotHeader
	var image Image
	var err error
	leader.call(func() { header, image, err = leader.replica.capture(3) })
	c.check(err)
	defer image.Close()
	var stream bytes.Buffer
	c.check(writeSnapshot(t.Context(), &stream, header, image))

	// The second half is held back until the connection has broken.
	broken := make(chan struct{})
	first := bytes.NewReader(stream.Next(stream.Len() / 2))
	rest := readerFunc(func(p []byte) (int, error) { <-broken; return stream.Read(p) })
	var breaks atomic.Int32
	o := &outflow{to: leader.host.findPeer("c"), id: 7, buffer: replayBuffer{source: io.MultiReader(first, rest)}, broke: func(error) { breaks.Add(1) }}
	o.slot, err = o.to.takeSendSlot(t.Context())
	c.check(err)
	defer o.slot.release()
	outcome := make(chan error, 1)
	go func() { outcome <- o.send(t.Context()) }()
	c.eventually("the connection is broken", func() bool {
		if found, ok := receiver.inflows.Load("7"); ok && found.(*inflow).sender.Load() != nil {
			found.(*inflow).interruptPart()
			return true
		}
		return false
	})
	close(broken)
	// That is said only of a snapshot that was read to its end.
	const arrived = "c refused: its replica did not need the snapshot, or did not get all of it"
	if err := <-outcome; breaks.Load() == 0 || err == nil || err.Error() != arrived {
		t.Errorf("after %d breaks: %v", breaks.Load(), err)
	}
}
