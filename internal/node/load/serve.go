package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/pace/budget"
)

// A shard's replicas make five kinds of request to each other. All name the shard and its epoch in the query, and all but
// a claim its digest.
//
//   - A watch is answered with a stream of events, which ends when no more will come. The query says
//     whether the watcher cannot read the store.
//   - A read lists ranges of checked files in its body, each as three varints: the file's position,
//     the start and the end. The answer is their bytes, one range after another.
//   - A recheck names a file, its offset, size and SHA-256, and has any key in its body. The answer says
//     whether the store gives the peer that file.
//   - A request for fingerprints is answered with them, or with nothing, when the download has ended.
//   - A claim names a replica that would check the shard, and has its key in the body. A replica that objects answers with its own key.
const (
	// PeerPattern is where a node serves its Loader to other nodes.
	PeerPattern      = "POST " + peerPath
	peerPath         = "/load/peer/"
	watchPath        = peerPath + "watch"
	readPath         = peerPath + "read"
	recheckPath      = peerPath + "recheck"
	fingerprintsPath = peerPath + "fingerprints"
	claimPath        = peerPath + "claim"

	maxReadBody = 1 << 20

	// A watch gets a status at least every statusEvery, and events at most every gatherTime unless the
	// download hurries. Each batch of events costs both nodes a wake-up and then a read.
	statusEvery = 500 * time.Millisecond
	gatherTime  = 200 * time.Millisecond
)

// An event is a kind and a 30-bit number, and travels as four bytes.
type event uint32

const (
	// eventReading says that the sender has begun to read the file at this position from the store.
	eventReading event = iota << eventBits
	// eventChecked says that the sender has the file at this position, and will send it if asked.
	eventChecked
	// eventSpeed gives the sender's speed from the store, in speedUnits.
	eventSpeed
	// eventFailing says that the sender cannot read the store at all.
	eventFailing

	eventBits = 30
	speedUnit = 1 << 10 // bytes a second
)

func (e event) kind() event { return e >> eventBits << eventBits }
func (e event) number() int { return int(e - e.kind()) }

// announce passes an event about a file to the peers that watch d, now or later.
func (d *download) announce(kind event, f *file) {
	d.events = append(d.events, kind+event(f.index))
	d.changed.fire()
}

// A broadcast wakes all who wait for it. The loader's lock guards it.
type broadcast struct{ fired chan struct{} }

// next returns a channel that the next fire closes.
func (b *broadcast) next() <-chan struct{} {
	if b.fired == nil {
		b.fired = make(chan struct{})
	}
	return b.fired
}

func (b *broadcast) fire() {
	if b.fired != nil {
		close(b.fired)
		b.fired = nil
	}
}

// peerQuery names the content that a peer asks about.
type peerQuery struct {
	shard, epoch uint64
	digest       []byte
	failing      bool
}

func (d *download) peerURL(address, path string) string {
	return fmt.Sprintf("https://%s%s?shard=%d&epoch=%d&digest=%x", address, path, d.replica.shardID, d.epoch, d.digest)
}

// ServeHTTP answers a request from another of a shard's replicas.
func (l *Loader) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var q peerQuery
	var errs [3]error
	query := r.URL.Query()
	q.shard, errs[0] = strconv.ParseUint(query.Get("shard"), 10, 64)
	q.epoch, errs[1] = strconv.ParseUint(query.Get("epoch"), 10, 64)
	q.digest, errs[2] = hex.DecodeString(query.Get("digest"))
	q.failing = query.Has("failing")
	if err := errors.Join(errs[:]...); err != nil {
		http.Error(w, "bad request from a peer: "+err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	w.Header()["Content-Type"], w.Header()["Date"] = nil, nil
	var err error
	switch r.URL.Path {
	case watchPath:
		err = l.serveWatch(ctx, w, q)
	case fingerprintsPath:
		err = l.serveFingerprints(ctx, w, q)
	case claimPath:
		err = l.serveClaim(w, r, q)
	case readPath:
		d, pieces, refusal := l.parseRead(q, http.MaxBytesReader(w, r.Body, maxReadBody))
		if refusal != nil {
			http.Error(w, refusal.Error(), http.StatusConflict)
			return
		}
		err = l.sendPieces(ctx, w, d, pieces)
	case recheckPath:
		var key []byte
		if key, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxReadBody)); err == nil {
			l.serveRecheck(ctx, w, q.shard, query, key)
		}
	default:
		http.NotFound(w, r)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // a clean end would mean that there is nothing more
	}
}

// watcher is one peer's watch.
type watcher struct {
	peerQuery
	began    time.Time
	download *download // once there is one
	seen     int       // of its events
	// changed and hurry are the download's, as of the last collect. They are nil without one.
	changed, hurry <-chan struct{}
}

