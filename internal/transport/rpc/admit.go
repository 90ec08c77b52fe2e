package rpc

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/bounds"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// Every call passes these steps, each before it costs what the next one counts:
//
//  1. The caller's credentials must allow the method. Nothing more is asked of the cluster's internal calls.
//  2. Its connection must have room for another open call.
//  3. The request's length must be within its type's bounds, and the budget must have room for it to arrive.
//  4. Its fields must be within their bounds, and the budget must have room for its weight. Only then is it decoded.
//  5. Its handler takes room for what it reads; see room.go.
//  6. Its reply counts until it has been sent.

var kvPrefix = "/" + api.KV_ServiceDesc.ServiceName + "/"

// ErrBusy refuses a call for which the budget has no room. It is fit for a client.
var ErrBusy = (&api.Failure{Reason: api.Reason_REASON_UNAVAILABLE, RetryAfterMs: 250}).Errorf(
	"unavailable: the node has too many bytes of requests in flight; try again")

func sizeOf(message any) int64 {
	m, _ := message.(proto.Message)
	return int64(proto.Size(m))
}

// admitting returns a copy of a service whose calls pass the steps above.
func (s *Server) admitting(desc *grpc.ServiceDesc) *grpc.ServiceDesc {
	admitting, prefix := *desc, "/"+desc.ServiceName+"/"
	admitting.Methods, admitting.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		m := &admittedMethod{server: s, name: prefix + method.MethodName, handler: method.Handler, kv: prefix == kvPrefix}
		if m.name == api.KV_Get_FullMethodName || m.name == api.KV_GetMany_FullMethodName || m.name == api.KV_Scan_FullMethodName {
			m.replies = newReplySizes()
		}
		admitting.Methods[i].Handler = m.serve
	}
	for i, stream := range desc.Streams {
		if m := (&admittedMethod{server: s, name: prefix + stream.StreamName, streamHandler: stream.Handler}); access.Needs(m.name, nil) != access.Internal {
			admitting.Streams[i].Handler = m.serveStream
		}
	}
	return &admitting
}

type admittedMethod struct {
	server        *Server
	name          string
	kv            bool
	handler       grpc.MethodHandler
	streamHandler grpc.StreamHandler
	replies       *replySizes // only for KV's reads

	describe sync.Once // sets bounds, once a request shows its type
	bounds   *bounds.Request
}

// newTicket returns an empty ticket of the budget that a caller's calls of the method draw on.
func (m *admittedMethod) newTicket(from caller) *ticket {
	switch role := from.pass.grant.Role; {
	case !m.kv:
		return m.server.besidesKV[role].newTicket(from.shares.besidesKV)
	case role == trust.Node:
		return m.server.fromNodes.newTicket(from.shares.kv)
	default:
		return m.server.fromClients.newTicket(from.shares.kv)
	}
}

// open returns the ticket of a new call. What a node passes on has been counted there, so it may open any number.
func (m *admittedMethod) open(from caller) (*ticket, error) {
	t := m.newTicket(from)
	if from.pass.grant.Role != trust.Node && !t.toOpen() {
		t.release()
		return nil, ErrBusy
	}
	return t, nil
}

// refuse counts a call that ends before its interceptor, which counts the others.
func (m *admittedMethod) refuse(err error) error {
	if err != nil {
		m.server.calls.WithLabelValues(m.name, status.Code(err).String()).Inc()
	}
	return err
}

func (m *admittedMethod) serve(impl any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
	from, right := callerOf(ctx), access.NeedsAtLeast(m.name)
	if err := m.server.authorize(ctx, right, func(g *access.Grant) error { return g.Require(right, m.name) }); err != nil {
		return nil, m.refuse(err)
	}
	if right == access.Internal {
		return m.handler(impl, ctx, decode, next)
	}
	t, err := m.open(from)
	if err != nil {
		return nil, m.refuse(err)
	}
	if m.kv {
		m.server.noteArrival(ctx, from.traffic)
		m.server.serving.Add(1)
		defer m.server.serving.Add(-1)
	}
	var size int64
	receive := func(request any) error { return m.refuse(notReceived(m.receive(ctx, t, request))) }
	reply, err := m.handler(impl, ctx, receive, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		return next(ctx, request, info, func(ctx context.Context, request any) (reply any, err error) {
			if m.replies != nil {
				reply, size, err = m.read(ctx, t, request, handler)
				return reply, err
			}
			reply, err = handler(context.WithValue(ctx, roomKey{}, &room{ticket: t}), request)
			// A call that may have changed something is answered even so, since ErrBusy says that nothing was done.
			if size = sizeOf(reply); !t.toAnswer(ctx, size) && !right.Changes() {
				return nil, ErrBusy
			}
			return reply, err
		})
	})
	if err != nil {
		t.release()
		return nil, err
	}
	return holdUntilSent(t, from, reply, size), nil
}

