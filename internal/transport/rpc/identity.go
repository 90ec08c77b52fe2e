package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// A process may say that it is a node or coordinator only if its certificate agrees: as a caller, in each request
// that names it, and as a server, in its Welcome. A pool refuses a server whose credentials are revoked. That of a node or
// coordinator knows the list from its own process. Any other learns it from each server that it connects to.

// CheckCaller refuses a caller whose credentials do not pass for the node or coordinator with a name.
func CheckCaller(ctx context.Context, name string, coordinator bool) error {
	if err := Caller(ctx).CheckIs(name, coordinator); err != nil {
		return access.Denied("%v", err)
	}
	return nil
}

// CheckPeer is CheckCaller for a process of the server's own kind.
func (s *Server) CheckPeer(ctx context.Context, name string) error {
	return CheckCaller(ctx, name, s.self.Coordinator)
}

// Credentials returns those that the server at addr showed last, even if they were refused. They are zero if it has shown none.
func (p *Pool) Credentials(addr string) trust.Holder {
	if l := p.existing(addr); l != nil && l.credentials.Load() != nil {
		return *l.credentials.Load()
	}
	return trust.Holder{}
}

func serverOf(conn *tls.Conn) trust.Holder {
	return trust.HolderOf(conn.ConnectionState().PeerCertificates[0])
}

// checkWelcome fails unless a server is who it says that it is.
func checkWelcome(server trust.Holder, welcome *rpcpb.Welcome) error {
	if welcome.Name == "" && !welcome.Coordinator {
		return nil
	}
	return server.CheckIs(welcome.Name, welcome.Coordinator)
}

// revokedServers are the names that a pool refuses.
type revokedServers struct {
	mu     sync.Mutex
	own    func() access.Revoked // nil unless the pool is a node's or coordinator's
	heard  map[uint64]bool       // hashes from servers, if own is nil
	digest uint64                // of heard
}

// follow has the pool refuse what its own process refuses, and nothing else.
func (r *revokedServers) follow(own func() access.Revoked) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own, r.heard = own, nil
}

func (r *revokedServers) check(server trust.Holder) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard[access.Hash(server.Name)] || r.own != nil && r.own().Has(server.Name) {
		return fmt.Errorf("its credentials, %q, have been revoked; start it with new ones, under another name", server.Name)
	}
	return nil
}

// ask returns Opening.revoked_digest.
func (r *revokedServers) ask() *uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.own != nil {
		return nil
	}
	return new(r.digest)
}

// hear takes in Welcome.revoked, and reports whether any was news.
func (r *revokedServers) hear(hashes []uint64) (news bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, hash := range hashes {
		if r.own == nil && !r.heard[hash] {
			r.heard[hash], r.digest, news = true, r.digest^hash, true
		}
	}
	return news
}

// tellRevoked returns Welcome.revoked.
func (s *Server) tellRevoked(opening *rpcpb.Opening) (hashes []uint64) {
	if opening.RevokedDigest != nil {
		for _, one := range s.Revoked().Unless(*opening.RevokedDigest) {
			hashes = append(hashes, access.Hash(one.Name))
		}
	}
	return hashes
}

// admitServer decides on the credentials that a connection to addr has met. A coordinator's address is one that the folder lists.
func (p *Pool) admitServer(addr string, server trust.Holder) error {
	p.link(addr).credentials.Store(&server)
	if slices.Contains(p.folder.Coordinators, addr) && !server.MayCoordinate() {
		return fmt.Errorf("that is a coordinator's address, and it has %s", server.Describe())
	}
	return p.revoked.check(server)
}

// closeRevoked closes the connections to servers whose credentials are revoked.
func (p *Pool) closeRevoked() {
	for _, l := range p.allLinks() {
		l.mu.Lock()
		l.closeLocked(slices.DeleteFunc(l.openLocked(), func(c *trackedConn) bool { return p.revoked.check(c.server) == nil })...)
		l.mu.Unlock()
	}
}
