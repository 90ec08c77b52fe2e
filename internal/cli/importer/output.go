package importer

import (
	"bytes"
	"context"
	"encoding/binary"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	fileBudget    = 128 << 20 // bytes of pairs being made into files
	parallelFiles = 64
	batchBlock    = 1 << 20
)

// An output cuts the sorted records into tables and files.
type output struct {
	store       Store
	key         backup.ObjectKey
	manifest    *backup.Writer
	id          string
	fileSize    int64
	inputs      []Input
	onDuplicate OnDuplicate

	files  int64         // data files started
	totals backup.Totals // of the tables ended and the duplicates dropped

	table       []byte // as in a sort key; nil before the first record
	tableTotals backup.Totals
	lastKey     []byte
	lastRank    int64
	batch       batch
	aligner     keys.FileAligner

	workers *errgroup.Group
	memory  *semaphore.Weighted
	// steps are the manifest's calls, in order. Those for files wait for their file.
	steps chan func() error
}

// write stores every data file and gives the manifest its entries.
func (o *output) write(ctx context.Context, sorted *sorter) error {
	o.workers, ctx = errgroup.WithContext(ctx)
	o.memory = semaphore.NewWeighted(limits.Buffer(fileBudget))
	o.steps = make(chan func() error, 8*parallelFiles)
	o.workers.Go(func() error {
		for step := range o.steps {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
	o.workers.Go(func() error {
		defer close(o.steps)
		if err := sorted.each(ctx, func(r *record) error { return o.add(ctx, r) }); err != nil {
			return err
		}
		return o.endTable(ctx)
	})
	return o.workers.Wait()
}

func (o *output) add(ctx context.Context, r *record) error {
	table, key := r.split()
	if !bytes.Equal(table, o.table) {
		if err := o.endTable(ctx); err != nil {
			return err
		}
		o.table = bytes.Clone(table)
	}
	if len(key) == 0 {
		return nil
	}
	if bytes.Equal(key, o.lastKey) {
		if o.onDuplicate == Fail {
			return duplicateError(o.inputs, tableName(table), key, o.lastRank, r.rank)
		}
		o.totals.AddPair(key, r.value)
		return nil
	}
	o.lastKey, o.lastRank = append(o.lastKey[:0], key...), r.rank
	before := o.batch.bytes // the key, in its file
	if before+int64(len(key)+len(r.value)) > o.fileSize {
		before = 0
	}
	if o.aligner.EndsBefore(key, before, o.fileSize) || before == 0 {
		if err := o.endFile(ctx); err != nil {
			return err
		}
	}
	o.batch.add(key, r.value)
	o.tableTotals.AddPair(key, r.value)
	return nil
}

func (o *output) endTable(ctx context.Context) error {
	if o.table == nil {
		return nil
	}
	if err := o.endFile(ctx); err != nil {
		return err
	}
	name, totals := tableName(o.table), o.tableTotals
	o.totals.Add(totals)
	o.tableTotals, o.lastKey, o.aligner = backup.Totals{}, o.lastKey[:0], keys.FileAligner{}
	return o.queue(ctx, func() error { return o.manifest.EndTable(name, totals) })
}

// endFile starts storing the gathered pairs, if there are any.
func (o *output) endFile(ctx context.Context) error {
	gathered, name := o.batch, backup.DataName(o.id, o.files)
	if gathered.bytes == 0 {
		return nil
	}
	cost := min(max(gathered.bytes, fileBudget/parallelFiles), limits.Buffer(fileBudget))
	if err := o.memory.Acquire(ctx, cost); err != nil {
		return err
	}
	o.batch = batch{}
	o.files++
	stored := make(chan backup.File, 1)
	o.workers.Go(func() error {
		defer o.memory.Release(cost)
		f, err := gathered.store(ctx, o.store, o.key, name)
		if err == nil {
			stored <- f
		}
		return err
	})
	return o.queue(ctx, func() error {
		select {
		case f := <-stored:
			return o.manifest.AddFile(f)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (o *output) queue(ctx context.Context, step func() error) error {
	select {
	case o.steps <- step:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A batch holds the pairs of one file, each as two four-byte lengths, the key and
// the value. Blocks spare it from copying itself as it grows.
type batch struct {
	blocks [][]byte
	bytes  int64 // of keys and values
}

func (b *batch) add(key, value []byte) {
	size := 8 + len(key) + len(value)
	if n := len(b.blocks); n == 0 || cap(b.blocks[n-1])-len(b.blocks[n-1]) < size {
		b.blocks = append(b.blocks, make([]byte, 0, max(size, int(min(b.bytes, batchBlock)))))
	}
	block := &b.blocks[len(b.blocks)-1]
	*block = binary.LittleEndian.AppendUint32(*block, uint32(len(key)))
	*block = binary.LittleEndian.AppendUint32(*block, uint32(len(value)))
	*block = append(append(*block, key...), value...)
	b.bytes += int64(len(key) + len(value))
}

// store writes the batch as a data file, freeing its blocks as it goes.
func (b *batch) store(ctx context.Context, sink backup.Sink, key backup.ObjectKey, name string) (backup.File, error) {
	data := bytes.NewBuffer(make([]byte, 0, b.bytes/2))
	w := backup.NewFileWriter(data)
	defer w.Abort()
	for i, block := range b.blocks {
		b.blocks[i] = nil
		for len(block) > 0 {
			keyEnd := 8 + binary.LittleEndian.Uint32(block)
			valueEnd := keyEnd + binary.LittleEndian.Uint32(block[4:])
			if err := w.Add(block[8:keyEnd], block[keyEnd:valueEnd]); err != nil {
				return backup.File{}, err
			}
			block = block[valueEnd:]
		}
	}
	f, err := w.Finish(name)
	if err != nil {
		return backup.File{}, err
	}
	key.Apply(name, 0, data.Bytes())
	return f, sink.Put(ctx, name, bytes.NewReader(data.Bytes()))
}
