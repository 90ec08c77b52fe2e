package backups

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// entrySpool keeps the file entries of a backup's copied pieces on disk until the manifest is
// written, so that the leader's memory does not grow with the files. It is not synced: a new leader
// asks the nodes again.
type entrySpool struct {
	fs   vfs.FS
	dir  string
	path string
	file vfs.File // nil until the first piece is added
	size int64
	// parts holds, by piece, the place of each of its tables that has pairs.
	parts [][]spooledPart
}

type spooledPart struct {
	table          uint64
	offset, length int64
	sum            uint64
}

func newEntrySpool(fs vfs.FS, dir string, pieces int) *entrySpool {
	return &entrySpool{fs: fs, dir: dir, path: fs.PathJoin(dir, fmt.Sprintf("%016x", rand.Uint64())), parts: make([][]spooledPart, pieces)}
}

// add stores more of a piece's entries. A table may come in several parts.
func (s *entrySpool) add(piece int64, tables []*pb.CopiedTable) (err error) {
	if s.file == nil {
		if err := s.fs.MkdirAll(s.dir, 0o700); err != nil {
			return err
		}
		if s.file, err = s.fs.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	var data []byte
	parts := make([]spooledPart, len(tables))
	for i, table := range tables {
		start := len(data)
		if data, err = (proto.MarshalOptions{}).MarshalAppend(data, table); err != nil {
			return err
		}
		parts[i] = spooledPart{table.Id, s.size + int64(start), int64(len(data) - start), xxh3.Hash(data[start:])}
	}
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return err
	}
	s.parts[piece], s.size = append(s.parts[piece], parts...), s.size+int64(len(data))
	return nil
}

func (s *entrySpool) read(part spooledPart) (*pb.CopiedTable, error) {
	data, table := make([]byte, part.length), new(pb.CopiedTable)
	if _, err := s.file.ReadAt(data, part.offset); err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path, err)
	}
	if xxh3.Hash(data) != part.sum {
		return nil, fmt.Errorf("%s has changed since it was written", s.path)
	}
	return table, proto.Unmarshal(data, table)
}

// send sends the entries of some pieces to a node. s may be nil.
func (s *entrySpool) send(send func(*pb.CopyRequest) error, pieces ...int64) error {
	if s == nil {
		return nil
	}
	for _, piece := range pieces {
		for _, part := range s.parts[piece] {
			table, err := s.read(part)
			if err != nil {
				return err
			}
			if send(&pb.CopyRequest{Earlier: []*pb.CopiedTable{table}}) != nil {
				return nil // Recv has the cause
			}
		}
	}
	return nil
}

// tables returns a piece's entries by table, each joined from its parts.
func (s *entrySpool) tables(piece int64) (map[uint64]*pb.CopiedTable, error) {
	tables := map[uint64]*pb.CopiedTable{}
	for _, part := range s.parts[piece] {
		copied, err := s.read(part)
		if err != nil {
			return nil, err
		}
		if first := tables[part.table]; first != nil {
			first.Files = append(first.Files, copied.Files...)
		} else {
			tables[part.table] = copied
		}
	}
	return tables, nil
}

// each passes the backup to file and table in the order of a manifest: tables by name, each after its files.
func (s *entrySpool) each(held []*backupjob.Held, file func(backup.File) error, table func(id uint64, name string, totals backup.Totals) error) error {
	partsOf := map[uint64][]spooledPart{}
	for _, parts := range s.parts { // pieces are in key order
		for _, part := range parts {
			partsOf[part.table] = append(partsOf[part.table], part)
		}
	}
	for _, t := range backupjob.Tables(held) {
		var totals backup.Totals // as its pairs left the engines
		for _, part := range partsOf[t.Id] {
			copied, err := s.read(part)
			if err != nil {
				return err
			}
			totals.Add(copied.Totals.Plain())
			for _, f := range copied.Files {
				if err := file(repository.Entry(f)); err != nil {
					return err
				}
			}
		}
		if err := table(t.Id, t.Name, totals); err != nil {
			return err
		}
	}
	return nil
}

func (s *entrySpool) close() error {
	if s == nil || s.file == nil {
		return nil
	}
	return errors.Join(s.file.Close(), s.fs.Remove(s.path))
}
