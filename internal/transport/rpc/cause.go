package rpc

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

var (
	errNoAnswer         = errors.New("it does not answer")
	errStalledHandshake = errors.New("it accepts connections and then says nothing: it is paused or overloaded, or the path loses large packets")
	errClosedEarly      = errors.New("it closes new connections")
)

// otherAuthority ends the cause of a handshake in which one side does not trust the other's authority.
const otherAuthority = "one of the two cluster folders is another cluster's, or is from before a change of the authority; " +
	"make a new one with `longshore cert issue`"

// explain returns the cause of a failure to connect, in an operator's words. The text has no port
// numbers of our own, so it stays the same for as long as the cause does.
func (p *Pool) explain(err error) error {
	if expired := trust.CheckOwnExpiry(p.folder.Expires); expired != nil {
		return expired
	}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return fmt.Errorf("its certificate is valid only from %s to %s; check the clocks, or renew it with `longshore cert issue`",
			invalid.Cert.NotBefore.UTC().Format(time.RFC3339), invalid.Cert.NotAfter.UTC().Format(time.RFC3339))
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok || refusesOurAuthority(err) {
		return fmt.Errorf("%w: %s", err, otherAuthority)
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		if lookup.IsTimeout {
			return fmt.Errorf("the name %s does not resolve: no name server answers", lookup.Name)
		}
		return fmt.Errorf("the name %s does not resolve: %s", lookup.Name, lookup.Err)
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
		return errNoAnswer
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return errClosedEarly
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}

// refusesOurAuthority reports whether err is a server's alert that it got no certificate. A client withholds
// one whose authority the server does not list. Package tls exports no type for the alerts that it receives.
func refusesOurAuthority(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && alert.Err.Error() == "tls: certificate required"
}