func (l *Loader) serveWatch(ctx context.Context, w http.ResponseWriter, q peerQuery) error {
	var spoke time.Time
	watcher := &watcher{peerQuery: q, began: time.Now()}
	defer func() {
		if watcher.download != nil {
			watcher.download.watches.Add(-1)
		}
	}()
	for ctx.Err() == nil {
		events, more := l.collect(watcher)
		if wait := statusEvery - time.Since(spoke); more && len(events) == 1 && wait > 0 {
			if watcher.changed == nil {
				wait = tickEvery
			}
			await(ctx, watcher.changed, wait)
			continue
		}
		if err := binary.Write(w, binary.BigEndian, events); err != nil || !more {
			return err
		}
		if err := http.NewResponseController(w).Flush(); err != nil {
			return err
		}
		if spoke = time.Now(); len(events) > 1 {
			await(ctx, watcher.hurry, gatherTime)
		}
	}
	return ctx.Err()
}

func await(ctx context.Context, signal <-chan struct{}, most time.Duration) {
	select {
	case <-signal:
	case <-time.After(most):
	case <-ctx.Done():
	}
}

// collect returns the events since the last call, followed by one about this node's access to the store,
// and whether more may follow.
func (l *Loader) collect(w *watcher) (events []event, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w.changed, w.hurry = nil, nil
	r := l.replicas[w.shard]
	if r == nil || r.shard == nil || r.job.order == nil || r.epoch() < w.epoch {
		// This node's orders may be a little behind the peer's.
		return []event{eventSpeed}, w.download == nil && time.Since(w.began) < l.grace
	}
	status := eventSpeed + event(min(r.job.usualSpeed/speedUnit, 1<<eventBits-1))
	if r.job.failing(time.Now()) {
		status = eventFailing
	}
	d := l.downloadFor(w.peerQuery)
	if w.failing && r.download == nil && r.loaded() && r.epoch() == w.epoch && !r.needed {
		r.needed = true
		l.reconcile(r)
	}
	if d == nil || w.download != nil && w.download != d {
		return []event{status}, w.download == nil && r.epoch() == w.epoch && r.pending() && (!r.loaded() || r.needed)
	}
	if w.download == nil {
		d.watches.Add(1)
	}
	w.download = d
	events = append(append(events, d.events[w.seen:]...), status)
	w.seen = len(d.events)
	w.changed, w.hurry = d.changed.next(), d.hurry.next()
	return events, d.left > 0 && d.ctx.Err() == nil
}

// downloadFor returns this node's download of the content that a peer asks about, or nil.
func (l *Loader) downloadFor(q peerQuery) *download {
	if r := l.replicas[q.shard]; r != nil && r.download != nil && r.download.epoch == q.epoch && bytes.Equal(r.download.digest, q.digest) {
		return r.download
	}
	return nil
}

func encodeRead(pieces []piece) (body []byte) {
	for _, p := range pieces {
		for _, n := range []int64{int64(p.file.index), p.from, p.to} {
			body = binary.AppendUvarint(body, uint64(n))
		}
	}
	return body
}

// parseRead returns the pieces that a read asks for, unless one is not a part of a checked file.
func (l *Loader) parseRead(q peerQuery, body io.Reader) (d *download, pieces []piece, err error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if d = l.downloadFor(q); d == nil {
		return nil, nil, ErrNotLoaded
	}
	for in := bytes.NewReader(data); in.Len() > 0; {
		index, _ := binary.ReadUvarint(in)
		from, _ := binary.ReadUvarint(in)
		to, err := binary.ReadUvarint(in)
		if err != nil || index >= uint64(len(d.files)) || !d.files[index].checked || from > to || to > uint64(d.files[index].Size) {
			return nil, nil, fmt.Errorf("this node does not have bytes %d to %d of file %d", from, to, index)
		}
		pieces = append(pieces, piece{&d.files[index], int64(from), int64(to)})
	}
	return d, pieces, nil
}

var sendBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferSize) }}

// sendPieces writes pieces of checked files, filling a buffer for each write.
func (l *Loader) sendPieces(ctx context.Context, w http.ResponseWriter, d *download, pieces []piece) error {
	w.Header().Set("Content-Length", strconv.FormatInt(lengthOf(pieces), 10))
	out := sendBuffers.Get().(*bufio.Writer)
	defer sendBuffers.Put(out)
	out.Reset(struct{ io.Writer }{w}) // without ReadFrom, which would bypass the buffer
	defer out.Reset(nil)
	for _, p := range pieces {
		if _, err := out.ReadFrom(io.NewSectionReader(d.pack.file, p.file.offset+p.from, p.to-p.from)); err != nil {
			return err
		}
		if err := l.Link.Out.Wait(budget.WithClass(ctx, d.class()), p.to-p.from); err != nil {
			return err
		}
	}
	return out.Flush()
}
