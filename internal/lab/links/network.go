// Package links gives processes on one Linux machine network links with caps and partitions, enforced
// outside the code under test.
//
// Each process is a Host with a loopback address of its own. It listens on Host.Listen, advertises
// Host.Advertise, where a proxy listens, and dials from Host.IP, which tells a proxy who is calling.
// Every byte of TCP payload is charged to its sender's Out and its receiver's In. A server of the lab's
// own, such as the store emulator, skips the proxy by accepting from Network.Listen. Callers from any
// other address count as the host Outside.
//
// A network's whole state is in shared memory. When one process has too few descriptors for all the
// connections, others Join and Serve too, and the kernel spreads connections among them.
package links

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

const (
	// MaxHosts is the most hosts in a network.
	MaxHosts = 1250

	hostsPerOctet = 250
	outside       = MaxHosts
)

// state is what the processes that serve a network share.
type state struct {
	// Host i has the address 127.subnet.(1 + i/250).(1 + i%250). Subnet and port are random, so that
	// several networks can run on one machine.
	hosts  int
	subnet byte
	port   uint16
	queues bool // see UseQueues

	links   [MaxHosts + 1]struct{ in, out Bucket }
	pairs   [MaxHosts + 1][MaxHosts + 1]pair // by sender, then receiver
	gateway Bucket

	generation  atomic.Int64           // counts the calls of Forget
	misdirected [MaxHosts]atomic.Int32 // by host: how many hosts further on its address leads
}

// pair is the state of the path from one host to another.
type pair struct {
	cut, viaGateway atomic.Bool
	loss            atomic.Int32 // a Loss
}

// Network is a set of hosts. Its methods are safe for concurrent use.
type Network struct {
	state *state

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	wg     sync.WaitGroup
}

// Host is one process's place in a network.
type Host struct {
	IP        netip.Addr
	Listen    string  // where the process listens
	Advertise string  // where others reach it
	In, Out   *Bucket // bytes that it receives and sends

	index int
}

// SetRate caps what the host receives, and separately what it sends, in bytes a second. Zero lifts the cap.
func (h Host) SetRate(rate int64) {
	h.In.SetRate(rate)
	h.Out.SetRate(rate)
}

// Dial connects as this host. It is for a host that runs inside the calling process.
func (h Host) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: h.IP.AsSlice()}}
	return dialer.DialContext(ctx, network, addr)
}

// New makes a network of uncapped hosts, with its state in a new file at path.
func New(path string, hosts int) (*Network, error) {
	if hosts < 1 || hosts > MaxHosts {
		return nil, fmt.Errorf("a network has 1 to %d hosts, not %d", MaxHosts, hosts)
	}
	n, err := Join(path)
	if err != nil {
		return nil, err
	}
	// The port is below the range that the kernel hands out, so a host that restarts finds it free.
	n.state.hosts, n.state.subnet, n.state.port = hosts, 64+rand.N[byte](190), 10000+2*rand.N[uint16](10000)
	return n, nil
}

// Join opens the network that another process made at path.
func Join(path string) (*Network, error) {
	state, err := Share[state](path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{state: state, ctx: ctx, cancel: cancel}, nil
}

// Host returns host i, counting from zero.
func (n *Network) Host(i int) Host {
	ip := netip.AddrFrom4([4]byte{127, n.state.subnet, byte(1 + i/hostsPerOctet), byte(1 + i%hostsPerOctet)})
	link := &n.state.links[i]
	return Host{
		IP:        ip,
		Listen:    netip.AddrPortFrom(ip, n.state.port).String(),
		Advertise: netip.AddrPortFrom(ip, n.state.port+1).String(),
		In:        &link.in,
		Out:       &link.out,
		index:     i,
	}
}

// Hosts returns all the hosts.
func (n *Network) Hosts() []Host {
	hosts := make([]Host, n.state.hosts)
	for i := range hosts {
		hosts[i] = n.Host(i)
	}
	return hosts
}

// Outside stands for every caller that does not dial from a host's address.
func (n *Network) Outside() Host { return n.Host(outside) }

// caller returns the index of the host at the far end of c.
func (n *Network) caller(c net.Conn) int {
	ip := c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().As4()
	if i := (int(ip[2])-1)*hostsPerOctet + int(ip[3]) - 1; ip[1] == n.state.subnet && i >= 0 && i < n.state.hosts {
		return i
	}
	return outside
}

// Cut silently stalls all that the hosts in from send to those in to, on open and new connections,
// until Heal. Nothing is lost or reset; the other direction still flows.
func (n *Network) Cut(from, to []Host) {
	for _, sender := range from {
		for _, receiver := range to {
			if sender.index != receiver.index {
				n.state.pairs[sender.index][receiver.index].cut.Store(true)
			}
		}
	}
}

// SetGateway makes all that the hosts in from send to those in to share one more cap, in bytes a second.
// It applies to new connections. A network has one gateway.
func (n *Network) SetGateway(from, to []Host, rate int64) {
	n.state.gateway.SetRate(rate)
	for _, sender := range from {
		for _, receiver := range to {
			n.state.pairs[sender.index][receiver.index].viaGateway.Store(true)
		}
	}
}

// Partition cuts both directions between two groups of hosts.
func (n *Network) Partition(a, b []Host) {
	n.Cut(a, b)
	n.Cut(b, a)
}

// Isolate partitions a host from every other and from Outside.
func (n *Network) Isolate(h Host) { n.Partition([]Host{h}, append(n.Hosts(), n.Outside())) }

// Heal ends every cut.
func (n *Network) Heal() {
	hosts := append(n.Hosts(), n.Outside())
	for _, sender := range hosts {
		for _, receiver := range hosts {
			n.state.pairs[sender.index][receiver.index].cut.Store(false)
		}
	}
}

// Listen accepts the connections made to a host's Advertise address, with their bytes charged. It is for
// a host that is a server inside the calling process. The listener closes with the network.
func (n *Network) Listen(h Host) (net.Listener, error) {
	config := net.ListenConfig{Control: listenOptions, KeepAlive: -1}
	l, err := config.Listen(n.ctx, "tcp4", h.Advertise)
	if err != nil {
		return nil, fmt.Errorf("link caps need all of 127.0.0.0/8 on loopback, as on Linux: %w", err)
	}
	context.AfterFunc(n.ctx, func() { _ = l.Close() })
	return WrapListener(l, func(c net.Conn) net.Conn {
		caller := n.caller(c)
		return &conn{Conn: c, read: n.direction(caller, h.index), write: n.direction(h.index, caller)}
	}), nil
}

func (n *Network) direction(from, to int) direction {
	path := Path{&n.state.links[from].out, &n.state.links[to].in}
	if n.state.pairs[from][to].viaGateway.Load() {
		path = append(path, &n.state.gateway)
	}
	return direction{path, &n.state.pairs[from][to], &n.state.generation, n.state.generation.Load()}
}

// Serve starts the proxies of these hosts. They run until Close.
func (n *Network) Serve(hosts ...Host) error {
	for _, h := range hosts {
		l, err := n.Listen(h)
		if err != nil {
			return errors.Join(err, n.Close())
		}
		n.wg.Go(func() { n.proxy(l, h) })
	}
	return nil
}

// Close ends this process's listeners and proxied connections.
func (n *Network) Close() error {
	n.cancel()
	n.wg.Wait()
	return nil
}
