package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// ErrExists means that a backup is already stored at the destination. It
// matches fs.ErrExist.
var ErrExists = fmt.Errorf("%s: %w: a backup is never overwritten, so choose another URL", RootName, fs.ErrExist)

// NewID returns a random name for one attempt at writing a backup. Everything
// but the root is stored under it, so writers that race for one URL never touch
// each other's objects, and the first root to land decides between them.
func NewID() string {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	return hex.EncodeToString(id[:])
}

// dataFolders spreads files that are written at the same time, because a file
// system locks a folder for each new name in it.
const dataFolders = 100

// DataName names the nth data file of attempt id.
// Writers on several machines each take an id of their own, or their own numbers.
func DataName(id string, n int64) string {
	return fmt.Sprintf("data/%s/%02d/%07d.sst", id, n%dataFolders, n)
}

// ParseDataName undoes [DataName] and [BundleName]. It reports false for any other name.
func ParseDataName(name string) (id string, n int64, ok bool) {
	id = strings.TrimPrefix(path.Dir(path.Dir(name)), "data/")
	n, err := strconv.ParseInt(strings.TrimSuffix(path.Base(name), path.Ext(name)), 10, 32)
	return id, n, err == nil && n >= 0 && (DataName(id, n) == name || BundleName(id, n) == name)
}

// CheckAbsent returns nil if src has no root, and [ErrExists] if it holds a backup.
// Anything else under the root's name, which may be a gateway's page, is another error.
func CheckAbsent(ctx context.Context, src Source) error {
	data, err := readObject(ctx, src, RootName, 0, MaxRootSize)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("look for an existing backup: %w", err)
	case !bytes.Contains(data, []byte(formatName)): // of any version, and even if it is damaged
		return fmt.Errorf("the store answers for %s with something that is no backup's root; check the URL, and any gateway on the way", RootName)
	}
	return ErrExists
}

// CheckConditional makes sure that sink can create a root without replacing another, by writing
// a small object twice under a name that is free. The caller deletes the object.
// A store that lets nothing be replaced may deny the second write, with an error that matches
// fs.ErrPermission. That passes if sink is also a [Source], and still has the first write's bytes.
func CheckConditional(ctx context.Context, sink Sink, name string) error {
	const needs = "a backup needs conditional writes, or in a directory hard links"
	const probe = "probe"
	switch err := sink.PutNew(ctx, name, strings.NewReader(probe)); {
	case errors.Is(err, fs.ErrNotExist): // a missing bucket says nothing of what the store supports
		return err
	case err != nil:
		return fmt.Errorf("%w (%s)", err, needs)
	}
	switch err := sink.PutNew(ctx, name, strings.NewReader("again")); {
	case err == nil:
		return fmt.Errorf("%w: the store ignores If-None-Match, so one backup could replace another (%s)", fs.ErrInvalid, needs)
	case errors.Is(err, fs.ErrPermission) && stillHolds(ctx, sink, name, probe):
	case !errors.Is(err, fs.ErrExist):
		return err
	}
	return nil
}

// stillHolds reports whether an object can be read back, and is text.
func stillHolds(ctx context.Context, sink Sink, name, text string) bool {
	src, ok := sink.(Source)
	if !ok {
		return false
	}
	data, err := readObject(ctx, src, name, 0, MaxRootSize)
	return err == nil && string(data) == text
}

// A Writer writes a backup's manifest, in constant memory per page. Give it
// tables in bytewise order of name and each table's files in key order, every
// file under a name of its own. The data files must be stored before
// [Writer.Commit]. After an error, every later call fails. It is not safe for
// concurrent use.
type Writer struct {
	store   Store
	key     *Key
	folder  string // of the data that is stored for this backup
	uploads *pageUploads
	tables  pageWriter
	files   pageWriter
	root    root
	sum     tally
	run     fileRun   // the files of the table that has not ended yet
	span    tablePage // the range of the table page being filled
	last    string    // the last table's name
	added   int64     // bytes in folder
	err     error
}

// Create starts a manifest for attempt id: see [NewID]. It returns [ErrExists]
// if the store holds a backup. ctx governs the Writer until it is committed or
// aborted.
func Create(ctx context.Context, store Store, id string) (*Writer, error) {
	return CreateWith(ctx, store, id, Options{})
}

// Options choose the kind of backup to write.
type Options struct {
	// Key encrypts the manifest. The caller encrypts the data with its [Key.ObjectKey].
	Key *Key
	// Point makes the backup a recovery point. Data counts as added by it if its id and the manifest's agree up to the first slash.
	Point *Point
	// Parent is a point of the same repository. Its pages are used wherever they are the same.
	Parent *Backup
}

// CreateWith is [Create] with options.
func CreateWith(ctx context.Context, store Store, id string, o Options) (*Writer, error) {
	if err := checkObjectName(id); err != nil {
		return nil, err
	}
	if err := CheckAbsent(ctx, store); err != nil {
		return nil, err
	}
	uploads := newPageUploads(ctx, store, o)
	r := root{Format: formatName, Version: 1}
	if o != (Options{}) {
		r.Version = Version
	}
	if o.Point != nil {
		r.Point = new(*o.Point)
		r.Point.Origin = o.Parent.Origin()
	}
	folder, _, _ := strings.Cut(id, "/")
	return &Writer{
		store:   store,
		uploads: uploads,
		tables:  pageWriter{prefix: "pages/" + id + "/tables", shared: o.Point != nil},
		files:   pageWriter{prefix: "pages/" + id + "/files", shared: o.Point != nil},
		root:    r,
		key:     o.Key,
		folder:  "data/" + folder + "/",
	}, nil
}

