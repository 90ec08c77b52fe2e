package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// Attached files that no write has touched travel as they are, and are attached again where they
// arrive. That spares both sides from decompressing and compressing them.

// fileHeader is the length of a frameFile's fixed part: the table, the size, and the length of the
// first key. The first and last keys follow.
const fileHeader = 8 + 8 + 4

// sendFiles writes a frame that describes each file, and then all their bytes.
func (v *View) sendFiles(ctx context.Context, out *frameWriter, files []*pebble.ExternalFile) error {
	e := v.engine
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	for _, file := range files {
		table, first := keys.Decode(file.StartKey)
		_, last := keys.Decode(file.EndKey)
		header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, table), file.Size)
		if err := out.frame(frameFile, slices.Concat(binary.BigEndian.AppendUint32(header, uint32(len(first))), first, last)); err != nil {
			return err
		}
		if summary := summaryOf(file); summary != nil {
			payload, _ := binary.Append(nil, binary.BigEndian, summary) // its size is fixed
			if err := out.frame(frameFileSummary, payload); err != nil {
				return err
			}
		}
	}
	buffer := make([]byte, maxPayload)
	for _, file := range files {
		if err := e.sendFile(ctx, out, file, buffer); err != nil {
			return err
		}
	}
	return nil
}

// sendFile sends a file's bytes and checks its blocks, so that damage is reported and not copied.
// The check leads: for each read that it makes, as many bytes are sent. The disk is thus read once,
// and the receiver never waits long.
func (e *Engine) sendFile(ctx context.Context, out *frameWriter, file *pebble.ExternalFile, buffer []byte) error {
	source := extentReader{e.packs, parseExtent(file.ObjName)}
	var sent int64
	var stopped error // by anything but the file
	send := func(n int) error {
		for end := min(sent+int64(n), source.size); sent < end && stopped == nil; {
			chunk := buffer[:min(end-sent, int64(len(buffer)))]
			if err := source.ReadAt(ctx, chunk, sent); err != nil {
				return err
			}
			sent += int64(len(chunk))
			stopped = cmp.Or(e.budget.Wait(ctx, int64(len(chunk))), e.interrupted(ctx), out.frame(frameFileBytes, chunk))
		}
		return stopped
	}
	err := validateBlocks(ctx, pacedReader{source, send}, e.readerOptions)
	if err == nil {
		err = send(int(source.size))
	}
	if err == nil || stopped != nil {
		return stopped
	}
	return e.readError(keys.Span{Start: file.StartKey, End: successor(file.EndKey)}, fmt.Errorf("read %s: %w", source.name(), err))
}

// stagedFiles are the files of a snapshot that arrive as they are, side by side in one pack.
type stagedFiles struct {
	files         []File
	parts         Parts
	pack          *Pack // nil until the first bytes arrive
	size, written int64
	external      []pebble.ExternalFile // set once all are durable
}

// describe takes a frameFile.
func (s *stagedFiles) describe(payload []byte) error {
	if s.pack != nil || len(payload) < fileHeader || int(binary.BigEndian.Uint32(payload[16:])) > len(payload)-fileHeader {
		return errors.New("a file's description is misplaced or malformed")
	}
	bounds, split := slices.Clone(payload[fileHeader:]), binary.BigEndian.Uint32(payload[16:])
	file := File{
		Table: binary.BigEndian.Uint64(payload), Offset: s.size, Size: int64(binary.BigEndian.Uint64(payload[8:])),
		FirstKey: bounds[:split], LastKey: bounds[split:],
	}
	s.files, s.size = append(s.files, file), s.size+file.Size
	s.parts.Add(file.Size)
	return nil
}

// summarize takes a frameFileSummary.
func (s *stagedFiles) summarize(payload []byte) error {
	summary := new(Summary)
	if _, err := binary.Decode(payload, binary.BigEndian, summary); err != nil || len(s.files) == 0 {
		return errors.New("a file's summary is misplaced or malformed")
	}
	s.files[len(s.files)-1].Summary = summary
	return nil
}

// write takes a frameFileBytes. The first sets room aside for all the files.
func (s *stagedFiles) write(e *Engine, payload []byte, limit space.Limit) (err error) {
	if s.pack == nil {
		if s.pack, err = e.CreatePack(limit, s.parts.Sizes...); err != nil {
			return err
		}
	}
	n, err := s.pack.WriteAt(payload, s.written)
	s.written += int64(n)
	return err
}

// finish checks that every file has arrived and lies in span, and makes them durable.
func (s *stagedFiles) finish(e *Engine, span keys.Span) (err error) {
	if len(s.files) == 0 {
		return nil
	}
	if s.pack == nil || s.written != s.size {
		return fmt.Errorf("%d of its files' %d bytes arrived", s.written, s.size)
	}
	if s.external, err = describe(s.pack, s.files); err != nil {
		return err
	}
	if !span.Contains(s.external[0].StartKey) || !span.Contains(s.external[len(s.external)-1].EndKey) {
		return fmt.Errorf("its files: %w %x", ErrOutside, span)
	}
	return cmp.Or(e.readFiles(s.external, nil), s.pack.Sync())
}

// attach returns the files for Pebble to ingest, and keeps their pack for as long as Pebble uses it.
func (s *stagedFiles) attach(e *Engine) []pebble.ExternalFile {
	if s.pack != nil {
		e.packs.markAttached(s.pack, s.external)
	}
	return s.external
}

func (s *stagedFiles) discard() {
	if s.pack != nil {
		_ = s.pack.Close() // the next start deletes a pack that nothing uses
	}
}
