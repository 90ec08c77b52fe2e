package rpc

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

// The budget counts a queued reply by its size, so it must take no more.
func TestAQueuedReplyTakesOnlyItsOwnSize(t *testing.T) {
	for _, size := range []int{MaxMessage / 2, allowance + 1, 1<<20 + 1} {
		message, released := &api.GetResponse{Value: make([]byte, size)}, false
		queued, err := newReplyCodec().Marshal(&heldReply{message: message, release: func() { released = true }})
		if err != nil {
			t.Fatal(err)
		}
		if taken := cap(queued[0].ReadOnlyData()); taken != proto.Size(message) {
			t.Errorf("a reply of %d bytes takes %d", proto.Size(message), taken)
		}
		if queued.Free(); !released {
			t.Errorf("a reply of %d bytes keeps its room once it has left", size)
		}
	}
}
