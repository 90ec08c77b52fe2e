package parquet

import (
	"errors"
	"io"
)

const (
	// readWindow is about how much a section fetches at a time. It holds twice that, since it reads ahead.
	readWindow = 8 << 20
	// sharedRead is the most that small row groups are joined to.
	sharedRead = 2 << 20
	// leastBlock keeps the narrow columns of a wide table from being fetched in crumbs.
	leastBlock = 32 << 10
	// readsAtOnce is for one row group.
	readsAtOnce = 16
)

// extent returns where a column chunk begins and ends.
func extent(chunk *chunkMetaData) (start, end int64) {
	if start = chunk.DictionaryPageOffset; start <= 0 || chunk.DataPageOffset > 0 && chunk.DataPageOffset < start {
		start = chunk.DataPageOffset
	}
	return start, start + chunk.TotalCompressedSize
}

// A block is a file with one range in memory.
type block struct {
	source io.ReaderAt
	start  int64
	data   []byte
}

func fetch(source io.ReaderAt, start, end int64) (*block, error) {
	b := &block{source, start, make([]byte, end-start)}
	n, err := source.ReadAt(b.data, start)
	if n == len(b.data) {
		return b, nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = errors.New("the file is damaged, or has become shorter")
	}
	return nil, err
}

// slice returns a range of the file, or nil if the block lacks any of it.
func (b *block) slice(start, end int64) []byte {
	if start < b.start || end-b.start > int64(len(b.data)) {
		return nil
	}
	return b.data[start-b.start : end-b.start]
}

// with returns a block that has a range of the file: b, or a new one.
func (b *block) with(start, end int64) (*block, error) {
	if b.slice(start, end) != nil {
		return b, nil
	}
	return fetch(b.source, start, end)
}

// A readAhead reads a column chunk, and fetches each block while the one before is in use.
type readAhead struct {
	source    io.ReaderAt
	end, size int64         // of the chunk, and of a block
	turns     chan struct{} // limits the fetches of a row group
	rest      []byte        // of the current block
	next      chan fetched  // nil at the chunk's end
}

type fetched struct {
	block *block
	err   error
}

// fetchNext starts fetching the block at an offset.
func (r *readAhead) fetchNext(offset int64) {
	if r.next = nil; offset >= r.end {
		return
	}
	next := make(chan fetched, 1)
	r.next = next
	go func() {
		r.turns <- struct{}{}
		b, err := fetch(r.source, offset, min(offset+r.size, r.end))
		<-r.turns
		next <- fetched{b, err}
	}()
}

func (r *readAhead) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if r.next == nil {
			return 0, io.EOF
		}
		got := <-r.next
		if got.err != nil {
			panic(failure{got.err}) // as a page's error, it would be taken for damage
		}
		r.rest = got.block.data
		r.fetchNext(got.block.start + int64(len(r.rest)))
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
