package rpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/longshore-db/longshore/api"
	shared "github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// Each kind of incoming connection may take one in so many of the process's descriptors. The rest
// are for storage, the store and the cluster's own connections.
const (
	strangerShare = 16 // connections that have yet to show a certificate
	clientShare   = 8
	operatorShare = 16 // and as many for monitors: apart from clients, so that both can look at a process that those crowd

	// maxStrangers bounds the memory of handshakes where descriptors are plenty.
	maxStrangers = 4096
	// memoryPerConnection does the same for each role. A connection's buffers take about a fifth of it.
	memoryPerConnection = 512 << 10
)

var errTooManyConnections = errors.New("it has too many connections; close idle ones, or raise its limits on open files and memory")

// slots counts a server's incoming connections against the process's limit on descriptors.
type slots struct {
	descriptors func() int // read each time, as the limit of a running process can be changed
	memory      int64

	mu        sync.Mutex
	strangers list.List // of *accepted, oldest first
	taken     map[trust.Role]int
}

// accepted is an incoming connection, which holds a slot until it is closed.
type accepted struct {
	net.Conn
	slots    *slots
	open     context.Context
	end      context.CancelFunc
	traffic  traffic
	shares   shares        // of the budgets for requests
	versions *api.Versions // as stated in the Opening
	run      uint64        // likewise
	cluster  uint64        // likewise
	ofNode   bool          // likewise
	link     *shared.Link  // that its bytes count against; set only for gRPC in a node
	pass     *pass         // set once it has shown a certificate

	// Guarded by the slots' lock. At most one is set.
	stranger *list.Element
	role     trust.Role
}

// accept makes room for a new connection by closing the oldest stranger, if need be. Refusing the
// newest would let idle sockets lock the cluster's own members out.
func (s *slots) accept(raw net.Conn) *accepted {
	c := &accepted{Conn: raw, slots: s}
	c.open, c.end = context.WithCancel(context.Background())
	most := min(max(s.descriptors()/strangerShare, 1), maxStrangers)
	var oldest *accepted
	s.mu.Lock()
	if c.stranger = s.strangers.PushBack(c); s.strangers.Len() > most {
		oldest = s.strangers.Front().Value.(*accepted)
	}
	s.mu.Unlock()
	if oldest != nil {
		_ = oldest.Close()
	}
	return c
}

// promote moves a connection to its role's slots. Nodes and coordinators are never refused.
func (c *accepted) promote(role trust.Role) error {
	s, share := c.slots, operatorShare
	if role == trust.Client {
		share = clientShare
	}
	most := min(s.descriptors()/share, int(s.memory/memoryPerConnection))
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.stranger == nil {
		return net.ErrClosed
	}
	if role != trust.Node && s.taken[role] >= most {
		return errTooManyConnections
	}
	if s.taken == nil {
		s.taken = map[trust.Role]int{}
	}
	s.strangers.Remove(c.stranger)
	c.stranger, c.role = nil, role
	s.taken[role]++
	return nil
}

func (c *accepted) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if c.traffic.received.Add(int64(n)); c.link != nil {
		c.link.In.CountClients(n)
	}
	return n, err
}

func (c *accepted) Write(buffer []byte) (int, error) {
	n, err := c.Conn.Write(buffer)
	if c.traffic.sent.Add(int64(n)); c.link != nil {
		c.link.Out.CountClients(n)
	}
	return n, err
}

func (c *accepted) Close() error {
	s := c.slots
	s.mu.Lock()
	if c.stranger != nil {
		s.strangers.Remove(c.stranger)
	} else if c.open.Err() == nil {
		s.taken[c.role]--
	}
	c.stranger = nil
	c.end()
	s.mu.Unlock()
	return c.Conn.Close()
}

// welcome checks a caller's certificate, and hands the connection to whatever serves its protocol.
func (s *Server) welcome(raw *accepted, to queues) {
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := tls.Server(raw, s.tls)
	if err := conn.HandshakeContext(ctx); err != nil {
		s.refused.Inc()
		s.log.Debug("TLS handshake failed", "peer", raw.RemoteAddr().String(), "error", err)
		return // the deferred cancel closes it
	}
	raw.shares = shares{s.fromClients.newShare(), s.fromClients.newShare()} // all the budgets have one size
	state := conn.ConnectionState()
	raw.pass = s.passes.issue(raw, state.VerifiedChains[0][0])
	raw.traffic.evict = sync.OnceFunc(func() {
		s.logEvicted.Do(func() {
			s.log.Warn("closed a connection whose unread replies held room that others needed", "peer", raw.RemoteAddr().String())
		})
		_ = raw.Close()
	})
	err := raw.promote(raw.pass.grant.Role)
	use := rpcpb.Opening_HTTP
	var target net.Conn
	switch state.NegotiatedProtocol {
	case protocolGRPC:
		use = rpcpb.Opening_GRPC
	case protocolOpening:
		use, target, err = s.answerOpening(ctx, conn, err)
	}
	if target != nil {
		defer target.Close()
	}
	switch {
	case errors.Is(err, errTooManyConnections):
		s.crowded.Inc()
	case err != nil:
	case use == rpcpb.Opening_GRPC && stop():
		if raw.link = s.link; raw.pass.grant.Role == trust.Node {
			to.memberGRPC.put(handedOver{conn})
		} else {
			to.grpc.put(handedOver{conn})
		}
	case use == rpcpb.Opening_HTTP && stop():
		to.http.put(handedOver{conn})
	case use == rpcpb.Opening_RELAY && stop():
		splice(s.ctx, conn, target)
	}
}

// answerOpening reads an Opening and answers it, with refusal if that is not nil. It returns what
// the connection is for and, for a relay, the connection to the target.
func (s *Server) answerOpening(ctx context.Context, conn *tls.Conn, refusal error) (use rpcpb.Opening_Use, target net.Conn, err error) {
	opening := new(rpcpb.Opening)
	if err := readMessage(conn, opening); err != nil {
		return 0, nil, err
	}
	conn.NetConn().(*accepted).versions = opening.Versions
	conn.NetConn().(*accepted).run = opening.Run
	s.noteCluster(conn.NetConn().(*accepted), opening)
	if refusal == nil {
		refusal = s.self.checkBranch(opening)
	}
	if refusal == nil && opening.Use == rpcpb.Opening_RELAY {
		if refusal = errors.ErrUnsupported; s.pool != nil {
			target, refusal = s.pool.dialForRelay(ctx, opening.RelayTo)
		}
	}
	welcome := &rpcpb.Welcome{
		Name: s.self.Name, Address: s.self.Address, Coordinator: s.self.Coordinator, Incarnation: s.self.Incarnation, Padding: opening.Padding,
		BackupKey: s.self.BackupKey, Coordinators: s.coordinators(), ClusterTag: TagOf(s.cluster.Load()), Run: s.run,
		Versions: statedBy(s.gate), Revoked: s.tellRevoked(opening),
	}
	if refusal != nil {
		welcome.Refusal = refusal.Error()
	}
	return opening.Use, target, errors.Join(refusal, writeMessage(conn, welcome))
}
