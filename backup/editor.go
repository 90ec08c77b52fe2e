package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Each point has its caller find 1/auditShare of the earlier files in the store, and at least auditFiles.
const (
	auditShare = 1440
	auditFiles = 64
)

// An Editor writes one recovery point after another, each as changes to the last. Its work follows the entries that
// change: a point names the last one's pages, and stores edits to them. It keeps the entries in a spool, and
// 32 bytes for each in memory, beside its [Slices]. It must not be used after an error, nor concurrently.
type Editor struct {
	// Revoked is recorded in the next root.
	Revoked Revoked
	// Listed has points list their changes, which allows slices and takes version 4. Set it ahead of a point's edits.
	Listed bool
	// Folder, if set, is another writer's, whose objects count as new in the next point.
	Folder string

	last          *Backup
	addedTable    bool // since last; it may begin with another point's files, so the point is not [Point.Plain]
	imported      bool // since last: see [Point.Borrows]
	key           *Key
	spool         lineSpool
	loaded        int64 // the spool's size at first
	tables, files editList
	sum           Summary
	slices        editedSlices
	audited       struct{ leaf, index int }

	// Since the last point, these tables have had another entry, other pairs, and unlisted changes to all their keys.
	touched, changed, unlisted map[*Table]bool
	// replaced has the ranges that have been replaced since, and reached those that have lost files or slices thereby.
	replaced, reached map[*Table][]keyRange
	added             []Extent // of the entries and slices added since
}

// Edit reads all of a recovery point's manifest into an empty spool. key is the point's.
func Edit(ctx context.Context, b *Backup, key *Key, spool Spool) (*Editor, error) {
	e := &Editor{last: b, key: key, spool: lineSpool{file: spool}, sum: b.Summary, Listed: b.root.Version >= slicesVersion}
	e.beginPoint()
	tables, err := b.Tables(ctx, Selection{})
	if err != nil {
		return nil, err
	}
	addTable, addFile := e.tables.load(b.root.tablePages()), e.files.load(pointers(b.root.FilePages))
	for i := range tables {
		l, err := e.spool.add(&tables[i], textOf(tables[i].line()), []byte(tables[i].Name))
		if err != nil {
			return nil, err
		}
		addTable(l)
	}
	for _, p := range b.root.SlicePages {
		e.slices.pages = append(e.slices.pages, keptPage{slicePage: p})
	}
	reading, ctx := parallel.WithContext(ctx)
	reading.Go(func() (err error) {
		e.slices.Slices, err = b.readSlices(ctx, tables, func(page, line int, r *sliceRange) {
			p := &e.slices.pages[page]
			if p.ranges == nil {
				p.ranges = make([]*sliceRange, p.Entries)
			}
			p.ranges[line] = r
			e.slices.loaded(r)
		})
		return err
	})
	reading.Go(func() error {
		return b.walkFiles(ctx, tables, parseForEditing, func(table int, f File) error {
			l, err := e.spool.add(&tables[table], f.text, f.SHA256[:])
			addFile(l)
			return err
		})
	})
	err = reading.Wait()
	e.loaded = e.spool.written
	return e, err
}

// parseForEditing also encodes the entry as an Editor would, since pages are parsed side by side.
func parseForEditing(line []byte, f *File) error {
	err := parseFile(line, f)
	if err == nil {
		f.text = textOf(f.line())
	}
	return err
}

func (e *Editor) beginPoint() {
	e.touched, e.changed, e.unlisted = map[*Table]bool{}, map[*Table]bool{}, map[*Table]bool{}
	e.replaced, e.reached, e.added = map[*Table][]keyRange{}, map[*Table][]keyRange{}, nil
	e.addedTable, e.imported = false, false
}

// Last returns the point that the Editor has read, or written last.
func (e *Editor) Last() *Backup { return e.last }

// Bloated reports whether the spool has grown so much that a new Editor is worth its cost.
func (e *Editor) Bloated() bool { return e.spool.written > 4*e.loaded+256<<20 }

// Tables returns the present tables, by name. Their FirstFile means nothing.
func (e *Editor) Tables() (tables []Table) {
	for _, f := range e.tables.leaves {
		for _, l := range f.lines {
			tables = append(tables, *l.table)
		}
	}
	return tables
}

// table returns a table, or nil, and its place in the list.
func (e *Editor) table(name string) (*Table, *cursor) {
	c := e.tables.seek(func(l line) bool { return l.table.Name >= name })
	if l := c.line(); l != nil && l.table.Name == name {
		return l.table, c
	}
	return nil, c
}

func (e *Editor) tableFrom(name string, sourceID uint64) (*Table, error) {
	t, _ := e.table(name)
	if t == nil || t.SourceID != sourceID {
		return nil, fmt.Errorf("the point has no table %q with the id %d", name, sourceID)
	}
	return t, nil
}

