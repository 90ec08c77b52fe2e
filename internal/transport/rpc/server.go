// Package rpc carries all of a cluster's traffic over mutual TLS.
//
// A process has one Server on one port, for gRPC and for plain HTTP, and one Pool of connections to
// the others. A Leader sends calls to whichever coordinator leads.
//
// The pool checks whom each address leads to and whether that is of its cluster, replaces silent connections, and
// goes through a third member while a direct path is broken. Nothing above it deals with broken paths.
//
// The first server that a request reaches checks the caller's certificate against package access, and forwards the
// request under its own. A process's claim to be a node or coordinator is checked against its certificate too
// (identity.go).
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
	shared "github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/version"
)

// MaxMessage is the size of the largest gRPC message, which leaves room for a 16 MiB value.
const MaxMessage = 20 << 20

const (
	// TLS already buffers a whole record, and a process may have hundreds of connections.
	readBuffer = 4 << 10
	// Fixed windows bound what a stream may have in flight and spare gRPC its bandwidth probes.
	streamWindow     = 1 << 20
	connectionWindow = 4 << 20
	// callerWindow is streamWindow for the requests of all but members. That much of each arrives before any budget
	// can refuse it, so it is the least that gRPC allows. Reading an admitted request opens the window for the rest.
	callerWindow = 64 << 10
	// streamWorkers goroutines are reused for calls, so that each call need not grow a new stack. Further calls get their own.
	streamWorkers = 96
	// maxHeaders bounds a call's metadata, which its allowance has to cover.
	maxHeaders = allowance / 2
	// maxStreams is above the calls that a connection may have open, so that it is told why one is refused.
	maxStreams = 2 * maxOpen

	handshakeTimeout = 20 * time.Second
	acceptPause      = 50 * time.Millisecond

	protocolGRPC = "h2"
	protocolHTTP = "http/1.1"
	// protocolOpening begins with an rpcpb.Opening, which says what follows. Pools offer it.
	protocolOpening = "longshore"
)

// Server serves gRPC and HTTP/1.1 on one port, to holders of the cluster's certificates.
// Register services and handlers before calling Serve.
type Server struct {
	folder   *trust.Folder
	tls      *tls.Config
	expires  time.Time // of the certificate
	log      *slog.Logger
	grpc     *grpc.Server
	http     *http.Server
	mux      *http.ServeMux
	registry *prometheus.Registry
	calls    *prometheus.CounterVec
	refused  prometheus.Counter
	crowded  prometheus.Counter
	slots    slots
	passes   passes
	serving  atomic.Int64 // KV calls in progress
	// memberGRPC serves the connections of nodes and coordinators, and grpc all others. They differ only in their windows.
	memberGRPC *grpc.Server
	// takingCalls counts the gRPC connections on which a new call may yet arrive. Drain waits hearLimit for them.
	takingCalls atomic.Int64
	hearLimit   time.Duration
	// Requests that nodes forward have a budget of their own. In a shared one, forwarders could
	// take all of it and wait for each other.
	fromClients, fromNodes *budget
	// Each role has a budget for its other calls, so that clients cannot crowd out operators.
	besidesKV map[trust.Role]*budget

	normalizeURL func(string) (string, error) // nil until SetURLCheck

	cluster atomic.Uint64 // zero until SetCluster
	members sync.Map      // the cluster of each open *accepted that has stated one

	self Member // zero, and pool nil, until Introduce
	pool *Pool
	link *shared.Link // nil until ShareLink

	gate        *version.Gate // nil until CheckVersions
	run         uint64        // that of the process's own pool
	logMismatch rate.Sometimes
	logDenied   rate.Sometimes
	logEvicted  rate.Sometimes

	ctx    context.Context // ends at Close
	cancel context.CancelFunc

	mu      sync.Mutex     // orders additions to running against cancel
	running sync.WaitGroup // Serve, handshakes and HTTP handlers
}

// NewServer returns a server with gRPC reflection and health, /healthz, /metrics and /debug/pprof/.
func NewServer(folder *trust.Folder, log *slog.Logger) *Server {
	s := &Server{folder: folder, tls: folder.ServerTLS(), expires: folder.Expires, log: log, mux: http.NewServeMux(), registry: prometheus.NewRegistry()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.hearLimit, s.run = hearLimit, rand.Uint64()|1
	s.passes.open, s.passes.seen, s.logDenied.Interval = map[*pass]struct{}{}, map[string][]string{}, 10*time.Second
	s.slots.descriptors, s.slots.memory = limits.Descriptors, limits.Memory()
	s.fromClients, s.fromNodes = newBudget(s.slots.memory), newBudget(s.slots.memory)
	s.logEvicted.Interval = s.logDenied.Interval
	s.besidesKV = map[trust.Role]*budget{}
	for _, role := range []trust.Role{trust.Client, trust.Monitor, trust.Operator, trust.Node} {
		s.besidesKV[role] = newBudget(s.slots.memory)
	}
	// curl and Prometheus offer both protocols and want the handlers; gRPC clients offer only h2.
	s.tls.NextProtos = []string{protocolOpening, protocolHTTP, protocolGRPC}

	s.grpc, s.memberGRPC = s.newGRPC(callerWindow), s.newGRPC(streamWindow)
	s.registerStandardServices()

	s.http = &http.Server{
		Handler:           s.mux,
		ConnContext:       withCaller,
		ReadHeaderTimeout: handshakeTimeout,
		MaxHeaderBytes:    maxHeaders,
		IdleTimeout:       2 * idleTimeout,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	s.registerMetrics(folder)
	s.registerOperations()
	return s
}

// newGRPC returns a gRPC server whose streams have the given window, which gRPC cannot set for each connection.
func (s *Server) newGRPC(window int32) *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(countingConns{takingCalls: &s.takingCalls}),
		grpc.ForceServerCodecV2(newReplyCodec()),
		grpc.UnaryInterceptor(s.guardCall),
		grpc.StreamInterceptor(s.guardStream),
		grpc.MaxRecvMsgSize(MaxMessage),
		grpc.MaxSendMsgSize(MaxMessage),
		grpc.MaxHeaderListSize(maxHeaders),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.ReadBufferSize(readBuffer),
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * keepaliveTime, Timeout: 2 * keepaliveTime}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveTime / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
		grpc.NumStreamWorkers(streamWorkers),
	)
}

