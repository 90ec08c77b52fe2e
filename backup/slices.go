package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/go-json-experiment/json"
	"github.com/google/btree"
)

// This file has the manifest's part in slices. The rules of a table's slices that are not folded:
//
//   - Any two have the same range, or share no key.
//   - Those of one range weigh at most MaxListBytes together, and apply in the order of their pages.
//   - They add up to the table's [SliceTotals].

// slicesVersion is the version of a root that lists all its changes from its parent, and may have slices.
const slicesVersion = 4

var errOnlyInVersion4 = errors.New("only a recovery point of version 4 may have slices")

// SliceTotals sums up the slices that apply on top of a table's files.
type SliceTotals struct {
	Count, StoredBytes int64
	Delta              Totals
}

// add counts a slice, or with a sign of -1 takes it out.
func (t *SliceTotals) add(size int64, delta Totals, sign int64) {
	t.Count, t.StoredBytes = t.Count+sign, t.StoredBytes+sign*size
	t.Delta.Add(delta.times(sign))
}

// A slicePage is the root's reference to some of one point's slices.
type slicePage struct {
	page
	FirstTable string `json:"first_table"`
	LastTable  string `json:"last_table"`
	// Added marks the pages of the root's own point.
	Added bool `json:"added,omitzero"`
	// Folded has a bit for each line, from the lowest of the first byte. It is set if the line no longer applies.
	Folded []byte `json:"folded_base64,omitempty"`
}

func (p *slicePage) folded(line int) bool {
	return len(p.Folded) > 0 && p.Folded[line/8]>>(line%8)&1 == 1
}

func (r *root) linkSlices(names map[string]bool) error {
	if len(r.SlicePages) > 0 && r.Version < slicesVersion || r.Version >= slicesVersion && r.Point == nil {
		return errOnlyInVersion4
	}
	for i := range r.SlicePages {
		p := &r.SlicePages[i]
		if err := p.check(names, false); err != nil {
			return err
		}
		if p.StoredEntries != 0 || len(p.Folded) > 0 && int64(len(p.Folded)) != (p.Entries+7)/8 {
			return fmt.Errorf("page %s has edits, or not one bit for each line", p.Name)
		}
	}
	return nil
}

func (r *root) slicePages() (pages []*page) {
	for i := range r.SlicePages {
		pages = append(pages, &r.SlicePages[i].page)
	}
	return pages
}

// A listedSlice is one line of a slice page. Without an extent, it says that its range has changed in a way that the point does not list.
type listedSlice struct {
	table string
	Slice
}

type sliceLine struct {
	Table  string    `json:"table"`
	Start  []byte    `json:"start_base64,omitempty"`
	End    []byte    `json:"end_base64,omitempty"`
	Name   string    `json:"name,omitempty"`
	Offset int64     `json:"offset,omitzero"`
	Size   int64     `json:"size,omitzero"`
	Weight int64     `json:"weight,omitzero"`
	Delta  deltaLine `json:",inline"`
	SHA256 hexDigest `json:"sha256,omitzero"`
}

type deltaLine struct {
	Keys     int64       `json:"keys,omitzero"`
	Bytes    int64       `json:"bytes,omitzero"`
	Checksum hexChecksum `json:"checksum,omitzero"`
}

func deltaOf(t Totals) deltaLine {
	return deltaLine{int64(t.Keys), int64(t.Bytes), hexChecksum(t.Checksum)}
}

func (l deltaLine) totals() Totals {
	return Totals{uint64(l.Keys), uint64(l.Bytes), uint64(l.Checksum)}
}

// sliceTotalsLine is part of a [tableLine].
type sliceTotalsLine struct {
	Count       int64     `json:"count"`
	StoredBytes int64     `json:"stored_bytes"`
	Delta       deltaLine `json:",inline"`
}

