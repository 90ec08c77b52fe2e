package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// keySchema is the one that a Pebble DB with the default comparer knows.
var keySchema = colblk.DefaultKeySchema(sstable.DefaultComparer, 16)

// blockSize is the size of a data block before it is compressed.
const blockSize = 32 << 10

// zstdData compresses data blocks with Zstandard at level 3, and the rest, which lookups read most, with snappy.
var zstdData = func() *sstable.CompressionProfile {
	profile := *sstable.SnappyCompression
	profile.Name, profile.DataBlocks = sstable.ZstdCompression.Name, sstable.ZstdCompression.DataBlocks
	return &profile
}()

// WriterOptions returns the settings of a data file. A Pebble DB with the default
// comparer, at format FormatNewest of v2.1, can attach such a file as it is.
func WriterOptions() sstable.WriterOptions {
	return sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev7,
		Comparer:    sstable.DefaultComparer,
		KeySchema:   &keySchema,
		Compression: zstdData,
		BlockSize:   blockSize,
		// A large file gets a two-level index, of which a node needs to cache only the small top level.
		IndexBlockSize:     4 << 10,
		DisableValueBlocks: true,
	}
}

// A FileWriter writes one data file from pairs in ascending key order, and works
// out its manifest entry. In one build of a program, the same pairs always give the
// same bytes. Writers are independent of each other and of the manifest's [Writer].
type FileWriter struct {
	table *sstable.Writer // nil until the compression is chosen, and once ended
	early [][2][]byte     // the pairs until then
	out   *digestWriter
	file  File
}

// NewFileWriter starts a data file on w, which receives it a block at a time.
// End it with [FileWriter.Finish] or [FileWriter.Abort].
//
// A file of less than one block is compressed with snappy. It takes one request at any size, and
// without cgo Pebble spends longer setting up Zstandard than compressing that much.
func NewFileWriter(w io.Writer) *FileWriter {
	return &FileWriter{out: &digestWriter{w: w, digest: sha256.New()}}
}

// NewFileWriterWith is like [NewFileWriter], with a variant of [WriterOptions] for a file of any size.
func NewFileWriterWith(w io.Writer, options sstable.WriterOptions) *FileWriter {
	writer := NewFileWriter(w)
	writer.table = sstable.NewWriter(writer.out, options)
	return writer
}

// Add appends a pair whose key is greater than all before it. It keeps neither slice.
func (w *FileWriter) Add(key, value []byte) error {
	if err := CheckPair(key, value); err != nil {
		return err
	}
	if err := w.file.addPair(key, value); err != nil {
		return fmt.Errorf("%w: %.64q follows %.64q", err, key, w.file.LastKey)
	}
	if w.table == nil && w.file.Bytes < blockSize {
		w.early = append(w.early, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return nil
	}
	if w.table == nil {
		if err := w.begin(WriterOptions()); err != nil {
			return err
		}
	}
	return w.table.Set(key, value)
}

// begin starts the table with the pairs that were held back.
func (w *FileWriter) begin(options sstable.WriterOptions) error {
	w.table = sstable.NewWriter(w.out, options)
	for _, pair := range w.early {
		if err := w.table.Set(pair[0], pair[1]); err != nil {
			return err
		}
	}
	w.early = nil
	return nil
}

// Size estimates the file's size if it were finished now.
func (w *FileWriter) Size() int64 {
	if w.table == nil {
		return int64(w.file.Bytes)
	}
	return int64(w.table.Raw().EstimatedSize())
}

// Finish completes the file, which must hold a pair, and returns its entry. The
// caller stores the bytes under name: see [DataName].
func (w *FileWriter) Finish(name string) (File, error) {
	var err error
	if w.table == nil {
		options := WriterOptions()
		options.Compression = sstable.SnappyCompression
		err = w.begin(options)
	}
	table := w.table
	w.table = nil
	if err := errors.Join(err, table.Close()); err != nil {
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
		return fmt.Errorf("key number %d is not greater than the key before it", f.Keys+1)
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
