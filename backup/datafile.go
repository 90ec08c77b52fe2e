package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// keySchema is the one that a Pebble DB with the default comparer knows.
var keySchema = colblk.DefaultKeySchema(sstable.DefaultComparer, 16)

// WriterOptions returns the settings of a data file. A Pebble DB with the default
// comparer, at format FormatNewest of v2.1, can attach such a file as it is.
func WriterOptions() sstable.WriterOptions {
	return sstable.WriterOptions{
		TableFormat:        sstable.TableFormatPebblev7,
		Comparer:           sstable.DefaultComparer,
		KeySchema:          &keySchema,
		Compression:        sstable.SnappyCompression,
		FilterPolicy:       bloom.FilterPolicy(10),
		BlockSize:          16 << 10,
		IndexBlockSize:     256 << 10,
		DisableValueBlocks: true,
	}
}

// A FileWriter writes one data file from pairs in ascending key order, and works
// out its manifest entry. The same pairs always give the same bytes. Writers are
// independent of each other and of the manifest's [Writer].
type FileWriter struct {
	table *sstable.Writer // nil once ended
	out   *digestWriter
	file  File
}

// NewFileWriter starts a data file on w, which receives it a block at a time.
// End it with [FileWriter.Finish] or [FileWriter.Abort].
func NewFileWriter(w io.Writer) *FileWriter {
	out := &digestWriter{w: w, digest: sha256.New()}
	return &FileWriter{table: sstable.NewWriter(out, WriterOptions()), out: out}
}

// Add appends a pair whose key is greater than all before it. It keeps neither slice.
func (w *FileWriter) Add(key, value []byte) error {
	if err := CheckPair(key, value); err != nil {
		return err
	}
	if err := w.file.addPair(key, value); err != nil {
		return err
	}
	return w.table.Set(key, value)
}

// Size estimates the file's size if it were finished now.
func (w *FileWriter) Size() int64 { return int64(w.table.Raw().EstimatedSize()) }

// Finish completes the file, which must hold a pair, and returns its entry. The
// caller stores the bytes under name: see [DataName].
func (w *FileWriter) Finish(name string) (File, error) {
	table := w.table
	w.table = nil
	if err := table.Close(); err != nil {
		return File{}, fmt.Errorf("write %s: %w", name, err)
	}
	if w.file.Keys == 0 {
		return File{}, errors.New("a data file must hold a pair; an empty table has no files")
	}
	w.file.Name, w.file.Size = name, w.out.size
	w.out.digest.Sum(w.file.SHA256[:0])
	return w.file, nil
}

// Abort releases the writer; discard what it wrote. After Finish it does nothing.
func (w *FileWriter) Abort() {
	if w.table != nil {
		_ = w.table.Close() // the output is being discarded
		w.table = nil
	}
}

// addPair extends the entry's bounds and totals by the file's next pair.
func (f *File) addPair(key, value []byte) error {
	if f.Keys == 0 {
		f.FirstKey = bytes.Clone(key)
	} else if bytes.Compare(key, f.LastKey) <= 0 {
		return fmt.Errorf("key %.64q is not greater than the key before it, %.64q", key, f.LastKey)
	}
	f.LastKey = append(f.LastKey[:0], key...)
	f.AddPair(key, value)
	return nil
}

// A digestWriter is an objstorage.Writable that hashes and counts what it passes on.
type digestWriter struct {
	w      io.Writer
	digest hash.Hash
	size   int64
}

func (d *digestWriter) Write(p []byte) error {
	d.digest.Write(p)
	d.size += int64(len(p))
	_, err := d.w.Write(p)
	return err
}

func (*digestWriter) Finish() error { return nil }
func (*digestWriter) Abort()        {}
