package whole

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/longshore-db/longshore/internal/lab/links"
)

// latency is how long a message takes from one host to another.
const latency = 500 * time.Microsecond

// A Network joins hosts in memory. It opens no socket, so an address without a listener is refused.
// As with TCP, what a broken path holds up arrives once the path is mended.
type Network struct {
	mu        sync.Mutex // also guards hosts, programs, listeners and pipes
	changed   sync.Cond  // for those who dial
	hosts     map[string]*Host
	listeners map[string]*listener
	pipes     map[*pipe]bool
	cuts      map[*cut]bool
	traffic   Traffic
	forgot    bool
}

// Traffic counts what all connections have carried. The writes to a connection at one instant are one message,
// since how they are batched depends on the order of goroutines.
type Traffic struct{ Messages, Bytes int64 }

// A Host is a machine as the network sees it.
type Host struct {
	IP string

	net       *Network
	rate      int64
	in, out   links.Bucket
	processor processor
	silent    int // how many faults keep it from sending and receiving
}

// A cut holds up the messages of at least some length.
type cut struct {
	from, to []*Host
	least    int
}

func newNetwork() *Network {
	n := &Network{hosts: map[string]*Host{}, listeners: map[string]*listener{}, pipes: map[*pipe]bool{}, cuts: map[*cut]bool{}}
	n.changed.L = &n.mu
	return n
}

// NewHost adds a host. Its address is a loopback one, in case anything should dial it for real.
func (n *Network) NewHost() *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := &Host{IP: fmt.Sprintf("127.77.%d.%d", len(n.hosts)/250, len(n.hosts)%250+1), net: n}
	n.hosts[h.IP] = h
	return h
}

// Traffic returns the counts so far.
func (n *Network) Traffic() Traffic {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.traffic
}

// Cut holds up all that some hosts send to others, until mend is called. Cuts may overlap.
func (n *Network) Cut(from, to []*Host) (mend func()) { return n.add(&cut{from, to, 0}) }

// CutLarge is Cut for messages above 1,200 bytes and all behind them, as on a path with a wrong MTU.
func (n *Network) CutLarge(from, to []*Host) (mend func()) { return n.add(&cut{from, to, 1201}) }

// Partition is Cut in both directions.
func (n *Network) Partition(a, b []*Host) (mend func()) {
	there, back := n.Cut(a, b), n.Cut(b, a)
	return func() { there(); back() }
}

// Forget silences every open connection for good, as a firewall does that has lost its state.
func (n *Network) Forget() {
	n.change(func() {
		n.forgot = true
		for p := range n.pipes {
			p.forgotten = true
		}
	})
}

// HasForgotten reports whether Forget has been called.
func (n *Network) HasForgotten() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.forgot
}

func (n *Network) add(c *cut) (remove func()) {
	n.change(func() { n.cuts[c] = true })
	return func() { n.change(func() { delete(n.cuts, c) }) }
}

// change calls do under the lock, and then wakes all that wait.
func (n *Network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	n.changed.Broadcast()
	for p := range n.pipes {
		p.changed.Broadcast()
	}
}

// passes reports whether a message of some length gets through now. It needs the lock.
func (n *Network) passes(from, to *Host, length int) bool {
	for c := range n.cuts {
		if from != to && length >= c.least && slices.Contains(c.from, from) && slices.Contains(c.to, to) {
			return false
		}
	}
	return from.silent == 0 && to.silent == 0
}

// SetRate caps the host's link in each direction, in bytes a second. Zero lifts the cap.
func (h *Host) SetRate(rate int64) {
	h.net.change(func() { h.rate = rate })
	h.in.SetRate(rate)
	h.out.SetRate(rate)
}

// limited reports whether bytes take time to pass the host. It needs the lock.
func (h *Host) limited() bool { return h.rate > 0 || h.processor.limited() }

// Silence holds up all that the host sends and is sent, until end is first called.
func (h *Host) Silence() (end func()) {
	h.net.change(func() { h.silent++ })
	return sync.OnceFunc(func() { h.net.change(func() { h.silent-- }) })
}

// A Program is one run of a process on a host: the owner of connections and listeners.
type Program struct {
	host  *Host
	open  map[*conn]bool
	ended bool
}

// NewProgram returns a program with no connections.
func (h *Host) NewProgram() *Program { return &Program{host: h, open: map[*conn]bool{}} }

// End closes what the program has open, as its death would, and lets it open nothing more.
func (p *Program) End() { p.end(false) }

// end also drops what has yet to arrive, if the host has lost power.
func (p *Program) end(dropUnsent bool) {
	n := p.host.net
	n.change(func() {
		p.ended = true
		for c := range p.open {
			if c.close(); dropUnsent {
				c.out.queue = nil
			}
		}
		for _, l := range n.listeners {
			if l.owner == p {
				l.close()
			}
		}
	})
}

// Dial connects to a listener, with the signature of net.Dialer.DialContext.
func (p *Program) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	failure := func(err error) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err} }
	select {
	case <-time.After(2 * latency):
	case <-ctx.Done():
		return failure(ctx.Err())
	}
	n, from := p.host.net, p.host
	defer context.AfterFunc(ctx, func() { n.change(func() {}) })()
	n.mu.Lock()
	defer n.mu.Unlock()
	ip, _, _ := net.SplitHostPort(address)
	to := n.hosts[ip]
	for to != nil && !p.ended && (!n.passes(from, to, 0) || !n.passes(to, from, 0)) {
		if ctx.Err() != nil {
			return failure(ctx.Err())
		}
		n.changed.Wait()
	}
	l := n.listeners[address]
	if l == nil || p.ended {
		return failure(syscall.ECONNREFUSED)
	}
	there, back, local := n.newPipe(from, to), n.newPipe(to, from), tcpAddress(from.IP+":1")
	l.backlog = append(l.backlog, l.owner.own(&conn{in: there, out: back, local: l.address, remote: local}))
	l.arrived.Broadcast()
	return p.own(&conn{in: back, out: there, local: local, remote: l.address}), nil
}

func (p *Program) own(c *conn) net.Conn {
	c.owner, p.open[c] = p, true
	return c
}

func tcpAddress(address string) net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))
}

type listener struct {
	owner   *Program
	address net.Addr
	backlog []net.Conn
	arrived sync.Cond
	closed  bool
}

// Listen takes a port of the program's host.
func (p *Program) Listen(port int) net.Listener {
	n := p.host.net
	l := &listener{owner: p, address: tcpAddress(fmt.Sprint(p.host.IP, ":", port))}
	l.arrived.L = &n.mu
	n.change(func() { n.listeners[l.address.String()] = l })
	return l
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (c net.Conn, _ error) {
	l.arrived.L.Lock()
	defer l.arrived.L.Unlock()
	for len(l.backlog) == 0 && !l.closed {
		l.arrived.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c, l.backlog = l.backlog[0], l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	var unaccepted []net.Conn
	l.owner.host.net.change(func() {
		l.close()
		unaccepted, l.backlog = l.backlog, nil
	})
	for _, c := range unaccepted {
		_ = c.Close() // never fails
	}
	return nil
}

func (l *listener) close() {
	if !l.closed {
		l.closed = true
		delete(l.owner.host.net.listeners, l.address.String())
		l.arrived.Broadcast()
	}
}
