package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const bufferSize = 128 << 10

var (
	buffers    = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	errStalled = errors.New("the store has stopped sending data; check the store and the network")
)

// watch lets the scheduler notice, and end, a transfer that has stopped moving.
type watch struct {
	cancel context.CancelCauseFunc
	// since is when the wait for the next bytes began, counted from processStart. It is zero while
	// the transfer waits for something local instead.
	since atomic.Int64
}

var processStart = time.Now()

func (w *watch) touch() { w.since.Store(int64(time.Since(processStart)) + 1) }

func (w *watch) silence(now time.Time) time.Duration {
	if since := w.since.Load(); since != 0 {
		return now.Sub(processStart) - time.Duration(since)
	}
	return 0
}

// reader watches body and counts its bytes.
func (w *watch) reader(body io.Reader, count *atomic.Int64) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		w.touch()
		n, err := body.Read(p)
		w.since.Store(0)
		count.Add(int64(n))
		return n, err
	})
}

// request is one read of a piece from the store.
type request struct {
	piece
	watch
	download *download
	order    *pb.JobOrder
	at       *location
	hash     *fileHash // nil unless the piece continues its file's hash
	cost     pace.Cost
	released bool // it has given its cost back to the window
	sent     time.Time
	others   int // requests in flight when it was sent
}

// send starts a request for a piece.
func (l *Loader) send(d *download, p piece, now time.Time) {
	ctx, cancel := context.WithCancelCause(d.ctx)
	j, f, size := d.job, p.file, p.to-p.from
	q := &request{piece: p, watch: watch{cancel: cancel}, download: d, order: j.order, sent: now, others: l.window.InFlight()}
	q.at, q.hash = d.locate(f, now), d.continueHash(p)
	if h := f.historyAt(q.at); h != nil {
		ctx = objstore.Retry(ctx, h.retries)
	}
	q.cost = l.window.Take(size)
	l.charge(d, size, now)
	j.requestMeter.Spend(now, 1, j.throttle.Rate())
	l.requests[q] = struct{}{}
	j.served += size + requestWeight
	j.lastSent, q.at.lastSent = now, now
	d.requests++
	d.writers.Go(func() {
		defer cancel(nil)
		parallel.GrowStack()
		n, err := l.read(ctx, q)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if l.finish(q, n, l.confirm(q, err)) {
			_ = l.check(d, f, q) // it has the file fetched again
		}
	})
}

// release gives a request's part of the window back, unless it has been.
func (l *Loader) release(q *request) {
	if !q.released {
		q.released = true
		l.window.Give(q.cost)
	}
}

// charge counts bytes from the store against the limits, or refunds them if negative.
func (l *Loader) charge(d *download, bytes int64, now time.Time) {
	d.job.limitMeter.Spend(now, float64(bytes), float64(d.job.order.GetRateLimit()))
	l.reserve(d, bytes)
}

// read streams a piece into the pack, and returns how many bytes it wrote.
func (l *Loader) read(ctx context.Context, q *request) (int64, error) {
	d, f := q.download, q.file
	if err := l.prepare(d, q.piece); err != nil {
		return 0, err
	}
	store, err := l.openStore(q.at)
	if err != nil {
		return 0, err
	}
	store = repository.AsObject(store, f.File, d.key)
	length := q.to - q.from
	if q.to == f.Size {
		length = -1
	}
	d.job.requests.Add(1)
	q.touch()
	sent := time.Now()
	object, err := store.Read(ctx, f.Name, q.from, length)
	if err == nil || ctx.Err() == nil && !missing(err) {
		l.answered(q, time.Since(sent), err)
	}
	if err != nil {
		return 0, explain(ctx, store, f, err)
	}
	defer func() { _ = object.Close() }()
	body := q.reader(object, &d.job.storeBytes)
	if object.Size == objstore.UnknownSize {
		body = unsizedBody(body, f)
	} else if object.Size != f.Size {
		return 0, wrongSize(f, object.Size)
	}
	return l.write(d, q.piece, q.hash, body)
}

