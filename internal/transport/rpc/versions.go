package rpc

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/version"
)

// Both ends of a connection state their cluster versions in its opening exchange. A node or coordinator
// does not connect to a process with which it shares no version, and refuses that process's internal calls.
// It cannot refuse the connection itself, since that may be from a client program that holds a node's
// certificate, and the public services are open to programs of any release.

// publicPrefix begins the methods of the services in package api.
const publicPrefix = "/longshore.v1."

// CheckVersions makes a process's server and pool state the gate's versions and check those of
// other processes. Call it before the server serves and the pool is used.
func (s *Server) CheckVersions(gate *version.Gate, pool *Pool) {
	s.gate, pool.gate = gate, gate
	pool.run = s.run
	s.logMismatch.Interval = time.Minute
	s.registry.MustRegister(gate)
}

// statedBy returns what the owner of gate states. A client has no gate.
func statedBy(gate *version.Gate) *api.Versions {
	if gate == nil {
		return version.Supported()
	}
	return gate.Versions()
}

// Versions returns the range that the server states.
func (s *Server) Versions() *api.Versions { return statedBy(s.gate) }

// checkCaller refuses an internal call from a process that shares no version with this one.
func (s *Server) checkCaller(ctx context.Context, right access.Right) error {
	if right != access.Internal || s.gate == nil || callerOf(ctx).run == s.run {
		return nil
	}
	err := version.CheckOverlap(callerOf(ctx).versions, s.gate.Versions())
	if err == nil {
		return nil
	}
	s.logMismatch.Do(func() {
		from, _ := peer.FromContext(ctx)
		s.log.Error("refusing another process", "peer", from.Addr.String(), "error", err)
	})
	return api.Errorf(api.Reason_REASON_REFUSED, "%v", err)
}

// CallerVersions returns what the caller stated when it connected, or nil.
func CallerVersions(ctx context.Context) *api.Versions { return callerOf(ctx).versions }

// checkRequest refuses a request to a public service if it has a field that this release does not know.
// Internal calls may have such fields, since a newer process sends only those that an older one may ignore.
func checkRequest(method string, request any) error {
	if message, ok := request.(proto.Message); ok && strings.HasPrefix(method, publicPrefix) {
		return version.CheckRequest(message)
	}
	return nil
}

// checkServer fails if the pool's process shares no version with a server.
func (p *Pool) checkServer(stated *api.Versions) error {
	if p.gate == nil {
		return version.CheckServer(stated)
	}
	return version.CheckOverlap(p.gate.Versions(), stated)
}

// Versions returns what the member at addr stated when the pool last connected to it, or nil.
func (p *Pool) Versions(addr string) *api.Versions {
	if l := p.existing(addr); l != nil {
		return l.versions.Load()
	}
	return nil
}