func (e *Editor) file(l line) (f File, err error) {
	text, err := e.spool.text(l)
	if err == nil {
		err = parseFile(text, &f)
	}
	return f, err
}

// lastKey returns a file's last key, far sooner than parsing its entry would. The Editor has encoded that itself.
func (e *Editor) lastKey(l line) ([]byte, error) {
	text, err := e.spool.text(l)
	if err != nil {
		return nil, err
	}
	_, text, _ = bytes.Cut(text, []byte(`"last_key_base64":"`))
	text, _, _ = bytes.Cut(text, []byte(`"`))
	return base64.StdEncoding.AppendDecode(nil, text)
}

// seekFile returns the place of a table's first file that ends at or after start.
func (e *Editor) seekFile(table string, start []byte) (_ *cursor, err error) {
	c := e.files.seek(func(l line) bool {
		if l.table.Name != table || len(start) == 0 || err != nil {
			return l.table.Name >= table
		}
		var last []byte
		last, err = e.lastKey(l)
		return bytes.Compare(last, start) >= 0
	})
	return c, err
}

// fileAt returns the file at c, or nil unless it is of the table and begins before end.
func (e *Editor) fileAt(c *cursor, table string, end []byte) (*File, error) {
	l := c.line()
	if l == nil || l.table.Name != table {
		return nil, nil
	}
	f, err := e.file(*l)
	if err != nil || len(end) > 0 && bytes.Compare(f.FirstKey, end) >= 0 {
		return nil, err
	}
	return &f, nil
}

// Files returns a table's files that have keys from start up to end. An empty bound is the table's edge.
func (e *Editor) Files(table string, start, end []byte) (files []File, _ error) {
	c, err := e.seekFile(table, start)
	for ; err == nil; c.index++ {
		var f *File
		if f, err = e.fileAt(c, table, end); f == nil {
			break
		}
		files = append(files, *f)
	}
	return files, err
}

// AddTable adds an empty table, whose id in its cluster is sourceID.
func (e *Editor) AddTable(name string, sourceID uint64) error {
	old, c := e.table(name)
	if old != nil {
		return fmt.Errorf("table %q is listed twice", name)
	}
	t := &Table{Name: name, SourceID: sourceID}
	c.insert(line{table: t})
	e.touched[t] = true
	e.noteUnlisted(t, keyRange{})
	e.sum.Tables++
	e.addedTable = true
	return nil
}

// DropTable removes a table, its files and its slices.
func (e *Editor) DropTable(name string) error {
	t, c := e.table(name)
	if t == nil {
		return fmt.Errorf("the point has no table %q", name)
	}
	e.dropSlices(t, keyRange{})
	_, _, err := e.replaceFiles(t, keyRange{}, nil)
	c.remove()
	c.close()
	delete(e.touched, t)
	e.sum.Tables--
	return err
}

// Replace puts files in the place of a range's files and slices. They must lie within the range, and add up to totals, which
// are counted from their source. If the old ones reach outside it, the same point must replace those other keys as well.
func (e *Editor) Replace(r Range, files []File, totals Totals) error {
	t, reach, edited, _, err := e.replace(r, files, totals)
	if err == nil && edited {
		e.noteUnlisted(t, reach)
	}
	return err
}

// Fold is [Editor.Replace] with files that ought to have just the pairs that the range has now. It reports whether
// their totals show otherwise.
func (e *Editor) Fold(r Range, files []File, totals Totals) (differs bool, _ error) {
	t, reach, _, differs, err := e.replace(r, files, totals)
	if err == nil && !reach.equal(keyRange{r.Start, r.End}) {
		err = fmt.Errorf("a file or slice of table %q reaches outside a range that is folded", r.Table)
	} else if err == nil && differs {
		e.noteUnlisted(t, reach)
	}
	return differs, err
}

// replace returns the keys that it has affected, whether it has changed any entry or slice, and whether it has changed the table's totals.
func (e *Editor) replace(r Range, files []File, totals Totals) (t *Table, reach keyRange, edited, differs bool, err error) {
	if t, err = e.tableFrom(r.Table, r.SourceID); err != nil {
		return nil, reach, false, false, err
	}
	if err := checkRange(files, r.Start, r.End, totals); err != nil {
		return nil, reach, false, false, fmt.Errorf("table %q: %w", r.Table, err)
	}
	keys, before := keyRange{r.Start, r.End}, t.Totals
	sliced, dropped := e.dropSlices(t, keys)
	reach, edited, err = e.replaceFiles(t, keys, files)
	if reach = reach.join(sliced); !reach.equal(keys) {
		e.reached[t] = append(e.reached[t], reach)
	}
	e.replaced[t] = append(e.replaced[t], keys)
	return t, reach, edited || dropped, t.Totals != before, err
}

