package rpc

import (
	"context"
	"crypto/x509"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// closeDelay is how long a connection stays open once its pass is withdrawn. Short calls finish meanwhile,
// and new ones are told why they are refused. Closing then ends whatever still runs: streams, waits and relays.
const closeDelay = 2 * time.Second

// A pass is one connection's grant, until its certificate is revoked or expires. A node's outlasts its expiry.
type pass struct {
	grant     *access.Grant
	conn      io.Closer
	withdrawn atomic.Pointer[error]
}

func (p *pass) check() error {
	if why := p.withdrawn.Load(); why != nil {
		return *why
	}
	return nil
}

func (p *pass) withdraw(why error) {
	if p.withdrawn.CompareAndSwap(nil, &why) {
		time.AfterFunc(closeDelay, func() { _ = p.conn.Close() })
	}
}

func (p *pass) withdrawIfIn(revoked access.Revoked) {
	if slices.ContainsFunc(p.grant.Names(), revoked.Has) {
		p.withdraw(access.Denied("the credentials %q have been revoked; new ones need another name", p.grant.Name))
	}
}

// passes holds those of a server's open connections.
type passes struct {
	informed chan struct{} // if not nil, none is issued until it is closed
	checked  chan struct{} // if not nil, none reads or writes keys until it is closed

	mu      sync.Mutex
	open    map[*pass]struct{}
	seen    map[string][]string // for each name of any pass so far, all the names of that pass
	revoked access.Revoked
}

// issue returns the pass of a connection that has shown a valid certificate.
func (ps *passes) issue(conn *accepted, cert *x509.Certificate) *pass {
	p := &pass{grant: access.GrantTo(trust.HolderOf(cert)), conn: conn}
	if p.grant.Role != trust.Node { // nodes must get in at once, since they bring the revocations
		if ps.informed != nil {
			select {
			case <-ps.informed:
			case <-conn.open.Done():
			}
		}
		expiry := time.AfterFunc(time.Until(cert.NotAfter), func() {
			p.withdraw(access.Denied("the caller's own certificate %s", trust.DescribeExpiry(cert.NotAfter, cert.NotAfter)))
		})
		context.AfterFunc(conn.open, func() { expiry.Stop() })
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.open[p] = struct{}{}
	for _, name := range p.grant.Names() {
		if len(ps.seen[name]) <= 1 {
			ps.seen[name] = p.grant.Names()
		}
	}
	p.withdrawIfIn(ps.revoked)
	context.AfterFunc(conn.open, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		delete(ps.open, p)
	})
	return p
}

// AwaitRevocations keeps all connections but those of nodes waiting until informed is called. Call it before Serve.
func (s *Server) AwaitRevocations() (informed func()) {
	s.passes.informed = make(chan struct{})
	return sync.OnceFunc(func() { close(s.passes.informed) })
}

// GuardKeys lets only nodes read and write keys until checked is called. Call it before Serve.
func (s *Server) GuardKeys() (checked func()) {
	s.passes.checked = make(chan struct{})
	return sync.OnceFunc(func() { close(s.passes.checked) })
}

// checkWait is how long a call waits for that, before its caller is left to try another node.
const checkWait = 3 * time.Second

// awaitChecked holds a call back as GuardKeys says.
func (s *Server) awaitChecked(ctx context.Context, right access.Right) error {
	if s.passes.checked == nil || right != access.Read && right != access.Write {
		return nil
	}
	select {
	case <-s.passes.checked:
		return nil
	default:
	}
	if Caller(ctx).Role == trust.Node || callerOf(ctx).pass.check() != nil {
		return nil // the answer is known
	}
	select {
	case <-s.passes.checked:
		return nil
	case <-ctx.Done():
	case <-time.After(checkWait):
	}
	return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %s has not heard from the catalog since it started; "+
		"if the cluster is new, run `longshore bootstrap`, or else see `longshore status`", s.self.Name)
}

// Revoke refuses some credentials from now on, on open connections too, and in the process's pool. It reports whether any was news.
func (s *Server) Revoke(revocations []*api.Revocation) bool {
	news := len(revocations) > 0 && s.passes.revoke(revocations)
	if news && s.pool != nil {
		s.pool.closeRevoked()
	}
	return news
}

func (ps *passes) revoke(revocations []*api.Revocation) (news bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.revoked.Lacks(revocations)) == 0 {
		return false
	}
	ps.revoked = ps.revoked.With(revocations)
	for p := range ps.open {
		p.withdrawIfIn(ps.revoked)
	}
	return true
}

// RevokeOnly takes back all but some of the revocations that Revoke has been given.
func (s *Server) RevokeOnly(kept access.Revoked) {
	s.passes.mu.Lock()
	defer s.passes.mu.Unlock()
	s.passes.revoked = kept
}

// Revoked returns the credentials that the server refuses.
func (s *Server) Revoked() access.Revoked {
	s.passes.mu.Lock()
	defer s.passes.mu.Unlock()
	return s.passes.revoked
}

// Seen returns all the names of credentials with a name that have connected to the server, or nil if none ever have.
func (s *Server) Seen(name string) []string {
	s.passes.mu.Lock()
	defer s.passes.mu.Unlock()
	return s.passes.seen[name]
}
