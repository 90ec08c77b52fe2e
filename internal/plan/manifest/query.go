package manifest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

var errStalled = errors.New("the store sends nothing")

// query is a Prober's request for a range of a file.
type query struct {
	*pb.File
	from, to int64
	// hashed says that the range is the whole file, and must have the right hash. Otherwise its first pb.MinProgress bytes are enough.
	hashed bool
}

// withLists returns a data file and then its change lists.
func withLists(f *pb.File) []*pb.File { return append([]*pb.File{f}, f.Changes.GetLists()...) }

func firstByte(f *pb.File) query { return query{File: f, to: 1} }

// send makes one request as a node would, and returns the longest time for which the store was silent.
func (q query) send(ctx context.Context, store objstore.Store, stall time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := &stallWatch{limit: stall, last: time.Now(), timer: time.AfterFunc(stall, func() { cancel(errStalled) })}
	defer w.timer.Stop()
	err := q.read(ctx, store, w)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("read %s from byte %d: %w", q.Name, q.from, context.Cause(ctx))
	}
	return w.longest, err
}

func (q query) read(ctx context.Context, store objstore.Store, progress io.Writer) error {
	length, wanted := q.to-q.from, q.to-q.from
	if q.to == q.Size {
		length = -1
	}
	if !q.hashed {
		wanted = min(wanted, pb.MinProgress)
	}
	short := wrongAnswer(fmt.Sprintf("%s is shorter than the %d bytes that the manifest says", q.Name, q.Size))
	object, err := store.Read(ctx, q.Name, q.from, length)
	switch {
	case errors.Is(err, objstore.ErrOutOfRange):
		return short
	case errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket):
		return wrongAnswer(q.Name + " is missing")
	case err != nil:
		return err
	}
	defer func() { _ = object.Close() }()
	if object.Size != q.Size && object.Size != objstore.UnknownSize {
		return wrongAnswer(fmt.Sprintf("%s has %d bytes, and the manifest says %d", q.Name, object.Size, q.Size))
	}
	sum := sha256.New()
	switch n, err := io.CopyN(io.MultiWriter(sum, progress), object, wanted); {
	case errors.Is(err, io.EOF) && object.Size == objstore.UnknownSize:
		return short
	case err != nil:
		return fmt.Errorf("the body of %s breaks off at byte %d: %w", q.Name, q.from+n, err)
	case q.hashed && !bytes.Equal(sum.Sum(nil), q.Sha256):
		return wrongAnswer(fmt.Sprintf("%s has the SHA-256 %x, and the manifest says %x", q.Name, sum.Sum(nil), q.Sha256))
	}
	return nil
}

// stallWatch is a writer that restarts a timer at each write, and measures the gaps.
type stallWatch struct {
	timer          *time.Timer
	limit, longest time.Duration
	last           time.Time
}

func (w *stallWatch) Write(p []byte) (int, error) {
	w.timer.Reset(w.limit)
	w.longest, w.last = max(w.longest, time.Since(w.last)), time.Now()
	return len(p), nil
}

// wrongAnswer is an answer that does not fit the file's entry. It is damage if it repeats.
type wrongAnswer string

func (w wrongAnswer) Error() string { return string(w) }

func isWrong(err error) bool { return errors.As(err, new(wrongAnswer)) }

// failure has each location's error for one query.
type failure []error

func (f failure) Unwrap() []error { return f }

func (f failure) Error() string {
	texts := make([]string, len(f))
	for i, err := range f {
		texts[i] = err.Error()
	}
	return strings.Join(texts, "; at the next location, ")
}

// wrong reports whether every location gave a wrong answer.
func (f failure) wrong() bool {
	return !slices.ContainsFunc(f, func(err error) bool { return !isWrong(err) })
}

// weight returns how much the failure counts towards proofWeight, which is as much as its least telling error.
// A denial does not happen by chance, and stalls seldom do.
func (f failure) weight() int {
	weight := proofWeight
	for _, err := range f {
		if errors.Is(err, errStalled) {
			weight = min(weight, proofWeight/2)
		} else if !objstore.Refused(err) {
			weight = 1
		}
	}
	return weight
}
