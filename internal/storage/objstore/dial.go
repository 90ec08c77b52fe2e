package objstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/readahead"
)

const (
	dialTimeout = 30 * time.Second
	// silenceTimeout is how long an address may leave a dial or a request unanswered before others are preferred.
	silenceTimeout = 500 * time.Millisecond
	// avoidDuration is how long a silent or refusing address is tried only after all others.
	avoidDuration = 30 * time.Second
)

// spreadingDialer spreads connections over all the addresses of a name, and avoids those that do not answer.
// The standard dialer uses only the first address for as long as that accepts connections.
type spreadingDialer struct {
	dial      func(ctx context.Context, network, addr string) (net.Conn, error)
	lookup    func(ctx context.Context, host string) ([]string, error)
	closeIdle func() // closes the pooled connections, some of which lead to a silent address

	firstTurn int // random, so that processes start at different addresses

	*addressBook
	dials int // guarded by mu
}

// An addressBook has what is known of stores' addresses. Each map says until when, by address.
type addressBook struct {
	mu      sync.Mutex
	avoided map[string]time.Time
	// silent addresses have not said in time whether they have an object, and are not asked again until they have answered.
	silent map[string]time.Time
}

func newAddressBook() *addressBook {
	return &addressBook{avoided: map[string]time.Time{}, silent: map[string]time.Time{}}
}

// knownAddresses serves all stores whose names the system resolves, since a job opens its store anew for each step.
var knownAddresses = newAddressBook()

func newSpreadingDialer(o Options, closeIdle func()) *spreadingDialer {
	d := &spreadingDialer{dial: o.Dial, lookup: o.LookupHost, closeIdle: closeIdle, firstTurn: rand.N(1 << 16), addressBook: newAddressBook()}
	if d.dial == nil {
		d.dial = new(net.Dialer).DialContext
	}
	dial := d.dial
	d.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if tcp, ok := conn.(*net.TCPConn); ok {
			// The kernel would go on sending an abandoned upload, in competition with its retry.
			_ = tcp.SetLinger(0) // a failure only costs time
		}
		return conn, err
	}
	if d.lookup == nil {
		d.lookup, d.addressBook = net.DefaultResolver.LookupHost, knownAddresses
	}
	return d
}

// DialContext dials the address whose turn it is. After each failure or silenceTimeout it dials one more, and it
// returns the first connection that is made.
func (d *spreadingDialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	addresses, err := d.resolve(ctx, addr)
	if err != nil {
		return nil, err
	}
	if len(addresses) == 1 {
		conn, err := d.dial(ctx, network, addresses[0])
		if err != nil {
			return nil, err
		}
		return &storeConn{Conn: conn, dialer: d, name: addr, address: addresses[0]}, nil
	}
	type result struct {
		conn    net.Conn
		address string
		err     error
	}
	results := make(chan result)
	var firstErr error
	for started, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if started < len(addresses) {
			address := addresses[started]
			started, next = started+1, time.After(silenceTimeout)
			go func() {
				conn, err := d.dial(ctx, network, address)
				select {
				case results <- result{conn, address, err}:
				case <-ctx.Done():
					if err == nil {
						_ = conn.Close() // another address was quicker
					}
				}
			}()
		}
		select {
		case <-next:
			d.avoid(addresses[started-1])
		case r := <-results:
			if r.err == nil {
				return &storeConn{Conn: r.conn, dialer: d, name: addr, address: r.address, watched: true}, nil
			}
			d.avoid(r.address)
			failed, firstErr = failed+1, cmp.Or(firstErr, r.err)
		case <-ctx.Done():
			return nil, errors.Join(firstErr, ctx.Err())
		}
	}
	return nil, firstErr
}

