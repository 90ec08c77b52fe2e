package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// A Backup is an opened backup. Everything read through it is checked against
// the root that [Open] saw. It is safe for concurrent use.
type Backup struct {
	// Digest is the SHA-256 of the root, which identifies the whole backup.
	Digest [32]byte
	// Summary is what the root says about the whole backup.
	Summary Summary
	// Missing is what a partial backup lacks.
	Missing Missing
	// Revoked is empty unless the cluster that made the backup had revoked credentials.
	Revoked Revoked
	// Point is nil unless the backup is a recovery point.
	Point *Point

	src    Source
	root   *root
	stored []byte // the root
	key    ObjectKey
	early  map[*page]*earlyPage // see ReadAhead

	copies    []Source // see WithPagesFrom, as for the next
	wrongPage func(from int, page Extent)
}

// Encrypted reports whether the backup needs a key.
func (b *Backup) Encrypted() bool { return len(b.key) > 0 }

// A Summary counts what a backup holds.
type Summary struct {
	Tables, Files, StoredBytes int64
	Totals
}

// Open reads and checks a backup's root, in one round trip. Its error matches
// fs.ErrNotExist if there is no finished backup, and [ErrInvalid] for a bad root.
func Open(ctx context.Context, src Source) (*Backup, error) { return OpenWithKey(ctx, src, nil) }

// OpenWithKey is [Open] for a backup that is encrypted with key. It fails with [ErrKey] on any other.
func OpenWithKey(ctx context.Context, src Source, key *Key) (*Backup, error) {
	stored, err := fetchRoot(ctx, src)
	if err != nil {
		return nil, err
	}
	data, err := unseal(stored, key)
	if err != nil {
		return nil, err
	}
	r, err := parseRoot(data)
	if err != nil {
		return nil, invalid("%s: %w", RootName, err)
	}
	return r.opened(src, stored, key), nil
}

// ReadDigest returns the digest of the backup in src. It needs no key, and checks only that the root is of a known format.
func ReadDigest(ctx context.Context, src Source) ([]byte, error) {
	stored, err := fetchRoot(ctx, src)
	if err != nil {
		return nil, err
	}
	if _, err := parseEnvelope(stored); err != nil {
		return nil, invalid("%s: %w", RootName, err)
	}
	digest := sha256.Sum256(stored)
	return digest[:], nil
}

func fetchRoot(ctx context.Context, src Source) ([]byte, error) {
	data, err := readRoot(ctx, src)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("found no backup; check the URL and that the backup finished: %w", err)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", RootName, err)
	case len(data) > MaxRootSize:
		return nil, invalid("%s is larger than the limit of %d bytes", RootName, MaxRootSize)
	}
	return data, nil
}

func (r *root) opened(src Source, stored []byte, key *Key) *Backup {
	return &Backup{
		Digest: sha256.Sum256(stored), Summary: r.summary(), Missing: r.Missing, Revoked: r.Revoked, Point: r.Point,
		src: src, root: r, stored: stored, key: key.ObjectKey(),
	}
}

// Root returns the root as it is stored. The caller must not change it.
func (b *Backup) Root() []byte { return b.stored }

// Data returns a reader of the backup's data files.
func (b *Backup) Data() DataReader {
	return DataReader{Source: b.src, Key: b.key, checkRoot: b.checkRoot}
}

// Extents calls each for everything that the root leads to: the pages, and the data that they name, even in a line that an
// edit removes or that is folded. It leaves out the pages in seen and what they name, and adds those that it has read. So points that share
// pages cost little more than one.
func (b *Backup) Extents(ctx context.Context, seen map[string]bool, each func(Extent)) error {
	return ExtentsOf(ctx, []*Backup{b}, seen, each)
}

