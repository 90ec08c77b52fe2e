package backup

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sort"
)

// Files calls each for every file of the given tables, which came from
// [Backup.Tables] and may be in any order. Calls come one at a time, in manifest
// order: by table name, then by key. table is an index into tables, and each may
// keep f. Only the pages that list these files are read, many at once.
//
// Overlaps, wrong totals and repeated names may come to light after some calls:
// act on what each received only once Files has returned nil.
//
// It refuses a table that has slices, whose files lack its latest changes. Use [Backup.ReadTable], or
// [Backup.BaseFiles] and [Backup.Slices].
func (b *Backup) Files(ctx context.Context, tables []Table, each func(table int, f File) error) error {
	if i := slices.IndexFunc(tables, func(t Table) bool { return t.Slices.Count > 0 }); i >= 0 {
		return fmt.Errorf("table %q has slices on top of its files; read it with ReadTable", tables[i].Name)
	}
	return b.BaseFiles(ctx, tables, each)
}

// InUse checks every rule of the manifest for some tables, and calls each for the extents of their files and slices.
// Unlike [Backup.Extents], it leaves out pages, and what only removed or folded lines name.
func (b *Backup) InUse(ctx context.Context, tables []Table, each func(Extent) error) error {
	index, err := b.Slices(ctx, tables)
	if err != nil {
		return err
	}
	for all := range index.Each {
		for i := range all {
			if err := each(all[i].Extent); err != nil {
				return err
			}
		}
	}
	return b.BaseFiles(ctx, tables, func(_ int, f File) error {
		for _, e := range f.Extents() {
			if err := each(e); err != nil {
				return err
			}
		}
		return nil
	})
}

// BaseFiles is [Backup.Files] for a caller that knows of slices.
func (b *Backup) BaseFiles(ctx context.Context, tables []Table, each func(table int, f File) error) error {
	if b.Point != nil { // its files share bundles, and a table shares files with its restored copy
		return b.walkFiles(ctx, tables, parseFile, each)
	}
	// Repeated names are found by their hashes, at 8 bytes a file.
	seed := maphash.MakeSeed()
	var hashes []uint64
	err := b.walkFiles(ctx, tables, parseFile, func(table int, f File) error {
		hashes = append(hashes, maphash.String(seed, f.Name))
		return each(table, f)
	})
	if err != nil {
		return err
	}
	suspects := repeated(hashes)
	if len(suspects) == 0 {
		return nil
	}
	// Hashes can collide, so a second pass compares the names themselves.
	seen := map[string]bool{}
	return b.walkFiles(ctx, tables, parseFile, func(_ int, f File) error {
		if seen[f.Name] {
			return invalid("file %s is listed twice", f.Name)
		}
		if suspects[maphash.String(seed, f.Name)] {
			seen[f.Name] = true
		}
		return nil
	})
}

// repeated returns the hashes that occur more than once. It reorders them.
func repeated(hashes []uint64) map[uint64]bool {
	// Sorting a million takes a tenth of a second. A bitmap first rules out the nine in ten that share their last bits with no other.
	words := uint64(1) << bits.Len(uint(len(hashes)/8))
	once, twice := make([]uint64, words), make([]uint64, words)
	place := func(hash uint64) (word, bit uint64) { return hash / 64 & (words - 1), 1 << (hash % 64) }
	for _, hash := range hashes {
		word, bit := place(hash)
		twice[word] |= once[word] & bit
		once[word] |= bit
	}
	hashes = slices.DeleteFunc(hashes, func(hash uint64) bool {
		word, bit := place(hash)
		return twice[word]&bit == 0
	})
	slices.Sort(hashes)
	found := map[uint64]bool{}
	for i := 1; i < len(hashes); i++ {
		if hashes[i] == hashes[i-1] {
			found[hashes[i]] = true
		}
	}
	return found
}

// walkFiles is [Backup.Files] without the check for repeated names.
func (b *Backup) walkFiles(ctx context.Context, tables []Table, parse func([]byte, *File) error, each func(table int, f File) error) error {
	pending, err := b.manifestOrder(tables)
	if err != nil {
		return err
	}
	pages := b.filePages(tables, pending)
	var run fileRun // the files seen so far of tables[pending[0]]
	var room allowance
	return readPages(ctx, b, pages, parse, func(i int, files []File) error {
		if err := room.spend(pages[i], keptOfFile*int64(len(files))); err != nil {
			return err
		}
		for len(pending) > 0 {
			t := &tables[pending[0]]
			next := t.FirstFile + run.files - pages[i].firstFile
			if next >= int64(len(files)) {
				break
			}
			if b.Point == nil && files[next].needsPoint() {
				return invalid("file %s: %w", files[next].Name, errOnlyInPoints)
			}
			if err := run.add(&files[next]); err != nil {
				return invalid("table %q: %w", t.Name, err)
			}
			if err := each(pending[0], files[next]); err != nil {
				return err
			}
			if run.files == t.Files {
				if err := run.end(t); err != nil {
					return invalid("%w", err)
				}
				pending = pending[1:]
			}
		}
		return nil
	})
}

// manifestOrder returns the indexes of the tables that have files, by position.
func (b *Backup) manifestOrder(tables []Table) ([]int, error) {
	order := make([]int, 0, len(tables))
	for i := range tables {
		if tables[i].Files > 0 {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Compare(tables[i].FirstFile, tables[j].FirstFile) })
	var end int64
	for _, i := range order {
		t := &tables[i]
		if t.FirstFile < end || t.Files > b.root.Files-t.FirstFile {
			return nil, fmt.Errorf("table %q was asked for twice or is not from this backup", t.Name)
		}
		end = t.FirstFile + t.Files
	}
	return order, nil
}

// filePages returns the pages that list the files of the ordered tables.
func (b *Backup) filePages(tables []Table, order []int) []*page {
	var pages []*page
	rest := b.root.FilePages
	for _, i := range order {
		t := &tables[i]
		rest = rest[sort.Search(len(rest), func(j int) bool { return rest[j].firstFile+rest[j].Entries > t.FirstFile }):]
		for len(rest) > 0 && rest[0].firstFile < t.FirstFile+t.Files {
			pages, rest = append(pages, &rest[0]), rest[1:]
		}
	}
	return pages
}
