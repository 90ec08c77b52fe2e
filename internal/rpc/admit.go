package rpc

import (
	"context"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/trust"
)

// sizeHeader carries the length of a request, which gRPC tells a server only by receiving it.
// A request without one counts as the largest possible until it has arrived.
const sizeHeader = "longshore-request-bytes"

var (
	kvPrefix = "/" + api.KV_ServiceDesc.ServiceName + "/"
	errBusy  = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the node has too many bytes of requests in flight; try again")
)

func declareSize(ctx context.Context, method string, request any) context.Context {
	if !strings.HasPrefix(method, kvPrefix) {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, sizeHeader, strconv.FormatInt(sizeOf(request), 10))
}

func declaredSize(ctx context.Context) int64 {
	if values := metadata.ValueFromIncomingContext(ctx, sizeHeader); len(values) == 1 {
		if size, err := strconv.ParseUint(values[0], 10, 31); err == nil {
			return min(int64(size), MaxMessage)
		}
	}
	return MaxMessage
}

func sizeOf(message any) int64 {
	m, _ := message.(proto.Message)
	return int64(proto.Size(m))
}

// admitting returns a copy of a service whose calls are admitted by their bytes before their requests
// are received. A call whose reply is larger than the allowance must be safe to repeat.
func (s *Server) admitting(desc *grpc.ServiceDesc) *grpc.ServiceDesc {
	admitting := *desc
	admitting.Methods = slices.Clone(desc.Methods)
	for i, method := range desc.Methods {
		m := &admittedMethod{server: s, name: kvPrefix + method.MethodName, handler: method.Handler}
		m.expected.Store(MaxMessage)
		admitting.Methods[i].Handler = m.serve
	}
	return &admitting
}

type admittedMethod struct {
	server  *Server
	name    string
	handler grpc.MethodHandler
	// expected is the room that a call sets aside for its reply. It jumps to the size of a larger
	// reply, and falls by an eighth with each smaller one.
	expected atomic.Int64
}

func (m *admittedMethod) serve(impl any, ctx context.Context, receive func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
	from, b := callerOf(ctx), m.server.fromClients
	if from.role == trust.Node {
		b = m.server.fromNodes
	}
	declared, expected := declaredSize(ctx), m.expected.Load()
	t := b.admit(ctx, max(declared, expected), declared)
	if t == nil {
		m.server.calls.WithLabelValues(m.name, codes.Unavailable.String()).Inc()
		return nil, errBusy
	}
	var size int64
	run := func(ctx context.Context, request any, handler grpc.UnaryHandler) (any, error) {
		if !t.resize(max(sizeOf(request), expected)) {
			return nil, errBusy
		}
		for {
			reply, err := handler(ctx, request)
			size = sizeOf(reply)
			if old := m.expected.Load(); max(size, old) > allowance {
				m.expected.Store(max(size, old-old/8))
			}
			if t.resize(size) {
				return reply, err
			}
			// The reply is dropped and made again, as a call that kept it while waiting would hold uncounted memory.
			t.release()
			if t = b.admit(ctx, size, 0); t == nil {
				return nil, errBusy
			}
		}
	}
	reply, err := m.handler(impl, ctx, receive, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		return next(ctx, request, info, func(ctx context.Context, request any) (any, error) { return run(ctx, request, handler) })
	})
	if err != nil || size <= allowance {
		t.release()
		return reply, err
	}
	release := sync.OnceFunc(t.release)
	stop := context.AfterFunc(from.open, release)
	held := &heldReply{message: reply.(proto.Message), release: func() { stop(); release() }}
	// gRPC drops a reply without a call of Put if the caller cancels just as it is queued.
	runtime.AddCleanup(held, func(release func()) { release() }, held.release)
	return held, nil
}

// A heldReply keeps its call's ticket until it has left for the caller, or the connection has
// closed. gRPC queues a reply and ends the call at once, however slowly the caller reads.
type heldReply struct {
	message proto.Message
	release func()
}

// Get implements mem.BufferPool.
func (*heldReply) Get(length int) *[]byte { return mem.DefaultBufferPool().Get(length) }

// Put implements mem.BufferPool. gRPC calls it when it has written the reply out or dropped it.
func (r *heldReply) Put(data *[]byte) {
	mem.DefaultBufferPool().Put(data)
	r.release()
}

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
