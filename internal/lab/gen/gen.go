// Package gen makes synthetic backups.
//
// A [Dataset] is a pure function of its [Config]. Any pair, and any data file
// byte for byte, can be made again from the same Config, so a checker needs no
// copy of the backup, and several machines can each make the same one.
package gen

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"sort"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/thin"
)

// Config describes a synthetic backup.
type Config struct {
	Tables int
	// Files is exact. With fewer files than tables, the smallest tables are empty.
	Files int64
	// Bytes is the stored size of all the files, met within a few percent unless
	// it is below [Dataset.MinBytes].
	Bytes int64
	Seed  uint64
	// UniformTables gives every table an equal share of the bytes and files. By
	// default the largest 1% of tables (at least four) hold 90% of the bytes, and
	// the largest one 25%.
	UniformTables bool
	// UniformFiles gives all files one size. By default a table's files vary tenfold.
	UniformFiles bool
	// Distinct, if not zero, makes the tables share their data: the nth file of every table has the
	// same bytes, under a name of its own. No table is then much larger than Distinct, so a store
	// holds only that much, however large the backup. Data in the wrong table may pass for right.
	Distinct int64
	// TenantTables, if not zero, gives so many tables in a row to each tenant, with names such as
	// table-07/2. The tenants' sizes follow Zipf's law, and each of a tenant's tables is a third of the one before.
	TenantTables int
	// Thin gives values of 1 kB that take almost no room on a thin disk. The backup then has no
	// stored data files: [Serving] makes each when it is asked for.
	Thin bool
}

// TinyTables describes tables of one file of about 2 kB each.
func TinyTables(tables int, seed uint64) Config {
	return Config{Tables: tables, Files: int64(tables), Bytes: int64(tables) * 2000, Seed: seed, UniformTables: true}
}

// FixedFiles describes about bytes of files that all have fileSize, in at most
// the given number of tables.
func FixedFiles(tables int, bytes, fileSize int64, seed uint64) Config {
	files := max(1, (bytes+fileSize/2)/fileSize)
	return Config{Tables: int(min(int64(tables), files)), Files: files, Bytes: files * fileSize, Seed: seed, UniformTables: true, UniformFiles: true}
}

// Limits keep a dataset's layout in memory and its keys at a fixed width.
const (
	maxTables = 20_000_000
	maxFiles  = 200_000_000
	maxBytes  = 1 << 51

	maxTenantTables = 10 // so that one digit numbers them
)

func (c Config) check() error {
	switch {
	case c.Tables < 1 || c.Tables > maxTables:
		return fmt.Errorf("the number of tables must be from 1 to %d", maxTables)
	case c.Files < 0 || c.Files > maxFiles:
		return fmt.Errorf("the number of files must be from 0 to %d", maxFiles)
	case c.Bytes < 0 || c.Bytes > maxBytes:
		return errors.New("the size must be from 0 to 2 PiB")
	case c.TenantTables < 0 || c.TenantTables > maxTenantTables:
		return fmt.Errorf("a tenant has up to %d tables", maxTenantTables)
	case c.TenantTables > 0 && (c.UniformTables || c.Distinct > 0 || c.Files < int64(c.Tables)):
		return errors.New("tenants' tables are not uniform, share no data, and need a file each")
	case c.Thin && (c.Distinct != 0 || c.Tables > thin.PadSize):
		return fmt.Errorf("thin tables share no data, and there are at most %d", thin.PadSize)
	case c.Distinct < 0 || c.Distinct > 0 && c.Distinct < c.Bytes/int64(c.Tables):
		return errors.New("the distinct data must be at least as large as the mean table")
	}
	return nil
}

// A Dataset is the layout of a synthetic backup, at 8 bytes per table and per
// file. Tables are numbered in name order and files in manifest order. It is
// safe for concurrent use.
type Dataset struct {
	Config

	id        string
	kind      dataKind
	sizes     sizeModel
	firstFile []int64 // table t owns files firstFile[t] to firstFile[t+1]-1
	firstPair []int64 // file n holds the dataset's pairs firstPair[n] to firstPair[n+1]-1
}

// New lays out a dataset. It makes no data.
func New(c Config) (*Dataset, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	kind := recordData
	if c.Thin {
		kind = thinData
	}
	sizes, err := kind.sizes()
	if err != nil {
		return nil, err
	}
	// Only writers of the very same bytes share an id, so they cannot harm each other.
	id := sha256.Sum256(fmt.Appendf(nil, "%+v %x", c, sizes.digest))
	d := &Dataset{Config: c, id: fmt.Sprintf("%x", id[:8]), kind: kind, sizes: sizes}
	d.layOut()
	return d, nil
}

