package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	blockFiles  = 256
	writeBuffer = 256 << 10
)

// ErrSpool means that the local copy of the file entries cannot be used. The
// backup is not at fault: load the manifest again.
var ErrSpool = errors.New("cannot use the local copy of the manifest")

// spool keeps file entries in a local file, so that they cost no memory. It is
// never synced, because a restarted coordinator reads the manifest again.
//
// An entry is its size and offset, its totals, its SHA-256, its changes as a message, and its name and keys, each written as
// the number of bytes shared with the one before it in the block, and the rest.
type spool struct {
	fs     vfs.FS
	path   string
	file   vfs.File
	blocks []block // by rising position

	// Used only while writing.
	written int64
	out     []byte // what follows that
	summed  int    // so much of out is in its blocks' checksums
	name    string
	lastKey []byte
}

// block is a run of entries of one table, which can be decoded by itself.
type block struct {
	position int64 // of its first file, in the backup
	offset   int64 // in the spool; the next block's offset ends it
	files    int32
	checksum uint32
}

func createSpool(fs vfs.FS, path string) (*spool, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return &spool{fs: fs, path: path, file: file}, nil
}

// beginBlock makes position that of the next entry.
func (s *spool) beginBlock(position int64) {
	s.sum()
	s.blocks = append(s.blocks, block{position: position, offset: s.written + int64(len(s.out))})
	s.name, s.lastKey = "", nil
}

func (s *spool) add(f *backup.File) error {
	if last := s.blocks[len(s.blocks)-1]; last.files == blockFiles {
		s.beginBlock(last.position + blockFiles)
	}
	var changes []byte
	firstKey, lastKey := f.FirstKey, f.LastKey
	if f.Changes != nil {
		var err error
		if changes, err = proto.Marshal(repository.ChangesMessage(f)); err != nil {
			return err
		}
		firstKey, lastKey = f.Changes.BaseFirstKey, f.Changes.BaseLastKey
	}
	out := binary.AppendUvarint(s.out, uint64(f.Size))
	for _, number := range []uint64{uint64(f.Offset), f.Keys, f.Bytes, f.Checksum} {
		out = binary.AppendUvarint(out, number)
	}
	out = append(out, f.SHA256[:]...)
	out = append(binary.AppendUvarint(out, uint64(len(changes))), changes...)
	out = appendAfter(out, s.name, f.Name)
	out = appendAfter(out, s.lastKey, firstKey)
	s.out, s.name, s.lastKey = appendAfter(out, firstKey, lastKey), f.Name, lastKey
	s.blocks[len(s.blocks)-1].files++
	if len(s.out) >= writeBuffer {
		return s.flush()
	}
	return nil
}

// sum brings the last block's checksum up to date.
func (s *spool) sum() {
	if s.summed < len(s.out) {
		b := &s.blocks[len(s.blocks)-1]
		b.checksum, s.summed = crc32.Update(b.checksum, crc32.IEEETable, s.out[s.summed:]), len(s.out)
	}
}

func (s *spool) flush() error {
	s.sum()
	if _, err := s.file.Write(s.out); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	s.written, s.out, s.summed = s.written+int64(len(s.out)), s.out[:0], 0
	return nil
}

func appendAfter[T string | []byte](entry []byte, previous, text T) []byte {
	shared := 0
	for shared < min(len(previous), len(text)) && previous[shared] == text[shared] {
		shared++
	}
	entry = binary.AppendUvarint(entry, uint64(shared))
	entry = binary.AppendUvarint(entry, uint64(len(text)-shared))
	return append(entry, text[shared:]...)
}

// finish ends the writing. An empty block marks the end of the last real one.
func (s *spool) finish() error {
	s.beginBlock(1 << 62)
	err := s.flush()
	s.out = nil
	return err
}

func (s *spool) read(position, n int64) ([]*pb.File, *pb.Totals, error) {
	var files []*pb.File
	sum := &pb.Totals{}
	i := sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].position > position }) - 1
	for ; n > 0; i++ {
		if i < 0 || position < s.blocks[i].position || position >= s.blocks[i].position+int64(s.blocks[i].files) {
			return nil, nil, fmt.Errorf("file %d of the backup belongs to no selected table", position)
		}
		d, err := s.readBlock(i)
		if err != nil {
			return nil, nil, err
		}
		skip := position - s.blocks[i].position
		take := min(n, int64(s.blocks[i].files)-skip)
		// A shard may want a few entries of a block, so the others cost no allocation.
		var e spooled
		for range skip {
			d.next(&e)
		}
		for range take {
			d.next(&e)
			f := &pb.File{
				Name: string(e.name), Offset: e.offset, Size: e.size, Sha256: slices.Clone(e.sha256), FirstKey: slices.Clone(e.firstKey), LastKey: slices.Clone(e.lastKey),
				Totals: pb.TotalsOf(e.Totals),
			}
			if files = append(files, f); len(e.changes) > 0 {
				f.Changes = new(pb.Changes)
				if err := proto.Unmarshal(e.changes, f.Changes); err != nil {
					return nil, nil, fmt.Errorf("%w: %w", ErrSpool, err)
				}
			}
			sum.Add(f.Totals)
		}
		position, n = position+take, n-take
	}
	return files, sum, nil
}

// spooled is an entry, whose buffers the next one reuses.
type spooled struct {
	size, offset int64
	backup.Totals
	sha256, changes, name, firstKey, lastKey []byte
}

func (s *spool) readBlock(i int) (decoder, error) {
	b := s.blocks[i]
	d := make(decoder, s.blocks[i+1].offset-b.offset)
	if n, err := s.file.ReadAt(d, b.offset); n < len(d) {
		return nil, fmt.Errorf("%w: %s: %w", ErrSpool, s.path, err)
	}
	if crc32.ChecksumIEEE(d) != b.checksum {
		return nil, fmt.Errorf("%w: %s is damaged at byte %d", ErrSpool, s.path, b.offset)
	}
	return d, nil
}

// decoder consumes a block whose checksum was right.
type decoder []byte

func (d *decoder) take(n uint64) []byte {
	taken := (*d)[:n:n]
	*d = (*d)[n:]
	return taken
}

func (d *decoder) number() uint64 {
	value, n := binary.Uvarint(*d)
	*d = (*d)[n:]
	return value
}

// after decodes a text into buffer, which may be previous.
func (d *decoder) after(buffer, previous []byte) []byte {
	shared := d.number()
	return append(append(buffer[:0], previous[:shared]...), d.take(d.number())...)
}

// next turns e into the entry that follows it. A zero one comes before a block's first.
func (d *decoder) next(e *spooled) {
	e.size, e.offset = int64(d.number()), int64(d.number())
	e.Totals = backup.Totals{Keys: d.number(), Bytes: d.number(), Checksum: d.number()}
	e.sha256 = d.take(32)
	e.changes = d.take(d.number())
	e.name = d.after(e.name, e.name)
	e.firstKey = d.after(e.firstKey, e.lastKey)
	e.lastKey = d.after(e.lastKey, e.firstKey)
}

func (s *spool) remove() error { return errors.Join(s.file.Close(), s.fs.Remove(s.path)) }