func (s *Server) registerMetrics(folder *trust.Folder) {
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics := promauto.With(s.registry)
	s.calls = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "longshore_rpc_calls_total", Help: "gRPC calls served, by method and status code.",
	}, []string{"method", "code"})
	s.refused = metrics.NewCounter(prometheus.CounterOpts{
		Name: "longshore_tls_handshake_failures_total", Help: "Connections that did not present a valid certificate.",
	})
	s.crowded = metrics.NewCounter(prometheus.CounterOpts{
		Name: "longshore_connections_refused_total", Help: "Connections closed because their role had used up its share of descriptors.",
	})
	metrics.NewGauge(prometheus.GaugeOpts{
		Name: "longshore_certificate_expiry_timestamp_seconds", Help: "When this process's certificate expires.",
	}).Set(float64(folder.Expires.Unix()))
}

func (s *Server) registerOperations() {
	s.Handle("GET /healthz", access.Connect, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "ok\n")
	}))
	s.Handle("GET /metrics", access.Observe, promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{}))
	s.Handle("/debug/pprof/", access.Operate, http.HandlerFunc(pprof.Index))
	s.Handle("/debug/pprof/profile", access.Operate, http.HandlerFunc(pprof.Profile))
	s.Handle("/debug/pprof/symbol", access.Operate, http.HandlerFunc(pprof.Symbol))
	s.Handle("/debug/pprof/trace", access.Operate, http.HandlerFunc(pprof.Trace))
}

// RegisterService implements grpc.ServiceRegistrar. Package access decides who may call it.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	desc = s.admitting(desc)
	s.grpc.RegisterService(desc, impl)
	s.memberGRPC.RegisterService(desc, impl)
}

// Introduce tells the server and the process's pool which member they belong to. The server then
// names it to callers and relays for them through the pool, and the pool logs its broken paths.
func (s *Server) Introduce(self Member, pool *Pool) {
	s.self, s.pool = self, pool
	rpcpb.RegisterPathsServer(s, paths{pool: pool})
	pool.revoked.follow(s.Revoked)
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.self, pool.log = self, s.log
}

// Handle serves an http.ServeMux pattern to callers that have a right.
func (s *Server) Handle(pattern string, right access.Right, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := s.admitHTTP(r, right); err != nil {
			http.Error(w, status.Convert(err).Message(), http.StatusForbidden)
			return
		}
		if !s.enter() {
			http.Error(w, "the server is stopping", http.StatusServiceUnavailable)
			return
		}
		defer s.running.Done()
		if isUpload(r) {
			processing := startProcessing(w)
			defer processing.stop()
			w = processing
		}
		handler.ServeHTTP(w, r)
	})
}

// Metrics is where the process registers what /metrics shows.
func (s *Server) Metrics() prometheus.Registerer { return s.registry }

// Serve accepts connections until Close, when it closes the listener and returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if !s.enter() {
		return listener.Close()
	}
	defer s.running.Done()
	stop := context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	defer stop()

	to := queues{newQueue(listener.Addr()), newQueue(listener.Addr()), newQueue(listener.Addr())}
	// These return only when Close stops them.
	s.running.Go(func() { _ = s.grpc.Serve(to.grpc) })
	s.running.Go(func() { _ = s.memberGRPC.Serve(to.memberGRPC) })
	s.running.Go(func() { _ = s.http.Serve(to.http) })
	s.running.Go(s.warnOfExpiry)
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			stranger := s.slots.accept(conn)
			s.running.Go(func() { s.welcome(stranger, to) })
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // Running out of descriptors, for one, passes.
			s.log.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

// warnOfExpiry logs daily once the certificate is about to expire, and at the moment when it does.
func (s *Server) warnOfExpiry() {
	for wait := time.Until(s.expires) - trust.ExpiryNotice; parallel.Sleep(s.ctx, wait); {
		s.log.Warn("this process's certificate " + trust.DescribeExpiry(s.expires, time.Now()))
		if wait = time.Until(s.expires); wait <= 0 || wait > 24*time.Hour {
			wait = 24 * time.Hour
		}
	}
}

// enter adds to running, unless the server is closed.
func (s *Server) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.running.Add(1)
	return true
}

// Close drops every connection, which cancels the handlers' contexts, and waits for the handlers.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	_ = s.http.Close()
	// Each Stop waits for its handlers, which may wait for the other's to be cancelled.
	var stops sync.WaitGroup
	stops.Go(s.grpc.Stop)
	stops.Go(s.memberGRPC.Stop)
	stops.Wait()
	s.running.Wait()
}
