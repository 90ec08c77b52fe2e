package replication

import (
	"bufio"
	"errors"
	"io"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A sender whose connection has gone silent tries again on a new one, while the receiver still reads the old.
func TestANewSnapshotEndsOneThatHasStalled(t *testing.T) {
	c := three(t, 3)
	leader, follower := c.replica("a", 1).handle.replica, c.replica("c", 1).handle.replica
	var header *wire.SnapshotHeader
	var err error
	leader.g.call(func() { header, _, err = leader.capture(follower.id) })
	c.check(err)
	// receive starts a snapshot whose body never comes.
	receive := func() (ended chan error) {
		ended = make(chan error, 1)
		body, w := io.Pipe()
		t.Cleanup(func() { _ = w.Close() })
		go func() {
			ended <- follower.host.receiveSnapshot(t.Context(), bufio.NewReader(body), func(string) error { return nil }, func() { _ = w.CloseWithError(errors.New("interrupted")) })
		}()
		_, err := protodelim.MarshalTo(w, header)
		c.check(err)
		return ended
	}
	staging := func() (is bool) {
		follower.g.call(func() { is = follower.staging != nil })
		return is
	}
	stalled := receive()
	c.eventually("the first snapshot is being received", staging)
	if <-receive() == nil {
		t.Fatal("a snapshot with no body was accepted")
	}
	c.eventually("it has ended", func() bool { return len(stalled) > 0 && !staging() })
	receive()
	c.eventually("the sender's next try is being received", staging)
}
