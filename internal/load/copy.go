package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/parallel"
)

const (
	// copiesAtOnce bounds a job's copies from peers. Most of them only wait for their leader.
	copiesAtOnce = 8

	// A peer is dead after peerGrace without a byte. It is slow if, for that long, it has had files to
	// send, this node has had nothing else to fetch, and the store was slowFactor times as fast. A
	// leader also waits that long for its orders to catch up with a follower's.
	peerGrace  = 2 * time.Second
	slowFactor = 4

	// A peer that fails is left alone for firstShun, and twice as long after each further failure.
	firstShun = 250 * time.Millisecond
	maxShun   = 30 * time.Second
)

var (
	errPeerSilent = errors.New("the peer has stopped sending")
	errPeerSlow   = errors.New("the peer is much slower than the store")
)

// peerCopy is one request to a shard's leader for all the files that a download lacks. It takes
// nothing from the budget, so waiting for the leader costs nothing.
type peerCopy struct {
	watch
	peer    string
	sending atomic.Bool // files are arriving, so the limit is not the leader's own download
	waited  time.Time   // when it was last seen not sending
}

// shun keeps a job away from a peer that has failed.
type shun struct {
	until    time.Time
	failures int
}

// source returns the peer that d could be copied from, or "" if it has to come from the store.
func (l *Loader) source(d *download, now time.Time) string {
	r := d.replica
	if r.leads() {
		return ""
	}
	peer := r.shard.Member(r.shard.Leader).GetNode()
	if d.pack.troubled.Load() || peer == d.refusedBy || peer == l.Node || d.job.shunned[peer].until.After(now) {
		return ""
	}
	return peer
}

// copyLeft returns the bytes that a job under a rate limit has yet to copy from peers.
func (l *Loader) copyLeft(j *job) (bytes int64) {
	if j.order.RateLimit == 0 || j.mode() == pace.Direct || j.mode() != pace.Shared && !j.chooser.Sharing() {
		return 0
	}
	now := time.Now()
	for _, r := range j.queue {
		switch d := r.download; {
		case r.leads():
		case d == nil:
			bytes += r.shard.StoredBytes
		case len(d.again) == 0 && l.source(d, now) != "":
			bytes += d.size - d.fetched.Load()
		}
	}
	return bytes
}

// steerCopies starts the copies that a job's mode calls for, and ends the others.
func (l *Loader) steerCopies(j *job, now time.Time) {
	copies, running := j.runs() && j.mode().Copies(), 0
	pressing := len(j.pressing())
	for i, d := range j.fetching {
		peer := ""
		if copies && i < pressing {
			peer = l.source(d, now)
		}
		switch {
		case d.copy != nil && d.copy.peer != peer:
			d.copy.cancel(context.Canceled)
		case d.copy == nil && peer != "" && running < copiesAtOnce && d.wants() && d.cursor < len(d.files) && l.mayStart(d):
			l.startCopy(d, peer, now)
		}
		if d.copy != nil {
			running++
		}
	}
}

// judgeCopies ends the copies from dead and slow peers. A leader that is slow to download is waited
// for: behind a full store all are, and the shard cannot be sealed without it in any case.
func (l *Loader) judgeCopies(j *job, now time.Time) {
	slow := j.idle > l.grace && j.copySpeed*slowFactor < j.usualSpeed && l.yieldRate == 0
	for _, d := range j.fetching {
		switch c := d.copy; {
		case c == nil:
		case c.silence(now) > l.grace+l.window.Patience():
			c.cancel(errPeerSilent)
		case !c.sending.Load():
			c.waited = now
		case slow && now.Sub(c.waited) > l.grace:
			c.cancel(errPeerSlow)
		}
	}
}

