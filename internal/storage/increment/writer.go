// Package increment turns a table's live pairs into a backup's data files. Given the table's entries in an
// earlier recovery point, it stores only what differs from them.
//
// It finds changes by comparison, so the result is right whatever those entries are: they may come from another
// cluster or another table. Each entry is handled by itself, at the lowest cost that applies:
//
//  1. If the pairs in its range have its totals and digest, it is kept. Nothing is read from the store.
//  2. Otherwise the pairs are compared with the file's hash list and change lists, and it gains a change list.
//  3. If its lists have grown too large, or cannot be read, the range is written as new files.
//
// A caller that knows which keys have changed stores them as slices, and now and then has those folded: see fold.go.
//
// The package does no I/O of its own.
package increment

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// BundleSize is the size at which a bundle ends, unless two full files are less: those are sized so that a backup
	// has enough objects to upload side by side. A recovery point's files of under bundledFile go into bundles.
	BundleSize  = 4 << 20
	bundledFile = 1 << 20
	// A file of hashedFile or more gets a hash list, if that is at most 1/hashShare of its size.
	// Otherwise the next point reads the file itself.
	hashedFile = 8 << 10
	hashShare  = 3
	// The lists of up to readAhead files are read at once, or of fewer if they would take over readAheadBytes.
	readAhead      = 32
	readAheadBytes = 32 << 20
)

// ErrPair marks a pair that no backup can hold.
var ErrPair = errors.New("cannot be backed up")

// A Source holds the pairs of a table, or of part of one, as of one moment. In a range of keys, start
// is included and end is not, and nil means no bound.
type Source interface {
	// Each calls visit for the pairs in a range, in key order, and returns its first error.
	Each(start, end []byte, visit func(key, value []byte) error) error
	// Files returns, in key order, some data files that lie in a range and hold just the source's pairs within their bounds.
	Files(start, end []byte) []LocalFile
}

// A Writer stores some tables, which share its bundles. It must not be used after an error.
type Writer struct {
	// ID goes into the objects' names: see [backup.DataName].
	ID string
	// FileSize is the size at which a data file ends.
	FileSize int64
	// Point allows bundles and lists, which only a recovery point may have.
	Point bool
	// Reader reads what the earlier point's entries name.
	Reader backup.DataReader
	// Pace is told of bytes as they are made, and at least once for each file. It may block.
	Pace func(n int) error
	// Kept, if set, is told the size of each earlier file that it expects to use again.
	Kept func(n int64)
	// Store takes a finished object, and may keep or change data. Its SHA-256 is nil if it is not known.
	Store func(name string, data, sha256 []byte) error

	// Names, if set, numbers the objects. Writers with one ID share it.
	Names *Names

	// Change lists are soon merged or dropped, and slices sooner, so they do not share a bundle with files.
	files, changes, segment bundle
	// These describe the file that is being stored.
	hashes   backup.List
	unlisted bool // it is known to get no hash list, so hashes is incomplete
	pairs    backup.Digester
	hash     func(key, value []byte) uint64 // for new hash lists
}

// Names lists the objects that some writers have begun. Read it once they have returned.
type Names struct {
	mu    sync.Mutex
	Begun []string
}

// A Table is the work on one table, or on part of one.
type Table struct {
	Source Source
	// Earlier holds entries of an earlier point, in key order, that lie within the source's part of the table.
	Earlier []backup.File
	// With Fold, Changes has in key order all that the source differs in from Earlier. They are folded into the entries.
	Fold    bool
	Changes []backup.Change

	// [Writer.Write] sets the table's entries, and the totals of its pairs as they left the source, or as Changes make them.
	Files  []backup.File
	Totals backup.Totals
}

// Write stores tables. It first finds the files that have changed, so that it can read ahead what it needs of them.
func (w *Writer) Write(ctx context.Context, tables []Table) error {
	w.hash = backup.SaltedHash(backup.BundleName(w.ID, 0))
	var steps []step
	for i := range tables {
		more, err := (&table{Writer: w, Table: &tables[i]}).plan()
		if steps = append(steps, more...); err != nil {
			return err
		}
	}
	window := int64(readAhead)
	for _, s := range steps {
		window = min(window, readAheadBytes/(s.readBytes()+1))
	}
	err := parallel.Ordered(ctx, len(steps), int(max(window, 1)),
		func(ctx context.Context, i int) (*earlier, error) { return steps[i].readEarlier(ctx) },
		func(i int, e *earlier) error { return steps[i].take(ctx, e) })
	if err != nil {
		return err
	}
	return errors.Join(w.flush(&w.files), w.flush(&w.changes))
}

type bundle struct {
	name string
	data []byte
}

func (w *Writer) nextName(name func(id string, n int64) string) string {
	if w.Names == nil {
		w.Names = new(Names)
	}
	w.Names.mu.Lock()
	defer w.Names.mu.Unlock()
	next := name(w.ID, int64(len(w.Names.Begun)))
	w.Names.Begun = append(w.Names.Begun, next)
	return next
}

