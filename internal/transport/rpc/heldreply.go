package rpc

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

const (
	// smallReply is the size up to which a reply takes less memory than its stream, and is not worth following.
	smallReply = 2 << 10
	// One in so many of a connection's small replies is followed even so, and counts as sampleBytes for them all.
	sampleEvery = 64
	sampleBytes = sampleEvery * 2 * smallReply
)

// holdUntilSent returns what gRPC must be given to send a reply of some size, and releases t once that has left.
// gRPC cannot drop one reply that it has queued, so evicting the reply closes its connection.
func holdUntilSent(t *ticket, to caller, reply any, size int64) any {
	if size <= smallReply {
		if t.release(); to.traffic.smallReplies.Add(1)%sampleEvery != 0 {
			return reply
		}
		return newHeldReply(to, reply, holdSample(t.budget.unread, to.traffic))
	}
	if t.endWork(); t.moving.n == 0 {
		return newHeldReply(to, reply, t.release)
	}
	forget := t.budget.moving.track(message{size: t.moving.n, traffic: to.traffic, evict: to.traffic.evict})
	return newHeldReply(to, reply, func() { forget(); t.release() })
}

// holdSample counts a sampled reply. It stands for replies that are queued already, so it is tracked even if there is no room.
func holdSample(unread *transit, to *traffic) (release func()) {
	forget := unread.track(message{size: sampleBytes, traffic: to, evict: to.evict})
	room := unread.newHold()
	resize(sampleBytes, &room)
	return func() { forget(); resize(0, &room) }
}

func newHeldReply(to caller, reply any, release func()) *heldReply {
	release = sync.OnceFunc(release)
	stop := context.AfterFunc(to.open, release)
	held := &heldReply{message: reply.(proto.Message), release: func() { stop(); release() }}
	// gRPC drops a reply without a call of Put if the caller cancels just as it is queued.
	runtime.AddCleanup(held, func(release func()) { release() }, held.release)
	return held
}

// A heldReply keeps its call's ticket until it has left for the caller, or the connection has
// closed. gRPC queues a reply and ends the call at once, however slowly the caller reads.
type heldReply struct {
	message proto.Message
	release func()
}

// Get implements mem.BufferPool. It does not use gRPC's pool, whose buffers can be 32 times the size that the budget counts.
func (*heldReply) Get(length int) *[]byte {
	data := make([]byte, length, max(length, smallReply)) // gRPC does not give a smaller buffer back
	return &data
}

// Put implements mem.BufferPool. gRPC calls it when it has written the reply out or dropped it.
func (r *heldReply) Put(*[]byte) { r.release() }

// replyCodec is gRPC's codec for protocol buffers, extended to heldReply.
type replyCodec struct{ encoding.CodecV2 }

func newReplyCodec() replyCodec { return replyCodec{encoding.GetCodecV2(protocodec.Name)} }

func (c replyCodec) Marshal(value any) (mem.BufferSlice, error) {
	held, ok := value.(*heldReply)
	if !ok {
		return c.CodecV2.Marshal(value)
	}
	reply := held.message
	held.message = nil
	// The pairs of a scan's page are encoded already, and follow its other fields as they are.
	if page, ok := reply.(*api.ScanResponse); ok && len(page.ProtoReflect().GetUnknown()) > smallReply {
		encoded := []byte(page.ProtoReflect().GetUnknown())
		page.ProtoReflect().SetUnknown(nil)
		others, err := proto.Marshal(page)
		if err != nil {
			held.release()
			return nil, err
		}
		return mem.BufferSlice{mem.SliceBuffer(others), mem.NewBuffer(&encoded, held)}, nil
	}
	data := held.Get(proto.Size(reply))
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*data)[:0], reply); err != nil {
		held.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, held)}, nil
}