// replaceFiles returns the least range that has the keys and the files that were there, and whether those were any others.
func (e *Editor) replaceFiles(t *Table, keys keyRange, files []File) (reach keyRange, edited bool, _ error) {
	c, err := e.seekFile(t.Name, keys.start)
	if err != nil {
		return reach, false, err
	}
	defer c.close()
	for reach = keys; ; {
		old, err := e.fileAt(c, t.Name, keys.end)
		if err != nil || old == nil && len(files) == 0 {
			return reach, edited, err
		}
		if old == nil || len(files) > 0 && bytes.Compare(files[0].FirstKey, old.FirstKey) < 0 {
			if err := e.insertFile(c, t, &files[0]); err != nil {
				return reach, true, err
			}
			files, edited = files[1:], true
			continue
		}
		reach = reach.join(around(old.FirstKey, old.LastKey))
		if len(files) > 0 && old.Totals == files[0].Totals && bytes.Equal(textOf(old.line()), textOf(files[0].line())) {
			c.index, files = c.index+1, files[1:]
		} else {
			c.remove()
			e.countFile(t, old, -1)
			edited = true
		}
	}
}

// checkReplaced fails if a file or slice has been removed, and not all of its keys have been replaced.
func (e *Editor) checkReplaced() error {
	for t, reached := range e.reached {
		var runs []keyRange // that neither overlap nor touch
		for _, r := range slices.SortedFunc(slices.Values(e.replaced[t]), func(a, b keyRange) int { return bytes.Compare(a.start, b.start) }) {
			if last := len(runs) - 1; last >= 0 && (runs[last].reaches(r.start) || bytes.Equal(runs[last].end, r.start)) {
				runs[last] = runs[last].join(r)
			} else {
				runs = append(runs, r)
			}
		}
		for _, r := range reached {
			run := runs[sort.Search(len(runs), func(i int) bool { return runs[i].reaches(r.start) })] // r has a range that was replaced
			if !run.join(r).equal(run) {
				return fmt.Errorf("a file or slice of table %q reaches from a range that was replaced into one that was not", t.Name)
			}
		}
	}
	return nil
}

// checkRange checks files that are to be all of a table's within a range.
func checkRange(files []File, start, end []byte, totals Totals) error {
	var run fileRun
	for i := range files {
		f := &files[i]
		if err := errors.Join(f.check(), run.add(f)); err != nil {
			return err
		}
		if bytes.Compare(f.FirstKey, start) < 0 || len(end) > 0 && bytes.Compare(f.LastKey, end) >= 0 {
			return fmt.Errorf("file %s lies outside its range", f.Name)
		}
	}
	if run.Totals != totals {
		return fmt.Errorf("a range has %s, but its files add up to %s", totals.describe(), run.Totals.describe())
	}
	return nil
}

func (e *Editor) insertFile(c *cursor, t *Table, f *File) error {
	l, err := e.spool.add(t, textOf(f.line()), f.SHA256[:])
	c.insert(l)
	e.countFile(t, f, 1)
	e.added = append(e.added, f.Extents()...)
	return err
}

// countFile adds a file to the sums, or with a sign of -1 takes it out.
func (e *Editor) countFile(t *Table, f *File, sign int64) {
	t.Files, e.sum.Files = t.Files+sign, e.sum.Files+sign
	e.count(t, f.Totals, f.StoredBytes(), sign)
}

func (e *Editor) count(t *Table, totals Totals, stored, sign int64) {
	t.Add(totals.times(sign))
	e.sum.Add(totals.times(sign))
	t.StoredBytes, e.sum.StoredBytes = t.StoredBytes+sign*stored, e.sum.StoredBytes+sign*stored
	e.touched[t] = true
}

