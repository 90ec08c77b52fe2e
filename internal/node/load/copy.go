package load

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"time"
)

const (
	// A job has up to copiesAtOnce copies in flight, and copiesPerPeer of one shard from one peer.
	copiesAtOnce  = 8
	copiesPerPeer = 2

	// A copy asks for what the node receives in copyTime, and at most maxCopyPieces files.
	copyTime      = 250 * time.Millisecond
	minCopy       = 128 << 10
	maxCopyPieces = 4096

	// A request to the store is given up once a peer has its file and it has run for overtakeAfter.
	overtakeAfter = 500 * time.Millisecond
)

var errOvertaken = errors.New("a peer has the file")

// peerCopy is one read of pieces from a peer that has their files.
type peerCopy struct {
	watch
	download *download
	peer     *peer
	pieces   []piece
	began    time.Time
}

func lengthOf(pieces []piece) (bytes int64) {
	for _, p := range pieces {
		bytes += p.to - p.from
	}
	return bytes
}

// startCopies asks peers for the files that they have, in loading order, while the budget lasts.
func (l *Loader) startCopies(j *job, now time.Time) {
	if !j.copiesFromPeers() {
		return
	}
	size := max(int64(l.inflow*copyTime.Seconds()), minCopy)
	for _, d := range j.pressing() {
		for round := range copiesPerPeer {
			for _, p := range d.peers {
				if len(j.copies) == copiesAtOnce {
					return
				}
				if p.copies > round || p.ctx.Err() != nil || len(p.offered)+len(d.again) == 0 || !l.mayStart(d) || !l.mayReceive(d, now) {
					continue
				}
				if pieces := d.takeFrom(p, l.limited(d, size, 0)); len(pieces) > 0 {
					l.startCopy(&peerCopy{download: d, peer: p, pieces: pieces, began: now})
				}
			}
		}
	}
}

// takeFrom returns about size bytes that nobody is fetching, of files that p has.
func (d *download) takeFrom(p *peer, size int64) (pieces []piece) {
	left := size
	for left > 0 && len(pieces) < maxCopyPieces {
		var next piece
		if i := slices.IndexFunc(d.again, func(a piece) bool { return a.file.heldBy&p.bit != 0 }); i >= 0 {
			next = d.takeAgain(i, size)
		} else if len(p.offered) == 0 {
			break
		} else if f := p.offered[0]; f.next < f.Size && f.heldBy&p.bit != 0 {
			next = f.take(size)
		} else {
			p.offered = p.offered[1:]
			continue
		}
		next.file.copied = true
		pieces, left = append(pieces, next), left-(next.to-next.from)
	}
	return pieces
}

func (l *Loader) startCopy(c *peerCopy) {
	d := c.download
	d.started, c.cancel = true, c.peer.cancel
	c.peer.copies++
	d.job.copies = append(d.job.copies, c)
	l.reserve(d, lengthOf(c.pieces))
	url := d.peerURL(l.Address(c.peer.node), readPath)
	d.writers.Go(func() {
		err := l.copy(c, url)
		l.mu.Lock()
		defer l.mu.Unlock()
		c.peer.copies--
		d.job.copies = slices.DeleteFunc(d.job.copies, func(other *peerCopy) bool { return other == c })
		d.again = append(d.again, slices.DeleteFunc(c.pieces, func(p piece) bool { return p.from == p.to || p.file.damage != "" })...)
		if err != nil {
			l.shun(d, c.peer, err)
			c.peer.cancel(err)
		} else if !d.job.shunned[c.peer.node].until.After(time.Now()) {
			delete(d.job.shunned, c.peer.node)
		}
		l.poke()
	})
}

// copy receives c's pieces, and leaves in them what it has not written. The backup is never blamed for a failure here.
func (l *Loader) copy(c *peerCopy, url string) error {
	d := c.download
	if err := l.openPack(d); err != nil {
		return err
	}
	c.touch()
	body, err := l.ask(c.peer.ctx, url, bytes.NewReader(encodeRead(c.pieces)))
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	in := bufio.NewReader(c.reader(body, &d.job.peerBytes))
	for i, p := range c.pieces {
		var h *fileHash
		l.locked(func() { h = d.continueHash(p) })
		n, err := l.write(d, p, h, in)
		var complete bool
		l.locked(func() { complete = p.file.wrote(n, h != nil) })
		if c.pieces[i].from += n; complete {
			err = errors.Join(err, l.check(d, p.file, nil))
		}
		if err != nil {
			return err
		}
	}
	_, _ = in.WriteTo(io.Discard) // reading the end of the answer keeps the connection
	return nil
}

// judgeSources gives up on dead and slow peers, and on slow requests to the store for files that a peer has.
func (l *Loader) judgeSources(j *job, now time.Time) {
	silent := l.grace + l.window.StallTimeout()
	for _, d := range j.fetching {
		for _, p := range d.peers {
			if p.silence(now) > silent {
				p.cancel(errPeerSilent)
			}
		}
	}
	starved := j.idle > l.grace && j.copySpeed*slowFactor < j.usualSpeed && !l.Engine.Budget().Backlogged(0)
	for _, c := range j.copies {
		if c.silence(now) > silent {
			c.cancel(errPeerSilent)
		} else if starved && now.Sub(c.began) > l.grace && c.since.Load() != 0 {
			c.cancel(errPeerSlow)
		}
	}
	for q := range l.requests {
		if d := q.download; d.job == j && j.copiesFromPeers() && q.file.heldBy&d.sources != 0 && now.Sub(q.sent) > overtakeAfter {
			q.cancel(errOvertaken)
		}
	}
}