func (s *listedSlice) line() any {
	return &sliceLine{s.table, s.Start, s.End, s.Name, s.Offset, s.Size, s.Weight, deltaOf(s.Delta), s.SHA256}
}

func parseSlice(line []byte, s *listedSlice) error {
	var l sliceLine
	if err := json.Unmarshal(line, &l, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	*s = listedSlice{l.Table, Slice{Extent{l.Name, l.Offset, l.Size, l.SHA256}, l.Start, l.End, l.Weight, l.Delta.totals()}}
	return s.check()
}

func (s *listedSlice) check() error {
	switch {
	case len(s.End) > 0 && bytes.Compare(s.Start, s.End) >= 0:
		return fmt.Errorf("a slice of table %q has an empty range", s.table)
	case s.Extent == Extent{} && s.Weight == 0 && s.Delta == Totals{}:
		return nil
	case !IsBundle(s.Name) || s.Size < 1 || !inRange(s.Size) || !inRange(s.Offset) || s.Offset+s.Size > MaxBundleSize:
		return fmt.Errorf("%d bytes at %d of %q are not a range of a bundle", s.Size, s.Offset, s.Name)
	case s.Weight < 1 || s.Weight > MaxListBytes:
		return fmt.Errorf("a slice of table %q weighs %d, outside 1 to %d", s.table, s.Weight, MaxListBytes)
	}
	return checkObjectName(s.Name)
}

func (s *listedSlice) keptOfRange() int64 {
	return keptOfRange + int64(len(s.table)+len(s.Start)+len(s.End))
}

// A keyRange has a table's keys from start up to end. An empty bound is the table's edge.
type keyRange struct{ start, end []byte }

// around returns the range from first to last, inclusive.
func around(first, last []byte) keyRange { return keyRange{first, append(slices.Clip(last), 0)} }

// reaches reports whether r has key or a greater one.
func (r keyRange) reaches(key []byte) bool { return len(r.end) == 0 || bytes.Compare(r.end, key) > 0 }

func (r keyRange) overlaps(o keyRange) bool { return r.reaches(o.start) && o.reaches(r.start) }

func (r keyRange) equal(o keyRange) bool {
	return bytes.Equal(r.start, o.start) && bytes.Equal(r.end, o.end)
}

// join returns the least range that has both.
func (r keyRange) join(o keyRange) keyRange {
	if bytes.Compare(o.start, r.start) < 0 {
		r.start = o.start
	}
	if len(r.end) > 0 && o.reaches(r.end) {
		r.end = o.end
	}
	return r
}

// Slices holds some tables' slices by their keys, at about 100 bytes each. Its exported methods are safe for concurrent use.
type Slices struct {
	ranges *btree.BTreeG[*sliceRange]
	// starts has the same ranges. Nearly every search is for one of them exactly, which this finds far sooner.
	starts map[rangeStart]*sliceRange
	// kept is about the memory that has been taken since it was last reset.
	kept int64
}

type rangeStart struct{ table, key string }

// A sliceRange has the slices of one range of one table.
type sliceRange struct {
	table string
	keyRange
	slices []packedSlice // from the oldest; an [Editor] sets it to nil when it folds them
	weight int64
}

type packedSlice struct {
	name                 unique.Handle[string]
	sha256               [32]byte
	delta                Totals
	offset, size, weight int32
}

func (r *sliceRange) appendTo(all []Slice) []Slice {
	for _, p := range r.slices {
		all = append(all, Slice{Extent{p.name.Value(), int64(p.offset), int64(p.size), p.sha256}, r.start, r.end, int64(p.weight), p.delta})
	}
	return all
}

func newSlices() *Slices {
	const degree = 32
	return &Slices{ranges: btree.NewG(degree, func(a, b *sliceRange) bool {
		return cmp.Or(cmp.Compare(a.table, b.table), bytes.Compare(a.start, b.start)) < 0
	}), starts: map[rangeStart]*sliceRange{}}
}

// overlapping returns, in key order, the ranges that have any of some keys.
func (x *Slices) overlapping(table string, keys keyRange) (found []*sliceRange) {
	if r := x.starts[rangeStart{table, string(keys.start)}]; r != nil && r.equal(keys) {
		return []*sliceRange{r}
	}
	from := &sliceRange{table: table, keyRange: keys}
	x.ranges.DescendLessOrEqual(from, func(r *sliceRange) bool {
		if r.table == table && r.reaches(keys.start) {
			from = r
		}
		return false
	})
	x.ranges.AscendGreaterOrEqual(from, func(r *sliceRange) bool {
		more := r.table == table && keys.reaches(r.start)
		if more {
			found = append(found, r)
		}
		return more
	})
	return found
}

// add takes a range's newest slice.
func (x *Slices) add(s *listedSlice) (*sliceRange, error) {
	var r *sliceRange
	keys := keyRange{s.Start, s.End}
	switch found := x.overlapping(s.table, keys); {
	case len(found) == 0:
		r = &sliceRange{table: s.table, keyRange: keys}
		x.ranges.ReplaceOrInsert(r)
		x.starts[rangeStart{s.table, string(s.Start)}] = r
		x.kept += s.keptOfRange()
	case found[0].equal(keys):
		r = found[0]
	default:
		return nil, fmt.Errorf("table %q has slices whose ranges overlap and differ", s.table)
	}
	if r.weight += s.Weight; r.weight > MaxListBytes {
		return nil, fmt.Errorf("the slices of a range of table %q weigh over %d", s.table, MaxListBytes)
	}
	x.kept += keptOfSlice
	r.slices = append(r.slices, packedSlice{unique.Make(s.Name), s.SHA256, s.Delta, int32(s.Offset), int32(s.Size), int32(s.Weight)})
	return r, nil
}

// In returns a table's slices whose ranges have keys from start up to end: in key order, and those of one range from the
// oldest. An empty bound is the table's edge.
func (x *Slices) In(table string, start, end []byte) (all []Slice) {
	for _, r := range x.overlapping(table, keyRange{start, end}) {
		all = r.appendTo(all)
	}
	return all
}

// Each calls visit with the slices of one range after another, for as long as it returns true.
func (x *Slices) Each(visit func([]Slice) bool) {
	x.ranges.Ascend(func(r *sliceRange) bool { return visit(r.appendTo(nil)) })
}

// Slices reads and checks the descriptions of the slices that apply on top of some tables' files.
func (b *Backup) Slices(ctx context.Context, tables []Table) (*Slices, error) {
	return b.readSlices(ctx, tables, func(int, int, *sliceRange) {})
}

// readSlices also tells found in which of the root's pages and on which line it has met each slice.
func (b *Backup) readSlices(ctx context.Context, tables []Table, found func(page, line int, r *sliceRange)) (*Slices, error) {
	index, sums := newSlices(), map[string]*SliceTotals{}
	var names []string
	for i := range tables {
		if t := &tables[i]; t.Slices.Count > 0 {
			sums[t.Name], names = new(SliceTotals), append(names, t.Name)
		}
	}
	slices.Sort(names)
	wanted := func(p *slicePage) bool {
		i, _ := slices.BinarySearch(names, p.FirstTable)
		return i < len(names) && names[i] <= p.LastTable
	}
	err := b.eachSliceLine(ctx, &index.kept, wanted, func(page, line int, s *listedSlice) error {
		sum := sums[s.table]
		if sum == nil || s.Name == "" || b.root.SlicePages[page].folded(line) {
			return nil
		}
		r, err := index.add(s)
		sum.add(s.Size, s.Delta, 1)
		found(page, line, r)
		return err
	})
	for i := 0; i < len(tables) && err == nil; i++ {
		if t := &tables[i]; t.Slices.Count > 0 && *sums[t.Name] != t.Slices {
			return nil, invalid("the slices of table %q do not add up to what its entry gives", t.Name)
		}
	}
	return index, err
}

// eachSliceLine reads the wanted slice pages. An error of each says that the manifest is invalid. each adds to kept what it keeps of a line.
func (b *Backup) eachSliceLine(ctx context.Context, kept *int64, wanted func(*slicePage) bool, each func(page, line int, s *listedSlice) error) error {
	var positions []int
	var pages []*page
	for i := range b.root.SlicePages {
		if p := &b.root.SlicePages[i]; wanted(p) {
			positions, pages = append(positions, i), append(pages, &p.page)
		}
	}
	var room allowance
	return readPages(ctx, b, pages, parseSlice, func(i int, lines []listedSlice) error {
		*kept = keptOfSliceLine * int64(len(lines))
		p := &b.root.SlicePages[positions[i]]
		for n := range lines {
			if table := lines[n].table; table < p.FirstTable || table > p.LastTable {
				return invalid("page %s: table %q is outside the range that %s gives", p.Name, table, RootName)
			}
			if err := each(positions[i], n, &lines[n]); err != nil {
				return invalid("page %s: %w", p.Name, err)
			}
		}
		return room.spend(&p.page, *kept)
	})
}

// ErrUnlisted means that a recovery point does not say how some keys differ from its parent's. Read them in full.
var ErrUnlisted = errors.New("the recovery point does not list its changes")

// A Diff says how a recovery point's tables differ from those of the same names in its [Point.Parent].
// It is safe for concurrent use.
type Diff struct {
	data     DataReader
	added    *Slices
	unlisted map[string][]keyRange
}

// Diff reads the pages that list a point's changes. It needs nothing of the parent. It fails with [ErrUnlisted] for a
// backup that lists none.
func (b *Backup) Diff(ctx context.Context) (*Diff, error) {
	if !b.ListsChanges() {
		return nil, ErrUnlisted
	}
	d := &Diff{b.Data(), newSlices(), map[string][]keyRange{}}
	return d, b.eachSliceLine(ctx, &d.added.kept, func(p *slicePage) bool { return p.Added }, func(_, _ int, s *listedSlice) (err error) {
		if s.Name == "" {
			d.unlisted[s.table] = append(d.unlisted[s.table], keyRange{s.Start, s.End})
			d.added.kept += s.keptOfRange()
		} else {
			_, err = d.added.add(s)
		}
		return err
	})
}

// ListsChanges reports whether b has a [Backup.Diff].
func (b *Backup) ListsChanges() bool { return b.root.Version >= slicesVersion }

// Each visits the point's slices, and the ranges whose changes it does not list. Those come as slices without a name.
func (d *Diff) Each(visit func(table string, s Slice)) {
	d.added.ranges.Ascend(func(r *sliceRange) bool {
		for _, s := range r.appendTo(nil) {
			visit(r.table, s)
		}
		return true
	})
	for table, ranges := range d.unlisted {
		for _, r := range ranges {
			visit(table, Slice{Start: r.start, End: r.end})
		}
	}
}

// Slices returns those that have all of a table's changes from start up to end, and perhaps others beside them. An empty
// bound is the table's edge. It fails with [ErrUnlisted] if the table is new under its name, or some of the keys were compared.
func (d *Diff) Slices(table string, start, end []byte) ([]Slice, error) {
	if slices.ContainsFunc(d.unlisted[table], keyRange{start, end}.overlaps) {
		return nil, fmt.Errorf("table %q: %w", table, ErrUnlisted)
	}
	return d.added.In(table, start, end), nil
}

// Changes reads [Diff.Slices], and returns the changes from start up to end in key order.
func (d *Diff) Changes(ctx context.Context, table string, start, end []byte) ([]Change, error) {
	added, err := d.Slices(table, start, end)
	if err != nil {
		return nil, err
	}
	changes, err := d.data.ReadSlices(ctx, added)
	return Between(changes, start, end), err
}
