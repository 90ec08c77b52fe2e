package engine

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A view travels as frames: a kind, a length, a payload, and the CRC-32C of all the frames so
// far. The span comes first, then the attached files (snapshot_files.go), then each table's bytes
// and its end, then the end of the stream.
const (
	frameSpanStart byte = iota + 1
	frameSpanEnd
	frameTableBytes
	frameTableEnd
	frameEnd
	frameFile
	frameFileBytes
	frameFileSummary // may follow a frameFile

	frameHeader  = 5
	maxPayload   = 256 << 10
	streamBuffer = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Stream writes the view to w, for Stage: unchanged attached files as they are, and the pairs between them as new tables.
func (v *View) Stream(ctx context.Context, w io.Writer) error {
	files := slices.DeleteFunc(v.unchangedFiles(ctx, v.span), func(file *pebble.ExternalFile) bool { return !v.engine.mayTravel(ctx, file, v.span) })
	return v.stream(ctx, w, files)
}

// StreamPairs is Stream with every pair written into new tables. It takes more processor time.
func (v *View) StreamPairs(ctx context.Context, w io.Writer) error { return v.stream(ctx, w, nil) }

func (v *View) stream(ctx context.Context, w io.Writer, files []*pebble.ExternalFile) error {
	out := &frameWriter{w: bufio.NewWriterSize(w, streamBuffer)}
	if err := errors.Join(out.frame(frameSpanStart, v.span.Start), out.frame(frameSpanEnd, v.span.End)); err != nil {
		return err
	}
	if err := v.sendFiles(ctx, out, files); err != nil {
		return err
	}
	gaps := []keys.Span{v.span}
	for i, file := range files {
		gaps[i].End = file.StartKey
		gaps = append(gaps, keys.Span{Start: successor(file.EndKey), End: v.span.End})
	}
	tables := rollingWriter{options: v.engine.rewriteOptions(v.span), create: func() (objstorage.Writable, error) { return out, nil }}
	for _, gap := range gaps { // no table may reach over a file, since all go to one level
		if err := errors.Join(v.Each(ctx, gap, tables.add), tables.finish()); err != nil {
			return err
		}
	}
	if err := out.frame(frameEnd, nil); err != nil {
		return err
	}
	return out.w.Flush()
}

// Staged is a view that has arrived whole and is on disk, ready for Install. It survives a restart
// only after Preserve, and is not safe for concurrent use.
type Staged struct {
	staging          staging
	files            stagedFiles
	span             keys.Span
	spent, preserved bool
	missing          error // of a file that Restage did not find
}

// Stage stores a stream that View.Stream wrote, reading no further than its end. It fails with
// ErrDiskFull once the disk reaches limit.
func (e *Engine) Stage(ctx context.Context, r io.Reader, limit space.Limit) (*Staged, error) {
	staged := &Staged{staging: staging{engine: e}}
	if err := staged.receive(ctx, &frameReader{r: r}, limit); err != nil {
		staged.Discard()
		return nil, fmt.Errorf("receive a snapshot: %w", err)
	}
	return staged, nil
}

func (s *Staged) receive(ctx context.Context, in *frameReader, limit space.Limit) error {
	e := s.staging.engine
	var table objstorage.Writable
	defer func() {
		if table != nil {
			table.Abort()
		}
	}()
	for ctx.Err() == nil {
		kind, payload, err := in.frame()
		if err == nil && kind == frameTableBytes {
			err = e.CheckRoom(e.promised.Load()+int64(len(payload)), limit)
		}
		if err == nil && kind == frameTableBytes && table == nil {
			table, err = s.staging.create()
		}
		switch {
		case err != nil:
		case kind == frameSpanStart:
			s.span.Start = slices.Clone(payload)
		case kind == frameSpanEnd:
			s.span.End = slices.Clone(payload)
		case kind == frameTableBytes:
			err = table.Write(payload)
		case kind == frameTableEnd && table != nil:
			err, table = table.Finish(), nil
		case kind == frameFile:
			err = s.files.describe(payload)
		case kind == frameFileSummary:
			err = s.files.summarize(payload)
		case kind == frameFileBytes:
			err = s.files.write(e, payload, limit)
		case kind == frameEnd && table == nil && !isEmpty(s.span):
			return s.files.finish(e, s.span)
		default:
			err = fmt.Errorf("unexpected frame of kind %d", kind)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Span returns the span of the view that was streamed.
func (s *Staged) Span() keys.Span { return s.span }

// Discard deletes the staged data. It is harmless after Install, and then needed only after Preserve.
func (s *Staged) Discard() {
	s.spent = true
	s.staging.discard()
	s.files.discard()
}

// Install atomically replaces the lease's span and contents with staged's, which it uses up. The
// two spans must overlap. If the new one reaches into another lease, it fails with ErrOverlap.
// After a failure the lease and staged are as they were.
func (l *Lease) Install(staged *Staged) error {
	return l.exclusively(func() error {
		old := l.Span()
		if staged.spent {
			return errors.New("install a snapshot: it was already installed or discarded")
		}
		if staged.missing != nil {
			return fmt.Errorf("install a snapshot: %w", staged.missing)
		}
		if !old.Overlaps(staged.span) {
			return fmt.Errorf("install a snapshot of %x: %w %x", staged.span, ErrOutside, old)
		}
		both := hull(old, staged.span)
		if err := l.resize(both); err != nil {
			return fmt.Errorf("install a snapshot of %x: %w", staged.span, err)
		}
		l.untouched.Store(false)
		if err := l.engine.ingestOver(both, staged.staging.paths, staged.files.attach(l.engine)); err != nil {
			return errors.Join(fmt.Errorf("install a snapshot of %x: %w", staged.span, err), l.resize(old))
		}
		if staged.spent = true; !staged.preserved {
			staged.Discard()
		}
		return l.resize(staged.span)
	})
}

// frameWriter is also the destination of each table in turn.
type frameWriter struct {
	w   *bufio.Writer
	sum uint32
}

func (f *frameWriter) frame(kind byte, payload []byte) error {
	header := binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(payload)))
	f.sum = crc32.Update(crc32.Update(f.sum, castagnoli, header), castagnoli, payload)
	// A bufio.Writer keeps its first error, so the last write reports it.
	_, _ = f.w.Write(header)
	_, _ = f.w.Write(payload)
	_, err := f.w.Write(binary.BigEndian.AppendUint32(header[:0], f.sum))
	return err
}

func (f *frameWriter) Write(p []byte) error {
	for payload := range slices.Chunk(p, maxPayload) {
		if err := f.frame(frameTableBytes, payload); err != nil {
			return err
		}
	}
	return nil
}

func (f *frameWriter) Finish() error { return f.frame(frameTableEnd, nil) }
func (*frameWriter) Abort()          {}

type frameReader struct {
	r      io.Reader
	sum    uint32
	buffer []byte
}

// frame returns the next frame. Its payload is valid until the next call.
func (f *frameReader) frame() (kind byte, payload []byte, err error) {
	var header [frameHeader]byte
	if err := f.fill(header[:]); err != nil {
		return 0, nil, err
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	if length > maxPayload {
		return 0, nil, fmt.Errorf("a frame of %d bytes is too long", length)
	}
	f.buffer = slices.Grow(f.buffer[:0], length+crc32.Size)[:length+crc32.Size]
	if err := f.fill(f.buffer); err != nil {
		return 0, nil, err
	}
	payload = f.buffer[:length]
	f.sum = crc32.Update(crc32.Update(f.sum, castagnoli, header[:]), castagnoli, payload)
	if f.sum != binary.BigEndian.Uint32(f.buffer[length:]) {
		return 0, nil, errors.New("a frame fails its checksum")
	}
	return header[0], payload, nil
}

func (f *frameReader) fill(b []byte) error {
	_, err := io.ReadFull(f.r, b)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
