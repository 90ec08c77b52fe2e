package load

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// download is the fetching of one content into one pack.
type download struct {
	*content
	replica *replica
	job     *job
	ctx     context.Context
	cancel  context.CancelFunc
	pack    *pack
	files   []file // one for each entry
	cold    bool   // this node is not expected to read the pack back, or to send it to peers

	cursor   int     // no file before it has unrequested bytes
	again    []piece // failed, and ready to be requested again
	left     int     // files that are neither checked nor damaged
	requests int     // in flight
	started  bool
	ended    chan struct{}  // closed when left reaches zero
	writers  sync.WaitGroup // goroutines that may write to the pack
	fetched  atomic.Int64
	deadline *time.Timer // set at the first damaged file

	copy      *peerCopy // while it runs, unrequested files are left to it
	refusedBy string    // a leader that has nothing more to give

	checked []*file       // in the order that they were checked
	changed chan struct{} // if set, closed when a file is next settled
}

// file is the state of one entry.
//
// Each of its bytes is unrequested (from next on), in exactly one piece, or written.
type file struct {
	entry
	index   int
	offset  int64 // in the pack
	next    int64
	written int64
	// hash covers the first hashed bytes. Only the piece that starts there may use it.
	hash   hash.Hash
	hashed int64

	beginsPart bool // no earlier file is in the same part of the pack

	checked bool   // the pack holds the right bytes, which never change again
	damage  string // what is lastingly wrong in the store

	hashTries int // complete copies with the wrong hash
	tries     int // sets the backoff: failures since bytes last arrived, and hashTries
	stalls    int // requests in a row that stalled without a byte
	// The store's wrong answers: to single requests, and for the whole file's hash.
	refusals, hashes evidence
}

// piece is a range of a file.
type piece struct {
	file     *file
	from, to int64
}

// fetch returns once each of c's files is checked, or soon after one has proved damaged. It reuses the
// files that the replica has.
func (l *Loader) fetch(ctx context.Context, r *replica, o order, c *content) (*download, error) {
	d := newDownload(c)
	transfers, cancel := context.WithCancel(ctx)
	defer cancel()
	d.replica, d.job, d.ctx, d.cancel = r, o.job, transfers, cancel
	if r.download != nil && !d.inherit(r.download) {
		l.discard(r)
	}
	l.locked(func() {
		r.download, d.cold = d, r.active() && !r.readsBack() && !r.leads()
		if d.left == 0 {
			close(d.ended)
			return
		}
		o.job.fetching = insert(o.job.fetching, d, compareDownloads)
		l.poke()
	})
	select {
	case <-d.ended:
	case <-transfers.Done():
	}
	l.locked(func() {
		if transfers.Err() != nil {
			o.job.failures = streak{} // they may all have been this download's
		}
		o.job.fetching = slices.DeleteFunc(o.job.fetching, func(other *download) bool { return other == d })
	})
	// Nobody watches what still runs, and nothing needs it. A copy gets a moment to read the end of
	// its answer, which keeps the connection.
	defer time.AfterFunc(tickEvery, cancel).Stop()
	d.writers.Wait()
	if ctx.Err() == nil {
		l.Log.Debug("downloaded a shard", "shard", r.shardID, "bytes", c.size, "parts", len(d.pack.parts))
	}
	return d, ctx.Err()
}

func newDownload(c *content) *download {
	d := &download{content: c, pack: &pack{}, files: make([]file, len(c.entries)), left: len(c.entries), ended: make(chan struct{})}
	var offset int64
	for i, e := range c.entries {
		d.files[i] = file{entry: e, index: i, offset: offset, beginsPart: d.pack.add(e.Size)}
		offset += e.Size
	}
	return d
}

// inherit takes over the pack of an ended download, if that has a place for each of d's files.
func (d *download) inherit(old *download) bool {
	places := make([]*file, 0, len(d.files))
	for i := range old.files {
		if len(places) == len(d.files) {
			break
		}
		if was, f := &old.files[i], &d.files[len(places)]; was.Size == f.Size && string(was.Sha256) == string(f.Sha256) {
			places = append(places, was)
		}
	}
	if len(places) < len(d.files) {
		return false
	}
	d.pack = old.pack
	for i, was := range places {
		f := &d.files[i]
		f.offset, f.beginsPart = was.offset, was.beginsPart
		if was.checked {
			f.checked, f.next = true, f.Size
			d.fetched.Add(f.Size)
			d.checked = append(d.checked, f)
			d.left--
		} else if was.damage == "" {
			f.refusals, f.hashes = was.refusals, was.hashes
		}
	}
	return true
}

// wants reports whether the download has bytes that nobody is fetching.
func (d *download) wants() bool {
	for d.cursor < len(d.files) && d.files[d.cursor].next == d.files[d.cursor].Size {
		d.cursor++
	}
	return (len(d.again) > 0 || d.cursor < len(d.files)) && d.ctx.Err() == nil
}

// opensPart reports whether the next piece, of a download that wants one, is the first in its part of the pack.
func (d *download) opensPart() bool {
	return len(d.again) == 0 && d.files[d.cursor].beginsPart && d.files[d.cursor].next == 0
}

// take returns the next piece, of about size bytes at most, of a download that wants one.
func (d *download) take(size int64) piece {
	d.started = true
	if len(d.again) > 0 {
		p := d.again[0].head(size)
		if d.again[0].from = p.to; p.to == d.again[0].to {
			d.again = d.again[1:]
		}
		return p
	}
	f := &d.files[d.cursor]
	p := piece{f, f.next, f.Size}.head(size)
	f.next = p.to
	return p
}

// head returns the first of the equal parts, each about size, that p divides into.
func (p piece) head(size int64) piece {
	if parts := (p.to - p.from + size/2) / size; parts > 1 {
		p.to = p.from + (p.to-p.from)/parts
	}
	return p
}

// settle notes that f has become checked or damaged.
func (d *download) settle(f *file) {
	f.hash = nil
	if f.checked {
		d.checked = append(d.checked, f)
	}
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
	if d.left--; d.left == 0 {
		close(d.ended)
	}
}

// sum finishes the hash of a file whose bytes are all written, reading from the pack those that
// arrived out of order.
func (d *download) sum(f *file, h hash.Hash, hashed int64) ([]byte, error) {
	if h == nil {
		h = sha256.New()
	}
	if hashed < f.Size {
		buffer := buffers.Get().(*[bufferSize]byte)
		defer buffers.Put(buffer)
		if _, err := io.CopyBuffer(h, io.NewSectionReader(d.pack.file, f.offset+hashed, f.Size-hashed), buffer[:]); err != nil {
			return nil, fmt.Errorf("read the local copy of %s: %w", f.Name, err)
		}
	}
	return h.Sum(nil), nil
}
