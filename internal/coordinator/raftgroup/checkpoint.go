package raftgroup

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A checkpoint file and a snapshot are the same thing: one checksummed zstd frame that holds the
// roster and then the State. A record in the log database names the file that counts.

const checkpointSuffix = ".zst"

// image is the roster and the State at one index.
type image struct {
	roster *quorumpb.Roster
	state  func(io.Writer) error
}

// encode returns the image's size before compression.
func (i image) encode(ctx context.Context, w io.Writer) (int64, error) {
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return 0, err
	}
	out := &meter{ctx: ctx, w: compressor}
	if _, err := protodelim.MarshalTo(out, i.roster); err != nil {
		return 0, err
	}
	if err := i.state(out); err != nil {
		return 0, err
	}
	return out.size, compressor.Close()
}

// Send implements replication.Image.
func (i image) Send(ctx context.Context, w io.Writer) error {
	_, err := i.encode(ctx, w)
	return err
}

// Close implements replication.Image.
func (image) Close() {}

// meter counts what it passes on, until its context ends.
type meter struct {
	ctx  context.Context
	w    io.Writer
	size int64
}

func (m *meter) Write(p []byte) (int, error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := m.w.Write(p)
	m.size += int64(n)
	return n, err
}

// createFile durably writes a new checkpoint file, and returns its name.
func (s *store) createFile(ctx context.Context, fill func(io.Writer) error) (string, error) {
	name := rand.Text() + checkpointSuffix
	file, err := s.fs.Create(s.fs.PathJoin(s.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	out := &meter{ctx: ctx, w: file}
	if err = fill(out); err == nil {
		err = errors.Join(file.Sync(), engine.SyncDir(s.fs, s.dir))
	}
	s.written.Add(out.size)
	if err = errors.Join(err, file.Close()); err != nil {
		s.removeFile(name)
		return "", fmt.Errorf("write a checkpoint: %w", err)
	}
	return name, nil
}

// removeFile may fail: the next start removes what is left.
func (s *store) removeFile(name string) {
	if name != "" {
		_ = s.fs.Remove(s.fs.PathJoin(s.dir, name))
	}
}

// removeFilesBut is for times when no checkpoint is being written.
func (s *store) removeFilesBut(keep string) error {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if name != keep && strings.HasSuffix(name, checkpointSuffix) {
			s.removeFile(name)
		}
	}
	return err
}

// readFile passes a checkpoint file's State to load and returns its roster.
func (s *store) readFile(name string, load func(io.Reader) error) (*quorumpb.Roster, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	decompressor, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	in, roster := bufio.NewReaderSize(decompressor, 64<<10), &quorumpb.Roster{}
	if err := protodelim.UnmarshalFrom(in, roster); err != nil {
		return nil, err
	}
	return roster, load(in)
}

// checkFile reads a checkpoint file to its end, so that a State is never given bad bytes. It
// returns the State's size, or engine.ErrDamaged if the file is corrupt or missing, or engine.ErrUnreadable after an I/O error.
func (s *store) checkFile(name string) (size int64, err error) {
	_, err = s.readFile(name, func(r io.Reader) (err error) {
		size, err = io.Copy(io.Discard, r)
		return err
	})
	if _, refused := errors.AsType[*fs.PathError](err); err != nil && (!refused || errors.Is(err, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: checkpoint %s: %w", engine.ErrDamaged, s.fs.PathJoin(s.dir, name), err)
	} else if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", engine.ErrUnreadable, err)
	}
	return size, err
}

// checkpoint returns a replica's checkpoint record, with index 0 if it has none.
func (s *store) checkpoint(group, replica uint64) (*quorumpb.Checkpoint, error) {
	record := &quorumpb.Checkpoint{}
	if err := s.get(checkpointKey, record); err != nil || record.Group != group || record.Replica != replica {
		return &quorumpb.Checkpoint{Group: group, Replica: replica}, err
	}
	return record, nil
}