// resolve returns the addresses of a host and port, in the order in which to try them.
func (d *spreadingDialer) resolve(ctx context.Context, addr string) ([]string, error) {
	route := routeOf(ctx)
	if route.address != "" {
		return []string{route.address}, nil
	}
	host, port, err := net.SplitHostPort(addr)
	if err != nil || net.ParseIP(host) != nil {
		return []string{addr}, err
	}
	ips, err := d.lookup(ctx, host)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.avoided, func(_ string, until time.Time) bool { return time.Now().After(until) })
	var preferred, avoided []string
	for _, ip := range slices.Sorted(slices.Values(ips)) { // name servers shuffle their answers
		if address := net.JoinHostPort(ip, port); d.avoided[address].IsZero() {
			preferred = append(preferred, address)
		} else {
			avoided = append(avoided, address)
		}
	}
	turn := d.firstTurn + route.failures
	if route.failures == 0 {
		d.dials++
		turn += d.dials
	}
	rotate := func(list []string) []string {
		first := turn % max(1, len(list))
		return slices.Concat(list[first:], list[:first])
	}
	if route.failures > len(preferred) { // each preferred address has failed this request
		return rotate(append(preferred, avoided...)), nil
	}
	return append(rotate(preferred), rotate(avoided)...), nil
}

// avoid puts an address behind the others, and reports whether it was among the preferred ones.
func (d *spreadingDialer) avoid(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	wasPreferred := time.Now().After(d.avoided[address])
	d.avoided[address] = time.Now().Add(avoidDuration)
	return wasPreferred
}

// errRetired fails a write to a connection on which an earlier request failed.
var errRetired = errors.New("the connection is no longer in use")

// storeConn is a connection to one address of a store or proxy.
//
// If it is watched, its address is avoided when it is closed after waiting for an answer for silenceTimeout.
// That is what happens when a caller abandons a request to a machine that has died or hangs.
type storeConn struct {
	net.Conn
	dialer        *spreadingDialer
	name, address string                    // both with a port
	watched       bool                      // set if there were other addresses to choose from
	asked         atomic.Pointer[time.Time] // the first write since the last bytes arrived
	// retired makes writes fail, after which the pool closes the connection. Closing it directly could
	// lose the answer to a request that has taken it from the pool meanwhile.
	retired atomic.Bool
	// refused is set by such a write. Failed reads then give its error, as the pool reports whichever comes first.
	refused atomic.Bool

	ahead readahead.Buffer
}

// otherAddresses looks up the connection's name again, and leaves out the silent addresses. It returns none if that fails.
func (c *storeConn) otherAddresses(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, otherAddressTimeout)
	defer cancel()
	addresses, _ := c.dialer.resolve(ctx, c.name)
	c.dialer.mu.Lock()
	defer c.dialer.mu.Unlock()
	maps.DeleteFunc(c.dialer.silent, func(_ string, until time.Time) bool { return time.Now().After(until) })
	return slices.DeleteFunc(addresses, func(address string) bool { return address == c.address || !c.dialer.silent[address].IsZero() })
}

func (d *spreadingDialer) noteSilent(address string) {
	d.avoid(address)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.silent[address] = time.Now().Add(avoidDuration)
}

func (d *spreadingDialer) noteAnswered(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.silent, address)
}

func (c *storeConn) Write(p []byte) (int, error) {
	if c.retired.Load() {
		c.refused.Store(true)
		return 0, errRetired
	}
	if c.watched && c.asked.Load() == nil {
		c.asked.Store(new(time.Now()))
	}
	return c.Conn.Write(p)
}

func (c *storeConn) Read(p []byte) (int, error) {
	n, err := c.ahead.Read(c.Conn, p)
	if n > 0 {
		c.asked.Store(nil)
	}
	if err != nil && c.refused.Load() {
		err = errRetired
	}
	return n, err
}

func (c *storeConn) Close() error {
	if asked := c.asked.Swap(nil); asked != nil && time.Since(*asked) >= silenceTimeout && c.dialer.avoid(c.address) {
		go c.dialer.closeIdle() // the transport may hold its locks while it closes this connection
	}
	return c.Conn.Close()
}
