package rpc

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

var (
	kvPrefix = "/" + api.KV_ServiceDesc.ServiceName + "/"
	// ErrBusy refuses a call for which the budget has no room. It is fit for a client.
	ErrBusy = (&api.Failure{Reason: api.Reason_REASON_UNAVAILABLE, RetryAfterMs: 250}).Errorf(
		"unavailable: the node has too many bytes of requests in flight; try again")
)

func sizeOf(message any) int64 {
	m, _ := message.(proto.Message)
	return int64(proto.Size(m))
}

// admitting returns a copy of a service whose calls are admitted by their bytes before their requests
// are received, and whose reads are admitted again by the bytes that they are expected to return.
func (s *Server) admitting(desc *grpc.ServiceDesc) *grpc.ServiceDesc {
	admitting := *desc
	admitting.Methods = slices.Clone(desc.Methods)
	for i, method := range desc.Methods {
		m := &admittedMethod{server: s, name: kvPrefix + method.MethodName, handler: method.Handler}
		if m.name == api.KV_Get_FullMethodName || m.name == api.KV_GetMany_FullMethodName || m.name == api.KV_Scan_FullMethodName {
			m.replies = newReplySizes()
		}
		admitting.Methods[i].Handler = m.serve
	}
	return &admitting
}

type admittedMethod struct {
	server  *Server
	name    string
	handler grpc.MethodHandler
	replies *replySizes // nil for a write, whose reply is small
}

func (m *admittedMethod) serve(impl any, ctx context.Context, _ func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
	m.server.serving.Add(1)
	defer m.server.serving.Add(-1)
	from, b := callerOf(ctx), m.server.fromClients
	if from.pass.grant.Role == trust.Node {
		b = m.server.fromNodes
	}
	t := b.newTicket(from.share)
	receive := func(request any) error {
		err := m.receive(ctx, t, request)
		if err != nil {
			m.server.calls.WithLabelValues(m.name, status.Code(err).String()).Inc()
		}
		return err
	}
	reply, err := m.handler(impl, ctx, receive, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if m.replies == nil {
			return next(ctx, request, info, handler)
		}
		return next(ctx, request, info, func(ctx context.Context, request any) (any, error) { return m.read(ctx, t, request, handler) })
	})
	if err != nil || t.moving.n == 0 {
		t.release()
		return reply, err
	}
	t.endWork()
	release := sync.OnceFunc(t.release)
	stop := context.AfterFunc(from.open, release)
	held := &heldReply{message: reply.(proto.Message), release: func() { stop(); release() }}
	// gRPC drops a reply without a call of Put if the caller cancels just as it is queued.
	runtime.AddCleanup(held, func(release func()) { release() }, held.release)
	return held, nil
}

// receive reads a request, and takes room to work on it before it decodes it, which makes a copy.
// A read's bytes stay counted as moving until it takes room for its reply.
func (m *admittedMethod) receive(ctx context.Context, t *ticket, request any) error {
	data, err := receiveRequest(ctx, func(size int64) bool { return t.toReceive(ctx, size) })
	if err != nil {
		return err
	}
	if !t.toCall(ctx) || m.replies == nil && !t.toWork(ctx, int64(len(data))) {
		return ErrBusy
	}
	t.arrived()
	if err := checkFieldCount(data); err != nil {
		return err
	}
	return notReceived(proto.Unmarshal(data, request.(proto.Message)))
}

// read runs a read's handler, and leaves t with room to send the reply.
func (m *admittedMethod) read(ctx context.Context, t *ticket, request any, handler grpc.UnaryHandler) (any, error) {
	table := request.(interface{ GetTable() string }).GetTable()
	room := &replyRoom{ticket: t, least: sizeOf(request)}
	room.take = func() bool { return t.toRead(ctx, room.least, m.replies.expect(table)) }
	for ctx := context.WithValue(ctx, replyRoomKey{}, room); ; {
		reply, err := handler(ctx, request)
		size := sizeOf(reply)
		if err == nil || api.ReasonOf(err) == api.Reason_REASON_NO_SUCH_KEY {
			m.replies.note(table, size)
		}
		if t.toSend(size) {
			return reply, err
		}
		// A reply that does not fit is dropped and read again, as keeping it while waiting would hold uncounted memory.
		if room.least = size; !room.take() {
			return nil, ErrBusy
		}
	}
}

type replyRoomKey struct{}

// replyRoom lets a read's handler take room for its reply.
type replyRoom struct {
	ticket *ticket
	least  int64
	take   func() bool
}

// WithRoomForReply runs fetch, which brings a reply's bytes into memory from the disk, once the budget has room
// for them. A handler calls it after its other waits, and from one goroutine, and returns at once if it succeeds.
// If fetch fails, the room is given back. Where ctx is not that of a read which a Server serves, it only runs fetch.
func WithRoomForReply(ctx context.Context, fetch func() error) error {
	room, ok := ctx.Value(replyRoomKey{}).(*replyRoom)
	if !ok {
		return fetch()
	}
	err := ErrBusy
	if room.take() && room.ticket.toFetch(ctx) {
		err = fetch()
	}
	if err != nil {
		room.ticket.toSend(0)
	}
	return err
}

// WithRoomToForward is WithRoomForReply for a reply that comes from another node. forward must pass the options to
// its call, which then refuses a reply that is far past its room. It is run again, with room for any reply.
func WithRoomToForward(ctx context.Context, forward func(...grpc.CallOption) error) error {
	room, ok := ctx.Value(replyRoomKey{}).(*replyRoom)
	if !ok {
		return forward()
	}
	for room.take() {
		// A window's worth arrives whether it is wanted or not.
		most := min(room.ticket.working.n+allowance+streamWindow, MaxMessage)
		err := forward(grpc.MaxCallRecvMsgSize(int(most)))
		if err != nil {
			room.ticket.toSend(0)
		}
		if status.Code(err) != codes.ResourceExhausted || most == MaxMessage {
			return err
		}
		room.least = MaxMessage
	}
	return ErrBusy
}

// WithoutReplyRoom returns a context for the calls that make up one forward of WithRoomToForward. They take no room of their own.
func WithoutReplyRoom(ctx context.Context) context.Context {
	return context.WithValue(ctx, replyRoomKey{}, nil)
}

// A heldReply keeps its call's ticket until it has left for the caller, or the connection has
// closed. gRPC queues a reply and ends the call at once, however slowly the caller reads.
type heldReply struct {
	message proto.Message
	release func()
}

// Get implements mem.BufferPool. It does not use gRPC's pool, whose buffers can be 32 times the size that the budget counts.
func (*heldReply) Get(length int) *[]byte {
	data := make([]byte, length)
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
	data := held.Get(proto.Size(held.message))
	_, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*data)[:0], held.message)
	if held.message = nil; err != nil {
		held.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, held)}, nil
}