// Commit stores the pages of the next point under id, as a [Writer] would, and returns the point without storing its root.
// It also returns what the caller should first find in the store: all that is new, and some of the rest in turn.
func (e *Editor) Commit(ctx context.Context, store Store, id string, point Point, missing Missing) (_ *Backup, find []Extent, _ error) {
	if err := e.checkReplaced(); err != nil {
		return nil, nil, err
	}
	uploads := newPageUploads(ctx, store, Options{Key: e.key, Parent: e.last})
	defer uploads.stop()
	var (
		sliced                parallel.Group // which needs neither the spool nor the tables
		slicePages            func() []slicePage
		tableEdits, fileEdits []*page
	)
	sliced.Go(func() (err error) {
		slicePages, err = e.slices.store(uploads, "pages/"+id+"/slices")
		return err
	})
	err := e.writeTouched(ctx, point.ID)
	if err == nil {
		tableEdits, err = e.tables.store(&e.spool, uploads, "pages/"+id+"/tables")
	}
	if err == nil {
		fileEdits, err = e.files.store(&e.spool, uploads, "pages/"+id+"/files")
	}
	if err = cmp.Or(err, sliced.Wait()); err == nil {
		err = uploads.wait()
	}
	if err != nil {
		return nil, nil, err
	}
	if e.sum.Tables == 0 {
		return nil, nil, errors.New("the point has no table")
	}
	r := e.root(tableEdits, fileEdits)
	if r.Revoked, r.SlicePages = e.Revoked, slicePages(); e.Listed {
		r.Version = slicesVersion
	}
	r.Point, r.Missing, point.Origin, point.AddedBytes = &point, missing, e.last.Origin(), 0
	point.Borrows = e.imported
	point.Plain = point.Previous != "" && !e.addedTable && e.Folder == "" && e.last.Point != nil && e.last.Point.ID == point.Parent
	folder, _, _ := strings.Cut(id, "/")
	for _, p := range r.pages() {
		if uploads.parent[p.SHA256] == "" {
			find = append(find, p.extent())
		}
	}
	find = append(find, slices.DeleteFunc(e.added, func(x Extent) bool {
		return !strings.HasPrefix(x.Name, "data/"+folder+"/") && !strings.HasPrefix(x.Name, "data/"+e.Folder+"/")
	})...)
	for _, x := range find {
		point.AddedBytes += x.Size
	}
	data, err := r.encode(e.key)
	if err != nil {
		return nil, nil, err
	}
	e.last = r.opened(store, data, e.key)
	e.beginPoint()
	old, err := e.audit()
	return e.last, slices.Concat(find, old, e.slices.audit(), []Extent{r.pages()[0].extent()}), err
}

// writeTouched gives new lines to the tables whose totals have changed.
func (e *Editor) writeTouched(ctx context.Context, point string) error {
	const tablesAtOnce, encoders = 1024, 4
	touched := slices.SortedFunc(maps.Keys(e.touched), func(a, b *Table) int { return strings.Compare(a.Name, b.Name) })
	parts := slices.Collect(slices.Chunk(touched, tablesAtOnce))
	return parallel.Ordered(ctx, len(parts), encoders, func(_ context.Context, i int) (texts [][]byte, err error) {
		for _, t := range parts[i] {
			if e.changed[t] {
				t.ChangedIn = point
			}
			texts, err = append(texts, textOf(t.line())), cmp.Or(err, t.check())
		}
		return texts, err
	}, func(i int, texts [][]byte) error {
		for n, t := range parts[i] {
			l, err := e.spool.add(t, texts[n], []byte(t.Name))
			if err != nil {
				return err
			}
			_, c := e.table(t.Name)
			*c.line(), c.leaves[c.leaf].edited = l, true
		}
		return nil
	})
}

func (e *Editor) root(tableEdits, fileEdits []*page) *root {
	r := &root{
		Format: formatName, Version: Version, Tables: e.sum.Tables, Files: e.sum.Files, StoredBytes: e.sum.StoredBytes,
		Keys: e.sum.Keys, Bytes: e.sum.Bytes, Checksum: hexChecksum(e.sum.Checksum),
	}
	for _, f := range e.tables.leaves {
		r.TablePages = append(r.TablePages, tablePage{f.reference(), f.lines[0].table.Name, f.lines[len(f.lines)-1].table.Name, f.ownedFiles()})
	}
	for _, f := range e.files.leaves {
		r.FilePages = append(r.FilePages, f.reference())
	}
	for _, p := range tableEdits {
		r.TableEdits = append(r.TableEdits, *p)
	}
	for _, p := range fileEdits {
		r.FileEdits = append(r.FileEdits, *p)
	}
	return r
}

func (f *leaf) ownedFiles() (files int64) {
	for _, l := range f.lines {
		files += l.table.Files
	}
	return files
}

// audit returns the extents of the next few files, with their pages and those of their tables.
func (e *Editor) audit() (extents []Extent, _ error) {
	c := &cursor{editList: &e.files, leaf: e.audited.leaf, index: e.audited.index}
	for range min(e.sum.Files, max(auditFiles, e.sum.Files/auditShare+1)) {
		if c.line() == nil {
			c.leaf, c.index = 0, 0
		}
		l := c.line()
		f, err := e.file(*l)
		if err != nil {
			return nil, err
		}
		_, table := e.table(l.table.Name)
		extents = append(append(extents, f.Extents()...), c.leaves[c.leaf].stored.extent(), table.leaves[table.leaf].stored.extent())
		c.index++
	}
	e.audited.leaf, e.audited.index = c.leaf, c.index
	return extents, nil
}
