package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/objstore"
)

const (
	bufferSize = 128 << 10

	// convincing is how many times in a row the store must give the same wrong answer for a file to
	// be damaged. Bits flipped on the way do not repeat themselves.
	convincing = 6
)

var (
	buffers    = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	errStalled = errors.New("the store has stopped sending data; check the store and the network")
)

// flaw is an answer from the store that does not fit a file's entry.
type flaw string

func (f flaw) Error() string { return string(f) }

// request is one read of a piece from the store.
type request struct {
	piece
	download *download
	url      string
	hash     hash.Hash // nil unless the piece continues its file's hash
	cost     int64
	cancel   context.CancelCauseFunc
	// moved is when bytes last arrived. It is nil while the request waits for the disk instead.
	moved atomic.Pointer[time.Time]
}

func (q *request) touch() { q.moved.Store(new(time.Now())) }

// send starts a request for a download's next piece.
func (l *Loader) send(d *download, now time.Time) {
	ctx, cancel := context.WithCancelCause(d.ctx)
	j := d.job
	q := &request{piece: d.take(), download: d, url: j.order.Url, cancel: cancel}
	f := q.file
	if q.from == 0 {
		f.hash, f.hashed = sha256.New(), 0
	}
	if q.from == f.hashed {
		q.hash = f.hash
	}
	q.cost = l.budget.take(q.to - q.from)
	l.requests[q] = struct{}{}
	j.served += q.to - q.from + requestWeight
	j.lastSent = now
	j.requests++
	d.writers.Go(func() {
		defer cancel(nil)
		n, err := l.read(ctx, q)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if l.finish(q, n, err) {
			l.check(d, f)
		}
	})
}

// read streams a piece into the pack, and returns how many bytes it wrote.
func (l *Loader) read(ctx context.Context, q *request) (int64, error) {
	d, f := q.download, q.file
	if err := d.pack.open(l.Engine); err != nil {
		return 0, err
	}
	store, err := l.openStore(d.job, q.url)
	if err != nil {
		return 0, err
	}
	length := q.to - q.from
	if q.to == f.Size {
		length = -1
	}
	q.touch()
	object, err := store.Read(ctx, f.Name, q.from, length)
	if err != nil {
		return 0, explain(ctx, store, f, err)
	}
	defer func() { _ = object.Close() }()
	if object.Size != f.Size {
		return 0, flaw(fmt.Sprintf("%s has %d bytes, and the manifest says %d", f.Name, object.Size, f.Size))
	}
	return d.write(q.piece, q.hash, readerFunc(func(p []byte) (int, error) {
		q.touch()
		n, err := object.Read(p)
		q.moved.Store(nil)
		d.job.storeBytes.Add(int64(n))
		return n, err
	}))
}

// explain turns the store's refusal into a flaw if it is about the file.
func explain(ctx context.Context, store objstore.Store, f *file, err error) error {
	switch {
	case errors.Is(err, objstore.ErrOutOfRange):
		return flaw(f.Name + " is shorter than the manifest says")
	case !errors.Is(err, fs.ErrNotExist) || errors.Is(err, objstore.ErrNoBucket):
		return err
	}
	// Without its root it is the whole backup that is away, as when a disk is not mounted.
	root, err := store.Read(ctx, backup.RootName, 0, 1)
	if err != nil {
		return fmt.Errorf("the backup cannot be reached; check that it is still at its URL: %w", err)
	}
	_ = root.Close()
	return flaw(f.Name + " is missing")
}

// write copies a piece from body to the pack and to h, if there is one. It returns how many bytes
// it wrote. It holds one buffer, so a slow disk slows the sender.
func (d *download) write(p piece, h hash.Hash, body io.Reader) (int64, error) {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	at := p.from
	for at < p.to {
		n, readErr := io.ReadFull(body, buffer[:min(bufferSize, p.to-at)])
		if _, err := d.pack.file.WriteAt(buffer[:n], p.file.offset+at); err != nil {
			return at - p.from, fmt.Errorf("write to the local disk: %w", err)
		}
		if h != nil {
			h.Write(buffer[:n])
		}
		at += int64(n)
		d.fetched.Add(int64(n))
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
	l.budget.give(q.cost)
	f.written += n
	if q.hash != nil {
		f.hashed += n
	}
	if errors.Is(err, objstore.ErrThrottled) {
		j.throttled++
	}
	if rest := (piece{f, q.from + n, q.to}); rest.from < rest.to {
		l.fail(d, rest, err, now)
	} else if f.written < f.Size {
		j.failures = streak{}
	}
	l.dispatch(now)
	return f.written == f.Size
}

// check compares a complete file with its entry's hash.
func (l *Loader) check(d *download, f *file) {
	sum, err := d.sum(f, f.hash, f.hashed)
	if err == nil && !bytes.Equal(sum, f.Sha256) {
		err = flaw(fmt.Sprintf("%s has the SHA-256 %x, and the manifest says %x", f.Name, sum, f.Sha256))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		f.written = 0
		d.fetched.Add(-f.Size)
		l.fail(d, piece{f, 0, f.Size}, err, time.Now())
		return
	}
	d.job.failures = streak{}
	f.checked = true
	d.settle(f)
}

// fail has a piece requested again after a while, unless err proves its file damaged.
func (l *Loader) fail(d *download, p piece, err error, now time.Time) {
	f, j := p.file, d.job
	if d.ctx.Err() != nil || f.damage != "" {
		return
	}
	wrong, isFlaw := errors.AsType[flaw](err)
	switch {
	case isFlaw && string(wrong) == f.flaw:
		if f.repeats++; f.repeats == convincing {
			f.damage, f.next = f.flaw, f.Size
			d.settle(f)
			return
		}
	case isFlaw && f.flaw == "":
		f.flaw, f.repeats = string(wrong), 1
	case isFlaw:
		f.flaw, f.repeats = string(wrong), 1
		j.failures.add(now, fmt.Errorf("the store gives different wrong answers; check it and the network: %w", err))
	default:
		j.failures.add(now, err)
	}
	j.retries++
	wait := backoff(f.tries)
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