// add puts data in a bundle.
func (w *Writer) add(b *bundle, data []byte, digest [32]byte) (backup.Extent, error) {
	if len(b.data) == 0 {
		b.name = w.nextName(backup.BundleName)
	}
	e := backup.Extent{Name: b.name, Offset: int64(len(b.data)), Size: int64(len(data)), SHA256: digest}
	full := int(min(BundleSize, 2*w.FileSize))
	if size := len(b.data) + len(data); size > cap(b.data) && size > full/16 { // it will probably fill, and growing in steps would copy it five times
		b.data = append(newBuffer(max(size, full+min(full, bundledFile)))[:0], b.data...)
	}
	if b.data = append(b.data, data...); len(b.data) < full {
		return e, nil
	}
	return e, w.flush(b)
}

func (w *Writer) addList(b *bundle, stored []byte) (backup.Extent, error) {
	if err := w.Pace(len(stored)); err != nil {
		return backup.Extent{}, err
	}
	return w.add(b, stored, sha256.Sum256(stored))
}

func (w *Writer) flush(b *bundle) error {
	data := b.data
	if b.data = nil; len(data) == 0 {
		return nil
	}
	return w.Store(b.name, data, nil)
}

// table is a Table with the file that is being made of it.
type table struct {
	*Writer
	*Table

	file   *backup.FileWriter // nil between files
	buffer []byte             // filled by a goroutine of the file's, until that is finished
}

// write stores the pairs in a range as new files.
func (t *table) write(ctx context.Context, start, end []byte, fileSize int64) error {
	defer t.abort()
	for _, local := range t.Source.Files(start, end) {
		if err := t.writePairs(start, local.FirstKey, fileSize); err != nil {
			return err
		}
		start = local.FirstKey
		if copied, err := t.copyFile(ctx, local); err != nil {
			return err
		} else if copied {
			start = after(local.LastKey)
		}
	}
	return t.writePairs(start, end, fileSize)
}

// mayListHashes reports whether a file could get a hash list, in which each pair takes over eight bytes.
func (w *Writer) mayListHashes(pairs uint64, size int64) bool {
	return w.Point && size >= hashedFile && 8*int64(pairs) <= min(size/hashShare, backup.MaxListBytes)
}

func (t *table) noteHash(key, value []byte) {
	if t.Point && !t.unlisted && t.hashes.Size() <= backup.MaxListBytes {
		t.hashes.PutHash(key, t.hash(key, value))
	}
	if t.Point {
		t.pairs.Add(key, value)
	}
}

func (t *table) forgetHashes() {
	t.hashes.Reset()
	t.pairs, t.unlisted = backup.Digester{}, false
}

func (t *table) writePairs(start, end []byte, fileSize int64) error {
	var aligner keys.FileAligner
	var size int64 // of the file being made
	err := t.Source.Each(start, end, func(key, value []byte) error {
		if err := checkPair(key, value); err != nil {
			return err
		}
		if aligner.EndsBefore(key, size, fileSize) {
			if err := t.endFile(); err != nil {
				return err
			}
		}
		t.Totals.AddPair(key, value)
		if t.noteHash(key, value); t.file == nil {
			t.file = backup.NewFileWriter(t)
		}
		if err := t.file.Add(key, value); err != nil {
			return err
		}
		if size = max(t.file.Size(), 1); size < fileSize {
			return nil
		}
		size = 0
		return t.endFile()
	})
	if err != nil || t.file == nil {
		return err
	}
	return t.endFile()
}

func checkPair(key, value []byte) error {
	if err := backup.CheckPair(key, value); err != nil { // an earlier release restored it
		return fmt.Errorf("a pair %w, which `longshore export` will show: %w", ErrPair, err) // without its key, since monitors see a job's reason
	}
	return nil
}

// Write takes the next block of the file being made. Pacing here, and not in the upload, paces the disk and the CPU too.
func (t *table) Write(block []byte) (int, error) {
	if full := int(t.FileSize); len(t.buffer)+len(block) > cap(t.buffer) && len(t.buffer) > full/16 {
		// The file will probably be a full one, and growing to that in steps would copy it five times.
		t.buffer = slices.Grow(t.buffer, max(full+full/16-len(t.buffer), 0))
	}
	t.buffer = append(t.buffer, block...)
	return len(block), t.Pace(len(block))
}

func (t *table) endFile() error {
	f, err := t.file.Finish("a data file")
	data := t.buffer
	if t.file, t.buffer = nil, nil; err != nil {
		return err
	}
	return t.storeFile(f, data)
}

// storeFile names and stores a data file, and the hashes that were noted for it.
func (t *table) storeFile(f backup.File, data []byte) (err error) {
	if t.Point && f.Size < bundledFile {
		var e backup.Extent
		e, err = t.add(&t.files, data, f.SHA256)
		f.Name, f.Offset = e.Name, e.Offset
		Recycle(data)
	} else {
		f.Name = t.nextName(backup.DataName)
		err = t.Store(f.Name, data, slices.Clone(f.SHA256[:]))
	}
	if err == nil && !t.unlisted && t.mayListHashes(f.Keys, f.Size) && t.hashes.Size() <= backup.MaxListBytes {
		if stored := t.hashes.Encode(); int64(len(stored)) <= f.Size/hashShare {
			f.Hashes = new(backup.Extent)
			*f.Hashes, err = t.addList(&t.files, stored)
		}
	}
	f.PairsSHA256 = t.pairs.Sum()
	t.Files = append(t.Files, f)
	t.forgetHashes()
	return err
}

func (t *table) abort() {
	if t.file != nil {
		t.file.Abort()
	}
}

// after returns the smallest key that is greater than key.
func after(key []byte) []byte { return append(slices.Clip(key), 0) }