// SetMissing marks the backup as partial, unless m is zero.
func (w *Writer) SetMissing(m Missing) { w.root.Missing = m }

// SetRevoked records the size of the list of revocations.
func (w *Writer) SetRevoked(r Revoked) { w.root.Revoked = r }

// AddTable adds a table and all its files.
func (w *Writer) AddTable(name string, totals Totals, files []File) error {
	for _, f := range files {
		if err := w.AddFile(f); err != nil {
			return err
		}
	}
	return w.EndTable(name, totals)
}

// AddFile adds the next file of the table that the next [Writer.EndTable] names.
func (w *Writer) AddFile(f File) error {
	if w.err == nil {
		w.err = w.addFile(&f)
	}
	return w.err
}

func (w *Writer) addFile(f *File) error {
	if err := f.check(); err != nil {
		return err
	}
	if err := w.run.add(f); err != nil {
		return err
	}
	if w.root.Point == nil && f.needsPoint() {
		return fmt.Errorf("file %s: %w", f.Name, errOnlyInPoints)
	}
	for _, e := range f.Extents() {
		if strings.HasPrefix(e.Name, w.folder) {
			w.added += e.Size
		}
	}
	if err := w.files.add(f.line()); err != nil || !w.files.full(f.SHA256[:]) {
		return err
	}
	return w.files.flush(w.uploads)
}

// EndTable adds a table made of the files added since the last one. Count totals
// from the table's source, not from those entries: they must agree, which
// catches a lost file.
func (w *Writer) EndTable(name string, totals Totals) error { return w.EndTableFrom(0, name, totals) }

// EndTableFrom is [Writer.EndTable] for a cluster's table. A recovery point records its id there.
func (w *Writer) EndTableFrom(sourceID uint64, name string, totals Totals) error {
	if w.root.Point == nil {
		sourceID = 0
	}
	if w.err == nil {
		w.err = w.endTable(&Table{Name: name, SourceID: sourceID, Totals: totals, StoredBytes: w.run.storedBytes, Files: w.run.files})
	}
	return w.err
}

func (w *Writer) endTable(t *Table) error {
	if err := errors.Join(t.check(), w.run.end(t), w.sum.add(t.Totals, t.StoredBytes)); err != nil {
		return err
	}
	if err := checkTableOrder(w.last, t.Name); err != nil {
		return err
	}
	w.last = t.Name
	w.root.Tables++
	w.root.Files += t.Files
	if w.span.FirstTable == "" {
		w.span.FirstTable = t.Name
	}
	w.span.LastTable = t.Name
	w.span.Files += t.Files
	if err := w.tables.add(t.line()); err != nil || !w.tables.full([]byte(t.Name)) {
		return err
	}
	return w.flushTables()
}

func (w *Writer) flushTables() error {
	if w.span.FirstTable != "" {
		w.root.TablePages = append(w.root.TablePages, w.span)
		w.span = tablePage{}
	}
	return w.tables.flush(w.uploads)
}

// Commit stores the remaining pages and then the root, which makes the backup
// whole, and returns it opened. If another writer's root got there first it
// returns [ErrExists], and this attempt's objects can be deleted.
func (w *Writer) Commit(ctx context.Context) (*Backup, error) {
	defer w.Abort()
	if w.err != nil {
		return nil, w.err
	}
	data, err := w.finishRoot()
	if err != nil {
		return nil, err
	}
	err = w.store.PutNew(ctx, RootName, bytes.NewReader(data))
	if errors.Is(err, fs.ErrExist) {
		// A retried request may have met its own first try. ErrExists lets the
		// caller delete its files, so it takes proof that the root is another's.
		stored, err := OpenWithKey(ctx, w.store, w.key)
		if err != nil {
			return nil, fmt.Errorf("read the %s that is already stored: %w", RootName, err)
		}
		if stored.Digest != sha256.Sum256(data) {
			return nil, ErrExists
		}
	} else if err != nil {
		return nil, fmt.Errorf("write %s: %w", RootName, err)
	}
	return w.root.opened(w.store, data, w.key), nil
}

// finishRoot waits until every page is stored, and encodes the root.
func (w *Writer) finishRoot() ([]byte, error) {
	if w.run.files > 0 {
		return nil, fmt.Errorf("file %s belongs to no table", w.run.lastName)
	}
	if err := w.flushTables(); err != nil {
		return nil, err
	}
	if err := w.files.flush(w.uploads); err != nil {
		return nil, err
	}
	if err := w.uploads.wait(); err != nil {
		return nil, err
	}
	r := &w.root
	r.StoredBytes, r.Keys, r.Bytes, r.Checksum = w.sum.storedBytes, w.sum.Keys, w.sum.Bytes, hexChecksum(w.sum.Checksum)
	for i, p := range w.tables.pages {
		r.TablePages[i].page = *p
	}
	for _, p := range w.files.pages {
		r.FilePages = append(r.FilePages, *p)
	}
	if r.Point != nil {
		r.Point.AddedBytes = w.added
		for _, p := range slices.Concat(w.tables.pages, w.files.pages) {
			if w.uploads.parent[p.SHA256] == "" {
				r.Point.AddedBytes += p.Size
			}
		}
	}
	return r.encode(w.key)
}

// Abort stops the Writer's uploads and waits for them. It leaves no backup, and
// does nothing after [Writer.Commit].
func (w *Writer) Abort() {
	w.uploads.stop()
	if w.err == nil {
		w.err = errors.New("the manifest writer is closed")
	}
}