// ExtentsOf is [Backup.Extents] for one or more points of a repository, whose pages it reads many at once.
func ExtentsOf(ctx context.Context, points []*Backup, seen map[string]bool, each func(Extent)) error {
	b, listed := points[0], map[string]bool{}
	// A damaged root may describe a page otherwise than the one for which it was read.
	identify := func(p *page) string { return fmt.Sprintf("%s %d %d %x", p.Name, p.Size, p.Entries, p.SHA256[:]) }
	unseen := func(pagesOf func(*root) []*page) (unread []*page) {
		for _, point := range points {
			for _, p := range pagesOf(point.root) {
				stored := &page{Name: p.Name, Size: p.Size, SHA256: p.SHA256, Entries: cmp.Or(p.StoredEntries, p.Entries)}
				if id := identify(stored); !seen[id] && !listed[id] {
					each(p.extent())
					listed[id], unread = true, append(unread, stored)
				}
			}
		}
		return unread
	}
	read := func(pages []*page, parse func([]byte, *File) error) error {
		return readPages(ctx, b, pages, parse, func(i int, files []File) error {
			for _, f := range files {
				if f.Name == "" {
					continue
				}
				for _, e := range f.Extents() {
					each(e)
				}
			}
			seen[identify(pages[i])] = true
			return nil
		})
	}
	if err := read(unseen(func(r *root) []*page { return pointers(r.FilePages) }), parseFile); err != nil {
		return err
	}
	if err := read(unseen(func(r *root) []*page { return pointers(r.FileEdits) }), parseInsertedFile); err != nil {
		return err
	}
	slicePages := unseen((*root).slicePages)
	err := readPages(ctx, b, slicePages, parseSlice, func(i int, lines []listedSlice) error {
		for _, s := range lines {
			if s.Name != "" {
				each(s.Extent)
			}
		}
		seen[identify(slicePages[i])] = true
		return nil
	})
	if err != nil {
		return err
	}
	// Table pages name no data, but a point that has lost one cannot be restored, and must not pass for whole.
	ignore := func([]byte, *File) error { return nil }
	return read(unseen(func(r *root) []*page { return append(r.tablePages(), pointers(r.TableEdits)...) }), ignore)
}

func (r *root) summary() Summary {
	return Summary{r.Tables, r.Files, r.StoredBytes, Totals{r.Keys, r.Bytes, uint64(r.Checksum)}}
}

// Pages returns the names of the manifest's pages.
func (b *Backup) Pages() (names []string) {
	for _, p := range b.root.pages() {
		names = append(names, p.Name)
	}
	return names
}

// Tables returns the selected tables, sorted bytewise by name. It reads only the
// pages that can hold a match. A pattern that matches none of the backup's
// tables, or a selection that leaves none, is an [ErrNoMatch] error.
// An ambiguous pattern is an [ErrAmbiguous] error.
func (b *Backup) Tables(ctx context.Context, selection Selection) ([]Table, error) {
	tables, _, err := b.Select(ctx, selection)
	return tables, err
}

// Select is [Backup.Tables], and also returns the sorted names of the tables that
// are left out only because they match an Exclude pattern.
func (b *Backup) Select(ctx context.Context, selection Selection) (_ []Table, excluded []string, _ error) {
	include, err := CompileGlobs(selection.Include)
	if err != nil {
		return nil, nil, err
	}
	exclude, err := CompileGlobs(selection.Exclude)
	if err != nil {
		return nil, nil, err
	}
	all := len(selection.Include) == 0
	tables, err := b.readTables(ctx, func(p *tablePage) bool {
		return all || include.mayMatchBetween(p.FirstTable, p.LastTable) || exclude.mayMatchBetween(p.FirstTable, p.LastTable)
	})
	if err != nil {
		return nil, nil, err
	}
	names := func(yield func(string) bool) {
		for i := 0; i < len(tables) && yield(tables[i].Name); i++ {
		}
	}
	excused := selection.Lenient && slices.ContainsFunc(tables, func(t Table) bool { return all || include.Match(t.Name) })
	for _, globs := range []Globs{include, exclude} {
		if err := globs.CheckMatched(names); err != nil && !excused {
			return nil, nil, fmt.Errorf("%w in the backup; `longshore inspect URL --list` shows its tables", err)
		}
	}
	selected := tables[:0]
	for _, t := range tables {
		switch {
		case !all && !include.Match(t.Name):
		case exclude.Match(t.Name):
			excluded = append(excluded, t.Name)
		default:
			selected = append(selected, t)
		}
	}
	if len(selected) == 0 && len(selection.Exclude) > 0 {
		return nil, nil, fmt.Errorf("the selection %w, because every table it includes is also excluded", ErrNoMatch)
	}
	return selected, excluded, nil
}