// receive reads a request, and takes room for its weight before it decodes it. It returns io.EOF if the caller sends no more.
func (m *admittedMethod) receive(ctx context.Context, t *ticket, into any) error {
	request := into.(proto.Message)
	m.describe.Do(func() { m.bounds = bounds.For(request.ProtoReflect().Descriptor()) })
	size, err := receiveLength(ctx)
	if err != nil {
		return err
	}
	if err := m.bounds.CheckSize(size); err != nil {
		return err
	}
	if !t.toReceive(ctx, size) || m.kv && !t.toOwnCall(ctx, size) {
		return ErrBusy
	}
	data, err := receiveUnlessEvicted(ctx, t.budget, size)
	if err != nil {
		return err
	}
	if t.weight, err = m.bounds.Weigh(data); err != nil {
		return err
	}
	// Other calls than KV's may wait for hours, so they take none of the few calls that are worked on.
	switch {
	case !m.kv:
		err = busyUnless(t.toDecode(ctx))
	case m.replies != nil:
		err = busyUnless(t.toDecode(ctx) && t.toCall(ctx))
	default:
		err = busyUnless(t.toCall(ctx) && t.toWrite(ctx))
	}
	if err != nil {
		return err
	}
	t.arrived()
	return decodeRequest(data, request)
}

func busyUnless(admitted bool) error {
	if admitted {
		return nil
	}
	return ErrBusy
}

// read runs a read's handler, and leaves t with room to send the reply, whose size it returns too.
func (m *admittedMethod) read(ctx context.Context, t *ticket, request any, handler grpc.UnaryHandler) (any, int64, error) {
	r := &room{ticket: t, replies: m.replies, table: request.(interface{ GetTable() string }).GetTable()}
	for ctx := context.WithValue(ctx, roomKey{}, r); ; {
		reply, err := handler(ctx, request)
		size := sizeOf(reply)
		if err == nil || api.ReasonOf(err) == api.Reason_REASON_NO_SUCH_KEY {
			m.replies.note(r.table, size)
		}
		if t.toSend(size) {
			return reply, size, err
		}
		// A reply that does not fit is dropped and read again, as keeping it while waiting would hold uncounted memory.
		if r.least, r.kept = size, 0; !r.take(ctx, 0) {
			return nil, 0, ErrBusy
		}
	}
}

// serveStream runs inside guardStream, which has checked the caller.
func (m *admittedMethod) serveStream(impl any, stream grpc.ServerStream) error {
	t, err := m.open(callerOf(stream.Context()))
	if err != nil {
		return err
	}
	defer t.release()
	admitted := &admittedStream{ServerStream: stream, method: m}
	context.AfterFunc(stream.Context(), func() { admitted.keep(nil) })
	return m.streamHandler(impl, admitted)
}

// An admittedStream gives each message a ticket of its own, since a handler may outlast its call.
type admittedStream struct {
	grpc.ServerStream
	method *admittedMethod
	sent   bool

	mu      sync.Mutex
	request *ticket // of the last request
}

// keep replaces the last request's ticket.
func (s *admittedStream) keep(t *ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.request != nil {
		s.request.release()
	}
	s.request = t
}

func (s *admittedStream) RecvMsg(request any) error {
	s.keep(nil)
	ctx, m := s.Context(), s.method
	t := m.newTicket(callerOf(ctx))
	err := m.receive(ctx, t, request)
	if s.keep(t); ctx.Err() != nil {
		s.keep(nil)
	}
	if err != nil {
		return err
	}
	return m.server.admitRequest(ctx, access.Needs(m.name, nil), m.name, request)
}

func (s *admittedStream) SendMsg(reply any) error {
	// Later pages wait for as long as the caller likes. A listing that is refused here can go on from its last name.
	if s.sent && s.method.name == api.Directory_ListTables_FullMethodName && !s.park() {
		return ErrBusy
	}
	s.sent = true
	to, size := callerOf(s.Context()), sizeOf(reply)
	t := s.method.newTicket(to)
	if !t.toAnswer(s.Context(), size) {
		return ErrBusy
	}
	return s.ServerStream.SendMsg(holdUntilSent(t, to, reply, size))
}

func (s *admittedStream) park() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.request == nil || s.request.toPark(0)
}