// answered tells the controllers how the store met a request. A refusal counts as throttling only once the
// store has accepted a request for the same file, which shows that the file was not the cause.
func (l *Loader) answered(q *request, latency time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	j := q.download.job
	if err != nil {
		h, throttled := q.file.failedAt(q.at), errors.Is(err, objstore.ErrThrottled)
		if h.unaccepted++; throttled {
			h.throttled++
		}
		if j.tokens() == 0 {
			j.throttle.Failed(throttled)
		}
		return
	}
	l.window.Answered(latency, q.others)
	var failures int
	if h := q.file.historyAt(q.at); h != nil {
		j.throttled += int64(h.throttled)
		failures, h.unaccepted, h.throttled = h.unaccepted, 0, 0
	}
	if j.tokens() == 0 {
		j.throttle.Served(failures)
	}
}

// write copies a piece from body to the pack and to h, if there is one. It returns how many bytes
// it wrote. It holds one buffer, so a slow disk slows the sender.
func (l *Loader) write(d *download, p piece, h *fileHash, body io.Reader) (int64, error) {
	ctx := budget.WithClass(d.ctx, d.class())
	received := readerFunc(func(b []byte) (int, error) {
		n, err := body.Read(b[:min(len(b), budget.Slice)])
		l.Link.In.Compute(ctx, int64(n))
		return n, err
	})
	digest := func(b []byte) {
		if h == nil {
			return
		}
		for slice := range slices.Chunk(b, budget.Slice) {
			if h.sha != nil {
				l.Link.In.Compute(ctx, int64(len(slice)))
			}
			_, _ = h.Write(slice) // hashing cannot fail
		}
	}
	// A whole file is hashed as it comes, so nothing reads it again.
	cold := d.unread.Load() && d.watches.Load() == 0 && p.to-p.from == p.file.Size
	if cold && p.file.Size >= engine.PartSize { // it has a part of the pack to itself
		l.Log.Debug("writing a file past the page cache", "shard", d.replica.shardID, "file", p.file.Name)
		buffer, err := engine.NewColdBuffer()
		if err != nil {
			return 0, err
		}
		defer buffer.Release()
		return d.stream(p, digest, received, buffer.Bytes, d.pack.file.WriteCold)
	}
	var gathered int64
	if cold && d.pack.parts.WorthGathering() {
		var err error
		if gathered, err = d.gather(p.file, digest, received); err != nil || gathered == p.file.Size {
			return gathered, err
		}
		p.from += gathered
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	n, err := d.stream(p, digest, received, buffer[:], d.pack.file.WriteAt)
	return gathered + n, err
}

// counted counts bytes as they arrive: on a slow link, the buffers hold seconds of them.
func (d *download) counted(body io.Reader) io.Reader {
	return readerFunc(func(b []byte) (int, error) {
		n, err := body.Read(b)
		d.fetched.Add(int64(n))
		return n, err
	})
}

// gather is stream for as much of a whole file as the pack takes past the page cache.
func (d *download) gather(f *file, digest func([]byte), body io.Reader) (int64, error) {
	counted := d.counted(body)
	return d.pack.file.Gather(f.offset, f.Size, func(room []byte) (int, error) {
		n, err := io.ReadFull(counted, room)
		if digest(room[:n]); err != nil {
			return n, fmt.Errorf("read %s: %w", f.Name, err)
		}
		return n, nil
	})
}

func (d *download) stream(p piece, digest func([]byte), body io.Reader, buffer []byte, write func([]byte, int64) (int, error)) (int64, error) {
	counted := d.counted(body)
	at := p.from
	for at < p.to {
		// The page cache takes aligned writes in larger pages, for two thirds of the cost.
		length := int64(len(buffer)) - (p.file.inPart+at)%int64(len(buffer))
		n, readErr := io.ReadFull(counted, buffer[:min(length, p.to-at)])
		if _, err := write(buffer[:n], p.file.offset+at); err != nil {
			d.fetched.Add(-int64(n))
			return at - p.from, d.pack.failed(err)
		}
		digest(buffer[:n])
		at += int64(n)
		if readErr != nil {
			return at - p.from, fmt.Errorf("read %s: %w", p.file.Name, readErr)
		}
	}
	return at - p.from, nil
}

// finish accounts for a request that wrote n bytes, and reports whether its file is now complete.
func (l *Loader) finish(q *request, n int64, err error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	d, f, j, now := q.download, q.file, q.download.job, time.Now()
	delete(l.requests, q)
	d.requests--
	l.release(q)
	complete := f.wrote(n, q.hash != nil)
	j.failures.received(n, err)
	if n > 0 {
		f.receivedFrom(q.at)
	}
	rest := piece{f, q.from + n, q.to}
	if n >= pb.MinProgress || rest.from == rest.to {
		d.noteProgress(f)
	}
	if rest.from < rest.to {
		l.charge(d, rest.from-rest.to, now)
		l.fail(d, failure{piece: rest, err: err, at: q.at}, now)
	} else if f.written < f.Size {
		j.failures, q.at.failures = storeFailures{}, 0
	}
	l.dispatch(now)
	return complete
}

// receivedFrom notes that bytes of f have come from a location.
func (f *file) receivedFrom(at *location) {
	f.stalls, f.tries, f.source = 0, f.hashTries, cmp.Or(f.source, at)
	f.mixed = f.mixed || f.source != at
	if h := f.historyAt(at); h != nil {
		h.failures, h.retries, h.refusals = 0, h.badCopies, evidence{}
	}
}

// check compares a complete file with its entry's hash, and has it fetched again if they differ. Its last
// piece came from q, or from a peer if that is nil.
func (l *Loader) check(d *download, f *file, q *request) error {
	if l.awaitFingerprint(d, f, q) {
		return nil
	}
	sum, err := d.sum(f, f.hash, f.hashed)
	var at *location // that is to blame
	switch {
	case err != nil || bytes.Equal(sum, f.Sha256):
	case f.copied:
		err = fmt.Errorf("%s has the wrong hash, with bytes from a peer", f.Name)
	case f.mixed:
		err = fmt.Errorf("%s has the wrong hash, with bytes from several locations", f.Name)
	default:
		at = q.at
		err = l.confirm(q, flaw(fmt.Sprintf("%s has the SHA-256 %x, and the manifest says %x", f.Name, sum, f.Sha256)))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		fromBadPath := f.copied && f.source != nil && d.job.corruption.verdict() != nil
		if fromBadPath {
			err = d.job.corruption.verdict()
		}
		f.distrusted = f.distrusted || f.copied && !fromBadPath
		if f.written, f.copied = 0, false; f.distrusted {
			f.heldBy = 0
		}
		f.hashTries++
		f.source, f.mixed = nil, false
		d.fetched.Add(-f.Size)
		l.fail(d, failure{piece: piece{f, 0, f.Size}, err: err, at: at, hashed: true}, time.Now())
		if fromBadPath {
			return nil // a peer that sent the rest is not to blame
		}
		return err
	}
	if q != nil {
		d.job.failures, q.at.failures = storeFailures{}, 0
	}
	if !f.copied {
		d.job.corruption.right()
	}
	f.checked = true
	if d.settle(f); q != nil && d.requests == 0 && !d.wants() {
		d.hurry.fire()
	}
	return nil
}

// failure is a piece that did not arrive intact.
type failure struct {
	piece
	err    error
	at     *location // that it was asked of, or nil if no single one was
	hashed bool      // it is a whole file that arrived with the wrong hash
}

// fail has a piece requested again after a while, unless err proves its file damaged.
func (l *Loader) fail(d *download, failed failure, now time.Time) {
	p, f, err, j := failed.piece, failed.file, failed.err, d.job
	if d.ctx.Err() != nil || f.damage != "" {
		return
	}
	if errors.Is(err, errOvertaken) {
		d.again = append(d.again, p)
		l.poke()
		return
	}
	if !isFlaw(err) {
		j.failures.add(now, err)
	}
	if failed.at != nil && !d.pack.troubled.Load() {
		if d.blame(failed, now); f.damage != "" {
			return
		}
	}
	if errors.Is(err, errStalled) {
		j.hedged++
		f.stalls++
		d.again = append(d.again, p)
		return
	}
	j.silence = 0
	j.retries++
	wait := backoff(f.tries / len(j.locations))
	f.tries++
	time.AfterFunc(wait, func() {
		l.locked(func() {
			if f.damage == "" {
				d.again = append(d.again, p)
				l.poke()
			}
		})
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