// MayHaveLeftOut reports whether a table that the backup lacks may have existed all the same: it is partial, or its patterns do not
// select the table. Only a recovery point records its patterns.
func (b *Backup) MayHaveLeftOut(table string) bool {
	if b.Point == nil || slices.Contains(b.Missing.Names, table) || b.Missing.Count > int64(len(b.Missing.Names)) {
		return true
	}
	selected, err := Selection{Include: b.Point.Include, Exclude: b.Point.Exclude}.Matcher()
	return err != nil || !selected(table)
}

// TablesBetween returns the tables whose names lie from first to last, in order.
func (b *Backup) TablesBetween(ctx context.Context, first, last string) ([]Table, error) {
	tables, err := b.readTables(ctx, func(p *tablePage) bool { return p.LastTable >= first && p.FirstTable <= last })
	return slices.DeleteFunc(tables, func(t Table) bool { return t.Name < first || t.Name > last }), err
}

// Matching returns, in order, the tables that match any of some patterns, or all if there are none. Unlike [Backup.Tables], it may find none.
func (b *Backup) Matching(ctx context.Context, patterns []string) ([]Table, error) {
	globs, err := CompileGlobs(patterns)
	if err != nil {
		return nil, err
	}
	all := len(patterns) == 0
	tables, err := b.readTables(ctx, func(p *tablePage) bool { return all || globs.mayMatchBetween(p.FirstTable, p.LastTable) })
	return slices.DeleteFunc(tables, func(t Table) bool { return !all && !globs.Match(t.Name) }), err
}

// readTables returns every table of the wanted pages.
func (b *Backup) readTables(ctx context.Context, wanted func(*tablePage) bool) ([]Table, error) {
	var (
		chosen []*tablePage
		pages  []*page
	)
	for i := range b.root.TablePages {
		if p := &b.root.TablePages[i]; wanted(p) {
			chosen, pages = append(chosen, p), append(pages, &p.page)
		}
	}
	var (
		parts [][]Table
		sum   tally
		room  = allowance{copied: true}
	)
	err := readPages(ctx, b, pages, parseTable, func(i int, tables []Table) error {
		if err := chosen[i].link(tables, &sum); err != nil {
			return invalid("page %s: %w", chosen[i].Name, err)
		}
		if b.root.Version < slicesVersion && slices.ContainsFunc(tables, func(t Table) bool { return t.ChangedIn != "" }) {
			return invalid("page %s: %w", chosen[i].Name, errOnlyInVersion4)
		}
		parts = append(parts, tables)
		var kept int64
		for n := range tables {
			kept += keptOfTable + int64(len(tables[n].Name))
		}
		return room.spend(pages[i], kept)
	})
	if err != nil {
		return nil, err
	}
	if want := (tally{b.Summary.Totals, b.Summary.StoredBytes}); len(pages) == len(b.root.TablePages) && sum != want {
		return nil, invalid("%s gives %s, but the tables add up to %s", RootName, want.describe(), sum.describe())
	}
	return slices.Concat(parts...), nil
}

// link checks a page's tables against its reference, sets their FirstFile and
// adds them to sum.
func (p *tablePage) link(tables []Table, sum *tally) error {
	if tables[0].Name != p.FirstTable || tables[len(tables)-1].Name != p.LastTable {
		return fmt.Errorf("its first and last table are not the ones that %s gives", RootName)
	}
	var files int64
	for i := range tables {
		t := &tables[i]
		if i > 0 {
			if err := checkTableOrder(tables[i-1].Name, t.Name); err != nil {
				return err
			}
		}
		t.FirstFile = p.firstFile + files
		if files += t.Files; files > p.Files {
			break
		}
		if err := sum.add(t.Totals, t.StoredBytes); err != nil {
			return err
		}
	}
	if files != p.Files {
		return fmt.Errorf("its tables do not own the %d files that %s gives", p.Files, RootName)
	}
	return nil
}

func checkTableOrder(previous, name string) error {
	switch {
	case name == previous:
		return fmt.Errorf("table %q is listed twice", name)
	case name < previous:
		return fmt.Errorf("table %q is out of order after %q", name, previous)
	}
	return nil
}

// Summarize adds up tables.
func Summarize(tables []Table) Summary {
	s := Summary{Tables: int64(len(tables))}
	for i := range tables {
		s.Files += tables[i].Files
		s.StoredBytes += tables[i].StoredBytes
		s.Add(tables[i].Totals)
	}
	return s
}