func (l *Loader) startCopy(d *download, peer string, now time.Time) {
	ctx, cancel := context.WithCancelCause(d.ctx)
	c := &peerCopy{watch: watch{cancel: cancel}, peer: peer, waited: now}
	wanted := make([]byte, (len(d.files)+7)/8)
	for i := d.cursor; i < len(d.files); i++ {
		if f := &d.files[i]; f.next == 0 {
			wanted[i/8] |= 1 << (i % 8)
		} else if f.next < f.Size {
			d.again, f.next = append(d.again, piece{f, f.next, f.Size}), f.Size
		}
	}
	d.copy, d.started = c, true
	url := fmt.Sprintf("https://%s%s?shard=%d&epoch=%d&digest=%x", l.Address(peer), copyPath, d.replica.shardID, d.epoch, d.digest)
	d.writers.Go(func() {
		defer cancel(nil)
		err := l.copy(ctx, d, c, url, wanted)
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		l.endCopy(d, c, err)
	})
}

func (l *Loader) endCopy(d *download, c *peerCopy, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	j := d.job
	d.copy = nil
	l.poke()
	switch {
	case err == nil:
		delete(j.shunned, c.peer)
		d.refusedBy = c.peer // it has sent all that it can
	case !errors.Is(err, context.Canceled) && !d.pack.troubled.Load():
		s := j.shunned[c.peer]
		if errors.Is(err, errPeerSlow) || errors.Is(err, errPeerSilent) {
			s.failures = max(s.failures, 4) // finding out again takes seconds
		}
		if now := time.Now(); !s.until.After(now) {
			l.Log.Info("fetching from the store instead of a peer", "peer", c.peer, "shard", d.replica.shardID, "cause", err)
			j.shunned[c.peer] = shun{now.Add(min(firstShun<<min(s.failures, 16), maxShun)), s.failures + 1}
		}
	}
}

// copy receives files until the peer has no more.
func (l *Loader) copy(ctx context.Context, d *download, c *peerCopy, url string, wanted []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(wanted))
	if err != nil {
		return err
	}
	c.touch()
	response, err := l.Peers.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the peer answered %s", response.Status)
	}
	in := bufio.NewReader(c.reader(response.Body, &d.job.peerBytes))
	for {
		var header [frameHeader]byte
		if _, err := io.ReadFull(in, header[:]); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		index := binary.BigEndian.Uint32(header[:])
		switch {
		case index == waitFrame:
			c.sending.Store(false)
		case int64(index) < int64(len(d.files)):
			c.sending.Store(true)
			err = l.copyFile(ctx, d, &d.files[index], in)
		default:
			err = fmt.Errorf("the peer sent file %d of %d", index, len(d.files))
		}
		if err != nil {
			return err
		}
	}
}

// copyFile receives one file. Whatever goes wrong, the rest of it comes from the store, and the
// backup is not blamed.
func (l *Loader) copyFile(ctx context.Context, d *download, f *file, in io.Reader) error {
	if err := l.openPack(d); err != nil {
		return err
	}
	var untouched bool
	l.locked(func() {
		if untouched = f.next == 0; untouched {
			f.next = f.Size
		}
	})
	if !untouched {
		return fmt.Errorf("the peer sent %s unasked", f.Name)
	}
	h := sha256.New()
	n, err := l.write(d, piece{f, 0, f.Size}, h, readerFunc(func(p []byte) (int, error) {
		n, err := in.Read(p)
		l.yieldFor(ctx, n)
		return n, err
	}))
	if err == nil && !bytes.Equal(h.Sum(nil), f.Sha256) {
		d.fetched.Add(-n)
		n, err = 0, fmt.Errorf("the peer sent %s with the wrong hash", f.Name)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	f.hash, f.hashed, f.written = h, n, n
	if err != nil {
		d.again = append(d.again, piece{f, n, f.Size})
		return err
	}
	f.checked = true
	d.settle(f)
	return nil
}

// yieldFor holds a copy that has received n bytes to the rate that clients leave.
func (l *Loader) yieldFor(ctx context.Context, n int) {
	l.mu.Lock()
	now := time.Now()
	l.yieldMeter.Spend(now, float64(n), l.yieldRate)
	wait := l.yieldMeter.Due().Sub(now)
	l.mu.Unlock()
	if wait > 0 {
		parallel.Sleep(ctx, min(wait, time.Second)) // the rate may rise, and the debt stays in the meter
	}
}
