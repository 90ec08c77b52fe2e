package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/pace/budget"
)

// download is the fetching of one content into one pack.
type download struct {
	*content
	replica *replica
	job     *job
	ctx     context.Context
	cancel  context.CancelFunc
	pack    *pack
	link    *budget.Budget // paces its hashing
	files   []file         // one for each entry
	// unread says that this node is not expected to read the pack back. Watches counts those of the download by peers, and
	// of peers by it: while there is one, it may be asked for its files.
	unread    atomic.Bool
	watches   atomic.Int32
	lastClass atomic.Int32 // a budget.Class
	// foreign says that some file is not plain, so that the files are converted if there is room.
	foreign bool

	proofs

	// The store is asked for files in order, from the last if backward is set. None of the first cursor of them
	// is left for the store.
	backward bool
	cursor   int

	again    []piece // failed, and ready to be requested again
	left     int     // files that are neither checked nor damaged
	requests int     // in flight
	started  bool
	stuck    map[*file]stuckFile
	over     bool           // it has left its job's list, and its peers' events no longer matter
	ended    chan struct{}  // closed when left reaches zero
	writers  sync.WaitGroup // goroutines that may write to the pack
	fetched  atomic.Int64
	deadline *time.Timer // set at the first damaged file

	peers    []*peer
	watching context.Context // of the peers
	// Files that one of sources has, or one of readers is reading, are not read from the store.
	sources, readers peerSet

	events  []event   // for the peers that watch this download
	changed broadcast // fires at each event
	hurry   broadcast // fires when peers should have the events at once, as no more are near
}

// file is the state of one entry.
//
// Each of its bytes is unrequested (from next on), in exactly one piece, or written.
type file struct {
	entry
	index   int
	offset  int64 // in the pack
	inPart  int64 // the offset in its part of the pack
	next    int64
	written int64
	// hash covers the first hashed bytes. Only the piece that starts there may use it.
	hash   *fileHash
	hashed int64

	checked bool   // the pack holds the right bytes, which never change again
	xxh3    uint64 // of those bytes, for finding damage to the local copy later
	damage  string // what is lastingly wrong in the store

	heldBy, readBy peerSet // the peers that have the file, and that are reading it from the store
	copied         bool    // some of its bytes were asked of a peer
	distrusted     bool    // bytes from a peer gave the wrong hash, so it has to come from the store

	hashTries int // complete copies with the wrong hash
	tries     int // sets the backoff: failures since bytes last arrived, and hashTries
	stalls    int // requests in a row that stalled without a byte

	histories []*history // of the locations that have failed it
	source    *location  // of the first bytes that it has from a store
	mixed     bool       // it has bytes from another location too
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
	watching, stopWatching := context.WithCancel(l.ctx)
	d.watching, d.link = watching, &l.Link.In
	if r.download != nil && !d.inherit(r.download) {
		l.discard(r)
	}
	l.locked(func() {
		r.download = d
		if d.left == 0 {
			close(d.ended)
			return
		}
		d.planFingerprints(o)
		d.noteRole()
		if o.job.began.IsZero() {
			o.job.began = time.Now()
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
			o.job.failures = storeFailures{} // they may all have been this download's
		}
		d.over = true
		o.job.fetching = slices.DeleteFunc(o.job.fetching, func(other *download) bool { return other == d })
	})
	if transfers.Err() != nil {
		stopWatching()
	} else {
		// A watch that is left to end by itself keeps its connection for the next shard.
		time.AfterFunc(peerGrace, stopWatching)
	}
	d.writers.Wait()
	if ctx.Err() == nil {
		l.Log.Debug("downloaded a shard", "shard", r.shardID, "bytes", c.size, "parts", len(d.pack.parts.Sizes))
	}
	return d, ctx.Err()
}

func newDownload(c *content) *download {
	d := &download{content: c, pack: &pack{}, files: make([]file, len(c.entries)), left: len(c.entries), ended: make(chan struct{})}
	var offset int64
	for i, e := range c.entries {
		if i == len(c.dataFiles()) {
			d.pack.parts.Break() // so that the lists' room is freed with the pack
		}
		d.files[i] = file{entry: e, index: i, offset: offset, inPart: d.pack.parts.Add(e.Size)}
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
		f.offset, f.inPart = was.offset, was.inPart
		if was.checked {
			f.checked, f.xxh3, f.next = true, was.xxh3, f.Size
			d.fetched.Add(f.Size)
			d.announce(eventChecked, f)
			d.left--
		} else if was.damage == "" {
			f.histories = was.histories
		}
	}
	return true
}

// current returns the file at the cursor.
func (d *download) current() *file { return d.ahead(0) }

