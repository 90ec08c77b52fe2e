package replication

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

var errUnreachable = errors.New("the host cannot be reached")

// A simLink stands in for a peer's sendLoop.
type simLink struct {
	from       *simProcess
	peer       *peer
	connection *simConnection // nil between connections
	dialed     bool
	redialAt   time.Duration
}

// A simConnection carries frames in order, like TCP. It holds them while its path is cut, so they
// may arrive long after they were sent, even after the sender has crashed.
type simConnection struct {
	wire.Raft_LinkClient
	from, to *simProcess
	in       incoming
	frames   []*wire.Frame
	moving   bool // a delivery is scheduled
	closed   bool
	// lagsUntil is when the last frame that was sent leaves the queue of world.lag.
	lagsUntil time.Duration
}

func (w *world) reaches(from, to *simNode) bool { return !w.cuts[[2]*simNode{from, to}] }

func (p *simProcess) link(to *peer) {
	p.links = append(p.links, &simLink{from: p, peer: to})
	slices.SortStableFunc(p.links, func(a, b *simLink) int { return strings.Compare(a.peer.node, b.peer.node) })
}

// sendAll moves what the peers have queued to the network.
func (p *simProcess) sendAll() {
	if !p.host.Admitted() {
		return
	}
	forgotten := false
	for _, l := range p.links {
		if len(l.peer.wake) > 0 || l.connection != nil && l.connection.closed {
			l.send()
		}
		forgotten = forgotten || closed(l.peer.ctx.Done())
	}
	if forgotten {
		p.links = slices.DeleteFunc(p.links, func(l *simLink) bool { return l.peer.ctx.Err() != nil })
	}
}

func (l *simLink) send() {
	w := l.from.w
	if l.connection != nil && l.connection.closed {
		l.connection = nil
		l.peer.wake.Send()
	}
	if l.connection == nil {
		if w.clock < l.redialAt || l.peer.ctx.Err() != nil {
			return
		}
		to := l.from.route(l.peer.node).process
		first := !l.dialed
		l.dialed, l.redialAt = true, w.clock+defaultBeat/4
		if to == nil || !w.reaches(l.from.simNode, to.simNode) {
			return
		}
		c := &simConnection{from: l.from, to: to}
		l.connection, l.peer.cancelLink = c, func() { c.closed = true }
		must(l.peer.open(c, first))
	}
	<-l.peer.wake
	must(l.peer.sendQueue(l.connection))
}

// Send implements wire.Raft_LinkClient.
func (c *simConnection) Send(frame *wire.Frame) error {
	w := c.from.w
	if w.shape.mixed && (c.from.name == "a" || c.to.name == "a") {
		frame.Sent, frame.Read = 0, noReceipts
	}
	arrive := func() {
		c.frames = append(c.frames, frame)
		c.move(w.delay())
	}
	if w.lag == nil {
		arrive()
		return nil
	}
	c.lagsUntil = max(c.lagsUntil, w.clock+w.lag(c, frame))
	w.at(c.lagsUntil-w.clock, arrive)
	return nil
}

func (c *simConnection) move(after time.Duration) {
	if c.moving || len(c.frames) == 0 {
		return
	}
	w := c.from.w
	c.moving = true
	w.at(after, func() {
		c.moving = false
		switch abandoned := c.closed || c.from.off; {
		case abandoned && w.chance(0.3):
			c.reset()
		case !w.reaches(c.from.simNode, c.to.simNode) || c.to.paused && !c.to.off:
			c.move(w.upTo(2 * defaultBeat))
		case c.to.off || len(c.frames) == 0:
			c.reset()
		default:
			c.to.execute(c.deliver)
			c.move(w.delay())
		}
	})
}

// reset ends the connection and loses what it held.
func (c *simConnection) reset() { c.closed, c.frames, c.moving = true, nil, true }

func (c *simConnection) deliver() {
	if c.in.peer == nil {
		c.in.peer = c.to.host.peer(c.from.name, nil)
	}
	for n := 1 + c.to.w.random.IntN(len(c.frames)); n > 0; n-- {
		frame := c.frames[0]
		c.frames = c.frames[1:]
		if err := c.in.take(frame); err != nil {
			if latest := c.to.host.runs.latest(c.from.name); errors.Is(err, errEarlierRun) && c.to.w.reaches(c.to.simNode, c.from.simNode) {
				c.from.at(c.to.w.delay(), func() { c.from.host.HearOfRun(latest) })
			}
			c.reset()
			return
		}
	}
}

// request runs serve on another node, and passes its outcome to done, once. The request or its
// answer may be lost or late, and a request may be served after its sender has given up.
func (p *simProcess) request(node *simNode, limit time.Duration, serve func(to *simProcess) error, done func(error)) {
	w, finished := p.w, false
	finish := func(err error) {
		if !finished {
			finished = true
			done(err)
		}
	}
	p.at(limit, func() { finish(errUnreachable) })
	if to := node.process; to == nil {
		p.at(w.upTo(limit), func() { finish(errUnreachable) })
	} else if w.reaches(p.simNode, node) {
		to.at(w.delay(), func() {
			if to.stalled {
				return
			}
			if err := serve(to); w.reaches(node, p.simNode) {
				p.at(w.delay(), func() { finish(err) })
			}
		})
	}
}

func (p *simProcess) transfer(ctx context.Context, g *Group, l *leadership, to uint64, done func(error)) {
	finish := func(err error) {
		pause := time.Duration(0)
		if err != nil {
			pause = defaultBeat
		}
		p.at(pause, func() { done(err) })
	}
	p.at(p.w.delay(), func() {
		header, image, err := g.capture(l, to)
		if err != nil {
			finish(err)
			return
		}
		defer image.Close()
		var body bytes.Buffer
		must(writeSnapshot(ctx, &body, header, image))
		p.at(p.w.delay()+p.w.shape.snapshotTime, func() {
			p.request(p.route(header.To), 4*defaultBeat, func(to *simProcess) error {
				return to.host.receiveSnapshot(context.Background(), bufio.NewReaderSize(&body, 64), func(string) error { return nil }, func() {})
			}, finish)
		})
	})
}

func (p *simProcess) note(address string, request *wire.NoteRequest, done func(*wire.NoteReply, error)) {
	var reply *wire.NoteReply
	node, limit := p.route(address), 4*defaultBeat
	// A machine that is back resets the connection. A call to one that stays silent may hang until its deadline.
	if (node.absent || !p.w.reaches(p.simNode, node)) && p.w.chance(0.5) {
		limit = callBeats * defaultBeat
	}
	p.request(node, limit, func(to *simProcess) (err error) {
		reply, err = to.host.note(request)
		return err
	}, func(err error) { done(reply, err) })
}
