package keptlog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A keeper's checkpoint is the inner state in one checksummed zstd frame. Each chunk is a block of that
// frame, and so has at most 128 KiB.

// CopyTo stores the present state with the keeper on the given disk, which need not be on the list.
func (s *State) CopyTo(ctx context.Context, to keeper.Service, disk uint64) (*keeperpb.Copy, error) {
	preamble, write := s.capture()
	if preamble.Head == nil {
		return nil, errors.New("the catalog has no keepers")
	}
	return Install(ctx, to, disk, preamble.Head, write)
}

// Install stores a captured state with a keeper, as its checkpoint at head.
func Install(ctx context.Context, to keeper.Service, disk uint64, head *keeperpb.Head, write func(io.Writer) error) (*keeperpb.Copy, error) {
	return to.Install(ctx, &keeperpb.Target{Disk: disk, Lineage: head.Lineage}, func(yield func(*keeperpb.Part) error) error {
		if err := writeCheckpoint(write, yield); err != nil {
			return err
		}
		return yield(&keeperpb.Part{Kind: &keeperpb.Part_Head{Head: head}})
	})
}

// writeCheckpoint yields a captured state as chunks.
func writeCheckpoint(write func(io.Writer) error, yield func(*keeperpb.Part) error) error {
	compressor, err := zstd.NewWriter(chunkWriter(yield), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	return errors.Join(write(compressor), compressor.Close())
}

type chunkWriter func(*keeperpb.Part) error

func (yield chunkWriter) Write(p []byte) (int, error) {
	return len(p), yield(&keeperpb.Part{Kind: &keeperpb.Part_Chunk{Chunk: slices.Clone(p)}})
}

// readCheckpoint checks a checkpoint to its end, and only then passes it to load.
func readCheckpoint(chunks [][]byte, load func(io.Reader) error) error {
	frame := slices.Concat(chunks...)
	decompressor, err := zstd.NewReader(bytes.NewReader(frame), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	if _, err := io.Copy(io.Discard, decompressor); err != nil {
		return err
	}
	if err := decompressor.Reset(bytes.NewReader(frame)); err != nil {
		return err
	}
	return load(decompressor)
}
