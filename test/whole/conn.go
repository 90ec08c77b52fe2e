package whole

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/lab/links"
)

const (
	// window is how many unread bytes make a writer wait.
	window = 256 << 10
	// chunk is the most that a capped link delivers at once.
	chunk = 16 << 10
	// alertLength is the most that is written without a wait, so that closing a TLS connection never waits under a mutex.
	alertLength = 64
)

// A pipe carries bytes one way. The network's lock guards it.
type pipe struct {
	from, to  *Host
	changed   sync.Cond
	queue     []segment
	unread    int
	carrying  bool
	carried   int // bytes at the head of the queue, on a capped link
	lastWrite time.Time

	readBy, writeBy            time.Time // the deadlines
	writerClosed, readerClosed bool
	forgotten                  bool
}

type segment struct {
	data    []byte
	arrives time.Time
}

func (n *Network) newPipe(from, to *Host) *pipe {
	p := &pipe{from: from, to: to}
	p.changed.L, n.pipes[p] = &n.mu, true
	return p
}

func (p *pipe) passes(length int) bool {
	return !p.forgotten && p.from.net.passes(p.from, p.to, length)
}

// wait returns after a change, or at the given time if that is not zero.
func (p *pipe) wait(until time.Time) {
	if !until.IsZero() {
		defer time.AfterFunc(time.Until(until), func() { p.set(func() {}) }).Stop()
	}
	p.changed.Wait()
}

func (p *pipe) set(do func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	do()
	p.changed.Broadcast()
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !deadline.After(time.Now()) }

// conn is one end of a connection.
type conn struct {
	owner         *Program
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for {
		wake := p.readBy
		switch {
		case p.readerClosed:
			return 0, net.ErrClosed
		case passed(p.readBy):
			return 0, os.ErrDeadlineExceeded
		case len(p.queue) == 0:
			if p.writerClosed && p.passes(0) {
				return 0, io.EOF
			}
		case !passed(p.queue[0].arrives):
			if wake.IsZero() || p.queue[0].arrives.Before(wake) {
				wake = p.queue[0].arrives
			}
		case !p.passes(len(p.queue[0].data)), p.carrying:
		case p.carried > 0 || !p.from.limited() && !p.to.limited():
			return p.take(b), nil
		default:
			p.carrying = true
			go p.carry(min(len(p.queue[0].data), chunk))
		}
		p.wait(wake)
	}
}

// carry waits for the hosts' processors and links to carry some bytes. A read does not wait for them itself, since a close must end it at once.
func (p *pipe) carry(length int) {
	p.from.processor.work(length)
	links.Path{&p.from.out, &p.to.in}.Carry(length)
	p.to.processor.work(length)
	p.set(func() { p.carrying, p.carried = false, length })
}

func (p *pipe) take(b []byte) int {
	if p.carried > 0 {
		b = b[:min(len(b), p.carried)]
	}
	n := copy(b, p.queue[0].data)
	p.carried = max(p.carried-n, 0)
	if p.queue[0].data = p.queue[0].data[n:]; len(p.queue[0].data) == 0 {
		p.queue[0], p.queue = segment{}, p.queue[1:]
	}
	p.unread -= n
	p.changed.Broadcast()
	return n
}

// Write drops what a closed peer is sent. If it failed while reads still waited, gRPC would retry with no pause, which stops the clock.
func (c *conn) Write(b []byte) (int, error) {
	p := c.out
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for {
		switch {
		case p.writerClosed:
			return 0, net.ErrClosed
		case passed(p.writeBy):
			return 0, os.ErrDeadlineExceeded
		case len(b) == 0, p.readerClosed && p.passes(0):
			return len(b), nil
		case p.unread < window || len(b) <= alertLength:
			now := time.Now()
			if !now.Equal(p.lastWrite) {
				p.from.net.traffic.Messages++
			}
			p.queue, p.unread, p.lastWrite = append(p.queue, segment{slices.Clone(b), now.Add(latency)}), p.unread+len(b), now
			p.from.net.traffic.Bytes += int64(len(b))
			p.changed.Broadcast()
			return len(b), nil
		}
		p.wait(p.writeBy)
	}
}

func (c *conn) Close() error {
	c.in.set(c.close)
	return nil
}

// close needs the lock.
func (c *conn) close() {
	c.in.readerClosed, c.in.queue, c.out.writerClosed = true, nil, true
	delete(c.owner.open, c)
	for _, p := range []*pipe{c.in, c.out} {
		if p.changed.Broadcast(); p.readerClosed && p.writerClosed {
			delete(p.from.net.pipes, p)
		}
	}
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.set(func() { c.in.readBy = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.set(func() { c.out.writeBy = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // never fails
	return c.SetWriteDeadline(t)
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }
