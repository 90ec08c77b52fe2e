package patch

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// A file is named for its patch and its SHA-256. It gets that name only once it is whole and synced.

func (s *Server) path(patch uint64, name any) string {
	return s.config.FS.PathJoin(s.config.Dir, fmt.Sprintf("%d-%x", patch, name))
}

// store makes a durable file of what fill writes.
func (s *Server) store(patch uint64, fill func(io.Writer) error) (_ *pb.PatchFile, err error) {
	fsys, temporary := s.config.FS, s.path(patch, rand.Uint64())
	if err := fsys.MkdirAll(s.config.Dir, 0o700); err != nil {
		return nil, err
	}
	file, err := fsys.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer s.sweep.Send() // the patch may have been given up meanwhile
	sum, room := sha256.New(), &roomChecker{check: s.config.CheckRoom}
	buffered := bufio.NewWriterSize(io.MultiWriter(room, sum, file), 1<<20) // the file comes last, since it may change what it is given
	if err = fill(buffered); err == nil {
		err = errors.Join(buffered.Flush(), file.Sync())
	}
	stored := &pb.PatchFile{Sha256: sum.Sum(nil), Size: room.size}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fsys.Rename(temporary, s.path(patch, stored.Sha256))
	}
	if err != nil {
		_ = fsys.Remove(temporary) // or else it goes with its patch
		return nil, err
	}
	return stored, errors.Join(syncFolder(fsys, s.config.Dir), syncFolder(fsys, fsys.PathDir(s.config.Dir)))
}

type roomChecker struct {
	check func(size int64) error
	size  int64
}

func (r *roomChecker) Write(p []byte) (int, error) {
	r.size += int64(len(p))
	return len(p), r.check(int64(len(p)))
}

func syncFolder(fsys vfs.FS, path string) error {
	folder, err := fsys.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// read returns a file's bytes, once it has checked them.
func (s *Server) read(patch uint64, want *pb.PatchFile) ([]byte, error) {
	file, err := s.config.FS.Open(s.path(patch, want.GetSha256()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, status.Error(codes.NotFound, "the node does not have the patch's file")
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, want.Size)
	if _, err := io.ReadFull(file, data); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if sum := sha256.Sum256(data); !bytes.Equal(sum[:], want.Sha256) {
		return nil, status.Error(codes.NotFound, "the node's copy of the patch's file is damaged")
	}
	return data, nil
}

// batches yields those of a file.
func batches(data []byte) iter.Seq2[shard.Batch, error] {
	return func(yield func(shard.Batch, error) bool) {
		for file := bytes.NewReader(data); ; {
			var batch shard.Batch
			packed := new(pb.ShardBatch)
			err := protodelim.UnmarshalOptions{MaxSize: rpc.MaxMessage}.UnmarshalFrom(file, packed)
			if errors.Is(err, io.EOF) {
				return
			} else if err == nil {
				batch, err = shard.Unpack(packed)
			}
			if !yield(batch, err) || err != nil {
				return
			}
		}
	}
}

// Follow takes the patches that are open at a revision of the catalog. The files of all others up to that revision then go.
func (s *Server) Follow(revision uint64, open []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if revision < s.revision {
		return
	}
	// A patch may be begun and closed between two batches of orders.
	if s.revision == 0 || !slices.Equal(s.open, open) || s.awaited > s.revision {
		s.sweep.Send()
	}
	s.revision, s.open = revision, open
	maps.DeleteFunc(s.suspended, func(key application, _ map[int]bool) bool { return !slices.Contains(open, key.patch) })
}

// Run deletes the files that are no longer needed, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	for {
		select {
		case <-s.sweep:
		case <-ctx.Done():
			return
		}
		names, err := s.config.FS.List(s.config.Dir)
		for _, name := range names {
			var patch uint64
			if _, malformed := fmt.Sscanf(name, "%d-", &patch); malformed == nil && s.closed(patch) {
				err = errors.Join(err, s.config.FS.Remove(s.config.FS.PathJoin(s.config.Dir, name)))
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Log.Warn("cannot delete the files of earlier patches", "error", err)
		}
	}
}

// closed reports whether the catalog is known to have closed a patch, or given it up.
func (s *Server) closed(patch uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaited = max(s.awaited, patch)
	return patch <= s.revision && !slices.Contains(s.open, patch)
}
