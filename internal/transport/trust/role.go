package trust

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// Role says what the holder of a certificate may do. It is the certificate's organizational unit.
type Role string

// The roles. Coordinators use Node.
const (
	Client   Role = "client"
	Operator Role = "operator"
	Node     Role = "node"
)

// ParseRole reads a role's name.
func ParseRole(name string) (Role, error) {
	switch role := Role(name); role {
	case Client, Operator, Node:
		return role, nil
	}
	return "", fmt.Errorf("unknown role %q: use client, operator or node", name)
}

// May reports whether r may use something meant for need. Every role may do what a client may;
// operators and nodes may not do each other's work.
func (r Role) May(need Role) bool {
	return r == need || (need == Client && (r == Operator || r == Node))
}

// PeerRole returns the role of a connection's verified peer, or "", which may do nothing.
func PeerRole(state *tls.ConnectionState) Role {
	if state == nil || len(state.VerifiedChains) == 0 {
		return ""
	}
	return roleOf(state.VerifiedChains[0][0])
}

func roleOf(cert *x509.Certificate) Role {
	if len(cert.Subject.OrganizationalUnit) != 1 {
		return ""
	}
	role, _ := ParseRole(cert.Subject.OrganizationalUnit[0])
	return role
}
