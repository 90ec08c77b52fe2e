package engine

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// When a block fails its checksum, Pebble looks for a single flipped bit before it says so: it flips each bit
// of the first 40 KiB in turn, and sums the whole block again. For a 16 MiB value that takes minutes, in
// every reader, and cannot be cancelled. So a large block is checked on its way to Pebble. If it is damaged,
// it is given the checksum that would be right with its first bit flipped, and Pebble fails it at the first try.
//
// For an ordinary block the search takes up to a second, and its readers take turns. A list of all blocks would take too much memory, so:
//
//   - A read that should be of one block is summed as it is, and the file's blocks are listed only if that fails.
//   - For a while after any damage, all blocks of all files count as large. That covers reads ahead.
//
// The read itself cannot fail instead, since it may be Pebble's reading ahead for a sound neighbour.

// largeBlock is the size from which the search takes seconds.
const largeBlock = 128 << 10

// largeBlocks knows where one open file's large blocks are, once a read has been long enough to hold one.
type largeBlocks struct {
	damage *recentDamage
	known  atomic.Pointer[blockList]
	// all is the list of all its blocks, which the garbage collector may take.
	all atomic.Pointer[weak.Pointer[blockList]]
}

// recentDamage remembers when a damaged file was last found.
type recentDamage struct{ at atomic.Pointer[time.Time] }

func (d *recentDamage) note() { d.at.Store(new(time.Now())) }

func (d *recentDamage) any() bool {
	at := d.at.Load()
	return at != nil && time.Since(*at) < time.Minute
}

type blockList struct {
	checksum block.ChecksumType
	handles  []block.Handle
}

// isSoundBlock reports whether p is one block with its trailer, or is too short for a search to take long.
func isSoundBlock(p []byte) bool {
	const quickSearch = 4 << 10
	if len(p) < quickSearch {
		return true
	}
	data, trailer := p[:len(p)-block.TrailerLen], p[len(p)-block.TrailerLen:]
	return slices.ContainsFunc([]block.ChecksumType{block.ChecksumTypeCRC32c, block.ChecksumTypeXXHash64}, func(kind block.ChecksumType) bool {
		summer := block.Checksummer{Type: kind}
		return summer.Checksum(data, trailer[0]) == binary.LittleEndian.Uint32(trailer[1:])
	})
}

// failQuickly is given the bytes that a read of file returned, and changes the checksums of damaged large blocks in them.
// rotten says that p should be one block of any size, and is not a sound one.
func (l *largeBlocks) failQuickly(file func() (*io.SectionReader, error), p []byte, offset int64, rotten bool) {
	list, least, keep := l.known.Load(), largeBlock, l.known.Store
	if rotten || l.damage.any() {
		list, least, keep = nil, 1, func(list *blockList) { l.all.Store(new(weak.Make(list))) }
		if kept := l.all.Load(); kept != nil {
			list = kept.Value()
		}
		if rotten && list != nil && len(list.handles) == 0 {
			list = nil
		}
	}
	if list == nil && len(p) < least || list != nil && len(list.handles) == 0 {
		return
	}
	source, err := file()
	if err == nil && list == nil {
		if list, err = findLargeBlocks(source, least); err == nil || isDamage(err) {
			keep(list)
		}
	}
	if rotten && isDamage(err) { // the index cannot confirm where the block is, but Pebble may have it cached
		sum, _ := sumToFailAtOnce(block.ChecksumTypeCRC32c, p)
		copy(p[len(p)-len(sum):], sum)
	}
	if err != nil {
		return // Pebble meets the error itself if it concerns this read
	}
	for _, h := range list.handles {
		start, sumAt := int64(h.Offset)-offset, int64(h.Offset+h.Length)+1-offset // within p; a byte for the compression comes first
		if sumAt+4 <= 0 || sumAt >= int64(len(p)) {
			continue
		}
		var whole []byte
		if start >= 0 && sumAt+4 <= int64(len(p)) {
			whole = p[start : sumAt+4]
		} else if whole = make([]byte, sumAt+4-start); !readsWhole(source, whole, int64(h.Offset)) {
			continue
		}
		if sum, damaged := sumToFailAtOnce(list.checksum, whole); damaged {
			copy(p[max(sumAt, 0):], sum[max(-sumAt, 0):])
		}
	}
}

func readsWhole(source io.ReaderAt, p []byte, offset int64) bool {
	n, _ := source.ReadAt(p, offset)
	return n == len(p)
}

// sumToFailAtOnce checks a block with its trailer. If it is damaged, it returns another checksum that is wrong too.
func sumToFailAtOnce(kind block.ChecksumType, whole []byte) (sum []byte, damaged bool) {
	data, trailer := whole[:len(whole)-block.TrailerLen], whole[len(whole)-block.TrailerLen:]
	summer := block.Checksummer{Type: kind}
	actual := summer.Checksum(data, trailer[0])
	if actual == binary.LittleEndian.Uint32(trailer[1:]) {
		return nil, false
	}
	data[0] ^= 1
	flipped := summer.Checksum(data, trailer[0])
	data[0] ^= 1
	return binary.LittleEndian.AppendUint32(nil, flipped), flipped != actual
}

// findLargeBlocks reads a table's index. With an error, the list is empty.
func findLargeBlocks(source *io.SectionReader, least int) (list *blockList, err error) {
	defer catchMalformed(&err)
	list = new(blockList)
	reader, err := sstable.NewReader(context.Background(), sectionReadable{source}, sstable.ReaderOptions{KeySchemas: backupKeySchemas})
	if err != nil {
		return list, err
	}
	defer func() { _ = reader.Close() }()
	layout, err := reader.Layout()
	if err != nil {
		return list, err
	}
	all := slices.Clone(layout.ValueBlock)
	for _, h := range layout.Data {
		all = append(all, h.Handle)
	}
	for _, h := range layout.Filter {
		all = append(all, h.Handle)
	}
	list.checksum = reader.BlockReader().ChecksumType()
	for _, h := range all {
		if size := uint64(source.Size()); h.Length >= uint64(least) && h.Length < size && h.Offset < size-h.Length {
			list.handles = append(list.handles, h)
		}
	}
	return list, nil
}

// sectionReadable is an objstorage.Readable that does not read ahead, and leaves its file open.
type sectionReadable struct{ *io.SectionReader }

func (r sectionReadable) ReadAt(_ context.Context, p []byte, offset int64) error {
	if n, err := r.SectionReader.ReadAt(p, offset); n < len(p) {
		return err
	}
	return nil
}

func (sectionReadable) Close() error { return nil }

func (r sectionReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}