// MinBytes is the stored size of the dataset's files at one pair each.
func (d *Dataset) MinBytes() int64 { return int64(d.sizes.smallest()) * d.Files }

// TableName returns the name of table t.
func (d *Dataset) TableName(t int) string {
	if n := d.TenantTables; n > 0 {
		return fmt.Sprintf("table-%0*d%s%d", len(strconv.Itoa((d.Tables-1)/n)), t/n, TenantSeparator, t%n)
	}
	return fmt.Sprintf("table-%0*d", len(strconv.Itoa(d.Tables-1)), t)
}

// TableIndex returns the number of the table with that name.
func (d *Dataset) TableIndex(name string) (t int, ok bool) {
	number, part, ofTenant := strings.Cut(strings.TrimPrefix(name, "table-"), TenantSeparator)
	t, err := strconv.Atoi(number)
	if ofTenant && part != "" {
		t = t*d.TenantTables + int(part[0]-'0')
	}
	return t, err == nil && t >= 0 && t < d.Tables && d.TableName(t) == name
}

// Keys returns the number of pairs in table t.
func (d *Dataset) Keys(t int) int64 {
	return d.firstPair[d.firstFile[t+1]] - d.firstPair[d.firstFile[t]]
}

// Pair returns the ith pair of table t, in key order, for i below Keys(t).
func (d *Dataset) Pair(t int, i int64) (key, value []byte) {
	for k, v := range d.PairRange(t, i, i+1) {
		key, value = k, bytes.Clone(v)
	}
	return key, value
}

// Pairs yields the pairs of table t in key order. It reuses the slices.
func (d *Dataset) Pairs(t int) iter.Seq2[[]byte, []byte] { return d.PairRange(t, 0, d.Keys(t)) }

// PairRange is like [Dataset.Pairs], for the pairs numbered from start to end-1.
func (d *Dataset) PairRange(t int, start, end int64) iter.Seq2[[]byte, []byte] {
	return d.kind.pairs(d.tableSeed(t), start, end)
}

// FileName returns the object name of file n.
func (d *Dataset) FileName(n int64) string { return backup.DataName(d.id, n) }

// WriteFile writes the bytes of file n, the same every time, and returns its entry.
func (d *Dataset) WriteFile(w io.Writer, n int64) (backup.File, error) {
	t, start, end := d.locate(n)
	return d.kind.writeFile(w, d.FileName(n), d.PairRange(t, start, end))
}

// locate returns the table of file n, and the range of its pairs that the file holds.
func (d *Dataset) locate(n int64) (t int, start, end int64) {
	t = sort.Search(d.Tables, func(t int) bool { return d.firstFile[t+1] > n })
	base := d.firstPair[d.firstFile[t]]
	return t, d.firstPair[n] - base, d.firstPair[n+1] - base
}

func (d *Dataset) tableSeed(t int) uint64 {
	if d.Thin {
		return mix(d.Seed)%thin.PadSize + uint64(t)*tableStride
	}
	if d.Distinct > 0 {
		t = 0
	}
	return mix(mix(d.Seed) + uint64(t))
}

// A dataKind says what the pairs and files of a dataset are like.
type dataKind struct {
	pairs     func(tableSeed uint64, start, end int64) iter.Seq2[[]byte, []byte]
	options   func() sstable.WriterOptions
	pairBytes int // the mean
	sizes     func() (sizeModel, error)
}

var (
	recordData = dataKind{pairs: pairRange, options: fileOptions, pairBytes: meanPairBytes}.withSizes()
	thinData   = dataKind{pairs: thinPairs, options: thinFileOptions, pairBytes: keySize + thinValueSize}.withSizes()
)

func (k dataKind) withSizes() dataKind {
	k.sizes = sync.OnceValues(k.measureSizes)
	return k
}

// fileOptions returns the settings with which the first release wrote its files. Keeping them keeps
// every synthetic benchmark's bytes the same, and such files in use. The benchmarks on real data
// cover what import and backup write now.
func fileOptions() sstable.WriterOptions {
	options := backup.WriterOptions()
	options.Compression, options.FilterPolicy = sstable.SnappyCompression, bloom.FilterPolicy(10)
	options.BlockSize, options.IndexBlockSize = 16<<10, 256<<10
	return options
}

func (k dataKind) writeFile(out io.Writer, name string, pairs iter.Seq2[[]byte, []byte]) (backup.File, error) {
	w := backup.NewFileWriterWith(out, k.options())
	defer w.Abort()
	for key, value := range pairs {
		if err := w.Add(key, value); err != nil {
			return backup.File{}, err
		}
	}
	return w.Finish(name)
}
