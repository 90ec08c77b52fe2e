package importer

import (
	"bytes"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	fileCores     = 8 // the most that compress files of the default size
	parallelFiles = 64
	batchBlock    = 1 << 20
)

// An entry is a data file of a table or, with no keys, the declaration of a table. Parts store their entries as JSON.
type entry struct {
	Table string
	backup.File
	rank int64 // the least of its pairs
}

// An output cuts sorted records into files, and stores them in the background.
type output struct {
	attempt     *attempt
	key         backup.ObjectKey
	fileSize    int64
	inputs      []Input
	onDuplicate OnDuplicate

	entries []*entry      // in order; their files are known after wait
	files   int64         // started
	dropped backup.Totals // duplicates

	table   []byte // as in a sort key; nil before the first record
	batch   batch
	aligner keys.FileAligner

	ctx     context.Context // ends with the first failure
	workers *errgroup.Group
	budget  int64 // bytes of pairs being made into files
	memory  *semaphore.Weighted
}

// begin starts a sequence of entries, which [output.end] ends.
func (o *output) begin(ctx context.Context) {
	o.workers, o.ctx = errgroup.WithContext(ctx)
	o.budget = limits.Buffer(DefaultFileSize * int64(min(max(runtime.GOMAXPROCS(0), fileCores/2), fileCores)))
	o.memory = semaphore.NewWeighted(o.budget)
	o.entries, o.table = nil, nil
}

// end waits for every file, after the records have ended with cause. A failure to store one comes first, since it stops the records.
func (o *output) end(cause error) error {
	if cause == nil {
		cause = o.endFile()
	}
	o.workers.Go(func() error { return cause })
	return o.workers.Wait()
}

// add takes the next record, whose sort key is no less than the last one's.
func (o *output) add(r record) error {
	table, key := r.split()
	if !bytes.Equal(table, o.table) {
		if err := o.endFile(); err != nil {
			return err
		}
		if o.table, o.aligner = bytes.Clone(table), (keys.FileAligner{}); len(key) == 0 {
			o.entries = append(o.entries, &entry{Table: tableName(table)})
		}
	}
	if len(key) == 0 {
		return nil
	}
	// A file ends only before a new key, so the batch holds any earlier record of this one.
	if last := o.batch.last; last != nil && bytes.Equal(r.sortKey(), last.sortKey()) {
		if o.onDuplicate == Fail {
			return duplicateError(o.inputs, tableName(table), key, last.rank(), r.rank())
		}
		if last.rank() <= r.rank() {
			o.dropped.AddPair(key, r.value())
			return nil
		}
		o.dropped.AddPair(key, last.value())
		o.batch.removeLast(len(key))
	}
	before := o.batch.bytes // the key, in its file
	if before+int64(len(key)+len(r.value())) > o.fileSize {
		before = 0
	}
	if o.aligner.EndsBefore(key, before, o.fileSize) || before == 0 {
		if err := o.endFile(); err != nil {
			return err
		}
	}
	o.batch.add(r, len(key))
	return nil
}

// keep takes an entry whose file is stored already, and which no record falls into.
func (o *output) keep(e *entry) error {
	err := o.endFile()
	o.entries, o.table = append(o.entries, e), nil
	return err
}

// endFile starts storing the gathered pairs, if there are any.
func (o *output) endFile() error {
	gathered, name := o.batch, backup.DataName(o.attempt.id, o.files)
	if o.batch = (batch{}); gathered.bytes == 0 {
		return nil
	}
	if err := o.attempt.begin(o.ctx); err != nil {
		return err
	}
	cost := min(max(gathered.bytes, o.budget/parallelFiles), o.budget)
	if err := o.memory.Acquire(o.ctx, cost); err != nil {
		return err
	}
	e := &entry{Table: tableName(o.table), rank: gathered.leastRank}
	o.entries, o.files = append(o.entries, e), o.files+1
	o.workers.Go(func() (err error) {
		defer o.memory.Release(cost)
		e.File, err = gathered.store(o.ctx, o.attempt, o.key, name)
		return err
	})
	return nil
}

// A batch holds the records of one file. Blocks spare it from copying itself as it grows.
type batch struct {
	blocks    [][]byte
	bytes     int64 // of keys and values
	last      record
	leastRank int64
}

var (
	freeBlocks  = sync.Pool{New: func() any { return new([batchBlock]byte) }}
	fileBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func (b *batch) add(r record, keySize int) {
	if len(b.blocks) == 0 || r.rank() < b.leastRank {
		b.leastRank = r.rank()
	}
	if n := len(b.blocks); n == 0 || cap(b.blocks[n-1])-len(b.blocks[n-1]) < len(r) {
		if len(r) < batchBlock/4 && b.bytes >= batchBlock {
			b.blocks = append(b.blocks, freeBlocks.Get().(*[batchBlock]byte)[:0])
		} else {
			b.blocks = append(b.blocks, make([]byte, 0, max(len(r), int(min(b.bytes, batchBlock/4)))))
		}
	}
	block := &b.blocks[len(b.blocks)-1]
	*block = append(*block, r...)
	b.last, b.bytes = (*block)[len(*block)-len(r):], b.bytes+int64(keySize+len(r.value()))
}

func (b *batch) removeLast(keySize int) {
	block := &b.blocks[len(b.blocks)-1]
	*block = (*block)[:len(*block)-len(b.last)]
	b.last, b.bytes = nil, b.bytes-int64(keySize+len(b.last.value()))
}

// store writes the batch as a data file, freeing its blocks as it goes.
func (b *batch) store(ctx context.Context, sink backup.Sink, key backup.ObjectKey, name string) (backup.File, error) {
	data := fileBuffers.Get().(*bytes.Buffer)
	data.Reset()
	data.Grow(int(b.bytes / 2))
	w := backup.NewFileWriter(data)
	defer w.Abort()
	b.last = nil
	for i, block := range b.blocks {
		b.blocks[i] = nil
		for rest := block; len(rest) > 0; {
			r := firstRecord(rest)
			_, key := r.split()
			if err := w.Add(key, r.value()); err != nil {
				return backup.File{}, err
			}
			rest = rest[len(r):]
		}
		if cap(block) == batchBlock {
			freeBlocks.Put((*[batchBlock]byte)(block[:batchBlock]))
		}
	}
	f, err := w.Finish(name)
	if err != nil {
		return backup.File{}, err
	}
	key.Apply(name, 0, data.Bytes())
	if err := sink.Put(ctx, name, bytes.NewReader(data.Bytes())); err != nil {
		return backup.File{}, err
	}
	fileBuffers.Put(data)
	return f, nil
}