// ahead returns the file n places past the cursor, or else the last one.
func (d *download) ahead(n int) *file {
	i := min(d.cursor+n, len(d.files)-1)
	if d.backward {
		i = len(d.files) - 1 - i
	}
	return &d.files[i]
}

// nextAgain returns the position of the first failed piece that is for the store, or -1.
func (d *download) nextAgain() int {
	return slices.IndexFunc(d.again, func(p piece) bool { return p.file.heldBy&d.sources == 0 })
}

// wants reports whether the download has bytes for the store that nobody is fetching.
func (d *download) wants() bool {
	for ; d.cursor < len(d.files); d.cursor++ {
		if f := d.current(); f.next < f.Size && f.heldBy&d.sources == 0 && (f.next > 0 || f.readBy&d.readers == 0) {
			break
		}
	}
	return (d.cursor < len(d.files) || d.nextAgain() >= 0) && d.ctx.Err() == nil
}

// resumes reports whether the next piece, of a download that wants one, is of a file that this node has begun.
func (d *download) resumes() bool { return d.nextAgain() >= 0 || d.current().next > 0 }

// opensPart reports whether the next piece, of a download that wants one, is the first in its part of the pack.
func (d *download) opensPart() bool { return !d.resumes() && d.current().inPart == 0 }

// turn sets the direction in which files are read from the store.
func (d *download) turn(backward bool) {
	if d.backward != backward {
		d.backward, d.cursor = backward, 0
	}
}

// take returns the next piece for the store, of about size bytes at most, of a download that wants one.
func (d *download) take(size int64) piece {
	d.started = true
	if i := d.nextAgain(); i >= 0 {
		return d.takeAgain(i, size)
	}
	if f := d.current(); f.next == 0 {
		d.announce(eventReading, f)
	}
	return d.current().take(size)
}

func (d *download) takeAgain(i int, size int64) piece {
	p := d.again[i].head(size)
	if d.again[i].from = p.to; p.to == d.again[i].to {
		d.again = slices.Delete(d.again, i, i+1)
	}
	return p
}

// take returns about size of the file's unrequested bytes.
func (f *file) take(size int64) piece {
	p := piece{f, f.next, f.Size}.head(size)
	f.next = p.to
	return p
}

// continueHash returns the file's hash if p starts where that ends, and otherwise nil.
func (d *download) continueHash(p piece) *fileHash {
	f := p.file
	if p.from == 0 {
		f.hash, f.hashed = d.newHash(f), 0
	}
	if p.from != f.hashed {
		return nil
	}
	return f.hash
}

// wrote accounts for n bytes of a piece, and reports whether they complete the file.
func (f *file) wrote(n int64, hashed bool) bool {
	if f.written += n; hashed {
		f.hashed += n
	}
	return n > 0 && f.written == f.Size && f.damage == ""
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
	if f.checked {
		d.noteFingerprint(f)
		d.announce(eventChecked, f)
	}
	f.hash = nil
	delete(d.stuck, f)
	if d.left--; d.left == 0 {
		d.offerFingerprints()
		close(d.ended)
		d.hurry.fire()
	}
}

// sum returns the SHA-256 of a file whose bytes are all written. It finishes h, if there is one, reading from
// the pack the bytes that arrived out of order. It also sets f.xxh3, until the file is checked.
func (d *download) sum(f *file, h *fileHash, hashed int64) ([]byte, error) {
	if h == nil {
		h = &fileHash{sha: sha256.New()}
	}
	if err := d.hashRest(f, h, hashed); err != nil {
		return nil, err
	}
	if !f.checked {
		f.xxh3 = h.xxh3.Sum64()
	}
	switch {
	case h.sha != nil:
		return h.sha.Sum(nil), nil
	case bytes.Equal(h.keyed.Sum(nil), h.expected):
		return f.Sha256, nil
	}
	return d.sum(f, nil, 0)
}

// hashRest gives h the file's bytes in the pack, but for the first hashed of them.
func (d *download) hashRest(f *file, h *fileHash, hashed int64) error {
	if hashed == f.Size {
		return nil
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	rest := io.NewSectionReader(d.pack.file, f.offset+hashed, f.Size-hashed)
	paced := readerFunc(func(b []byte) (int, error) {
		n, err := rest.Read(b)
		if h.sha != nil {
			d.link.Compute(budget.WithClass(d.ctx, d.class()), int64(n))
		}
		return n, err
	})
	if _, err := io.CopyBuffer(h, paced, buffer[:]); err != nil {
		return fmt.Errorf("read the local copy of %s: %w", f.Name, err)
	}
	return nil
}
