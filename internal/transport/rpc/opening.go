package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
)

// padding is longer than a jumbo frame. An Opening carries it and the Welcome returns it, so that a
// path that loses only full-size packets fails when a connection is made and not when it is used.
var padding = make([]byte, 9<<10)

// maxOpening has room for the padding, and for the hashes of as many names as a cluster can revoke.
const maxOpening = 256 << 10

// A Member is a node or coordinator, as it describes itself to those who connect to it.
type Member struct {
	Name        string
	Address     string // the one that it advertises
	Coordinator bool
	Incarnation uint64 // random for each run of a node
	BackupKey   string // the id of a coordinator's backup key, if it has one
	// Branch names the history of the catalog that a node follows. A node takes no call from a node of another
	// branch, though it lets one test the path. Only Introduce uses it.
	Branch uint64
	// Versions is what it stated in the handshake, or nil. Introduce ignores it.
	Versions *api.Versions

	welcome *rpcpb.Welcome // all that it said; nil in the argument of Introduce
}

// branch returns what m states in an Opening, which is nil unless it is a node.
func (m Member) branch() *uint64 {
	if m.Name == "" || m.Coordinator {
		return nil
	}
	return &m.Branch
}

// checkBranch fails if m must not take calls over a connection that begins with opening.
func (m Member) checkBranch(opening *rpcpb.Opening) error {
	calls := opening.Use == rpcpb.Opening_GRPC || opening.Use == rpcpb.Opening_HTTP
	if calls && m.branch() != nil && opening.Branch != nil && *opening.Branch != m.Branch {
		return errors.New("the two nodes follow different recoveries of the catalog")
	}
	return nil
}

// open makes the TLS handshake and the opening exchange on raw, which leads to addr, and closes raw if they fail.
// The member is zero if the server does not describe itself.
func (p *Pool) open(ctx context.Context, addr string, raw net.Conn, opening *rpcpb.Opening) (_ *tls.Conn, _ Member, err error) {
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	defer func() {
		if !stop() {
			err = errStalledHandshake
		} else if err != nil {
			_ = raw.Close()
		}
	}()
	config := p.folder.ClientTLS()
	config.NextProtos = []string{protocolOpening, protocolGRPC}
	if opening.Use == rpcpb.Opening_HTTP {
		config.NextProtos[1] = protocolHTTP
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, Member{}, err
	}
	server := serverOf(conn)
	if err := p.admitServer(addr, server); err != nil {
		return nil, Member{}, err
	}
	if conn.ConnectionState().NegotiatedProtocol != protocolOpening {
		return conn, Member{}, p.checkServer(nil)
	}
	opening.Versions, opening.Run, opening.RevokedDigest = statedBy(p.gate), p.run, p.revoked.ask()
	p.mu.RLock()
	opening.Branch, opening.Cluster = p.self.branch(), p.cluster.Load()
	p.mu.RUnlock()
	welcome := new(rpcpb.Welcome)
	// A server that rejects our certificate closes while we write, and its reason is still there to read.
	sent := writeMessage(conn, opening)
	if err := readMessage(conn, welcome); err != nil {
		return nil, Member{}, err
	}
	if welcome.Refusal != "" {
		return nil, Member{}, errors.New(welcome.Refusal)
	}
	if p.revoked.hear(welcome.Revoked) {
		p.closeRevoked()
	}
	if err := cmp.Or(p.revoked.check(server), checkWelcome(server, welcome), p.checkServer(welcome.Versions)); err != nil {
		return nil, Member{}, err
	}
	return conn, Member{
		Name: welcome.Name, Address: welcome.Address, Coordinator: welcome.Coordinator, Incarnation: welcome.Incarnation,
		BackupKey: welcome.BackupKey, Versions: welcome.Versions, welcome: welcome,
	}, sent
}

// checkMember fails if the member that answered at addr is not the one that addr stands for. No
// certificate has an address, so TLS cannot tell. A cluster folder may list a coordinator
// under an address that it does not advertise, such as a proxy's.
func (p *Pool) checkMember(addr string, m Member) error {
	listed := p.folder.Coordinators
	alias := m.Coordinator && slices.Contains(listed, addr) && !slices.Contains(listed, m.Address)
	if m.Address == "" || m.Address == addr || alias {
		return nil
	}
	return fmt.Errorf("that address leads to %s, whose own address is %s; check the name's DNS record", m.Name, m.Address)
}

func writeMessage(w io.Writer, message proto.Message) error {
	data, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, uint32(proto.Size(message))), message)
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

// readMessage reads no further than the message's end, as what follows belongs to another protocol.
func readMessage(r io.Reader, message proto.Message) error {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxOpening {
		return fmt.Errorf("a connection's first message has %d bytes, and %d are allowed", size, maxOpening)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}
