package diff

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
)

// A Part is a range of one of a backup's tables: the keys from Start up to End. An empty bound is the table's edge.
type Part struct {
	Start, End []byte
	// Files and Slices are, in order, all those that have keys in the range. They may have others too.
	Files  []backup.File
	Slices []backup.Slice
}

// After returns the smallest key that is greater than key.
func After(key []byte) []byte { return append(slices.Clip(key), 0) }

// before reports whether a key comes before the end of a range.
func before(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// lowerEnd returns the lower of two ranges' ends.
func lowerEnd(a, b []byte) []byte {
	if len(a) > 0 && before(a, b) {
		return a
	}
	return b
}

func (p *Part) filesIn(start, end []byte) []backup.File {
	files := p.Files[sort.Search(len(p.Files), func(i int) bool { return bytes.Compare(p.Files[i].LastKey, start) >= 0 }):]
	return files[:sort.Search(len(files), func(i int) bool { return !before(files[i].FirstKey, end) })]
}

// Within returns the part for a range that lies in p's.
func (p *Part) Within(start, end []byte) Part {
	return Part{start, end, p.filesIn(start, end), slices.DeleteFunc(slices.Clone(p.Slices), func(s backup.Slice) bool {
		return !before(s.Start, end) || !before(start, s.End)
	})}
}

// holds reports whether an entry has no keys outside the range.
func (p *Part) holds(f *backup.File) bool {
	return bytes.Compare(f.FirstKey, p.Start) >= 0 && before(f.LastKey, p.End)
}

// whole reports whether no entry or slice has keys outside the range.
func (p *Part) whole() bool {
	return (len(p.Files) == 0 || p.holds(&p.Files[0]) && p.holds(&p.Files[len(p.Files)-1])) && !slices.ContainsFunc(p.Slices, func(s backup.Slice) bool {
		return bytes.Compare(s.Start, p.Start) < 0 || !bytes.Equal(lowerEnd(s.End, p.End), s.End)
	})
}

// totals sums up a whole part.
func (p *Part) totals() (totals backup.Totals) {
	for i := range p.Files {
		totals.Add(p.Files[i].Totals)
	}
	for i := range p.Slices {
		totals.Add(p.Slices[i].Delta)
	}
	return totals
}

// same reports whether the manifests show that two parts of one range have the same pairs.
func (p *Part) same(o *Part) bool {
	return slices.EqualFunc(p.Files, o.Files, samePairs) && slices.EqualFunc(p.Slices, o.Slices, func(a, b backup.Slice) bool { return a.SHA256 == b.SHA256 })
}

func samePairs(a, b backup.File) bool {
	return a.HasDigest() && a.PairsSHA256 == b.PairsSHA256 ||
		a.SHA256 == b.SHA256 && slices.EqualFunc(a.ChangeLists(), b.ChangeLists(), func(a, b backup.Extent) bool { return a.SHA256 == b.SHA256 })
}

// partFiles is the most entries that [Walk] puts in a part. They are compared one after another, and parts side by side.
const partFiles = 64

// A Range is the keys of a table from Start up to End, which is a greater key. An empty bound is the table's edge.
type Range struct {
	// Want is the table's entry in the backup that is wanted, and Was that in another point. The zero value is an empty table.
	Want, Was  backup.Table
	Start, End []byte
}

// A Pair is the same keys in two backups.
type Pair struct {
	// Range is the position of the range that has the keys.
	Range     int
	Want, Was Part
}

// Room returns how much [Pair.Memory] the pairs that are compared at once may take.
func Room() int64 { return limits.Buffer(256 << 20) }

// Memory returns about how many bytes it takes to compare a pair. It is at least so many that few are compared at once.
func (p *Pair) Memory() (size int64) {
	const mostAtOnce = 32
	for _, side := range []*Part{&p.Want, &p.Was} {
		for i := range side.Files {
			size = max(size, side.Files[i].StoredBytes())
		}
	}
	for _, s := range slices.Concat(p.Want.Slices, p.Was.Slices) {
		size += s.Weight
	}
	return max(size, Room()/mostAtOnce)
}

// Same reports whether the manifests show that both sides have the same pairs.
func (p *Pair) Same() bool { return p.Want.same(&p.Was) }

// Unshared returns the data of the wanted side that the other does not have too.
func (p *Pair) Unshared() (extents []backup.Extent) {
	shared := map[[32]byte]bool{}
	for _, e := range p.Was.data(func(backup.File) bool { return true }) {
		shared[e.SHA256] = true
	}
	differs := func(f backup.File) bool {
		return !slices.ContainsFunc(p.Was.filesIn(f.FirstKey, After(f.FirstKey)), func(o backup.File) bool { return samePairs(f, o) })
	}
	return slices.DeleteFunc(p.Want.data(differs), func(e backup.Extent) bool { return shared[e.SHA256] })
}

// names reports whether an extent is one of the part's.
func (p *Part) names(e backup.Extent) bool {
	return slices.Contains(p.data(func(backup.File) bool { return true }), e) ||
		slices.ContainsFunc(p.Files, func(f backup.File) bool { return f.Hashes != nil && *f.Hashes == e })
}

// data returns what a restore reads of the part's slices, and of some of its entries.
func (p *Part) data(chosen func(backup.File) bool) (extents []backup.Extent) {
	for _, f := range p.Files {
		if chosen(f) {
			extents = append(append(extents, f.Extent()), f.ChangeLists()...)
		}
	}
	for _, s := range p.Slices {
		extents = append(extents, s.Extent)
	}
	return extents
}

// Walk yields, in order, pairs that cover some ranges. Those must not overlap, and be in order of key and of the tables' names
// in both backups. was may be nil. It holds a few pages of each manifest at a time. A manifest may turn out to be invalid after some pairs.
func Walk(ctx context.Context, want, was *backup.Backup, ranges []Range) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		a := newWalker(ctx, want, ranges, func(r *Range) backup.Table { return r.Want })
		defer a.stop()
		b := newWalker(ctx, was, ranges, func(r *Range) backup.Table { return r.Was })
		defer b.stop()
		for i, r := range ranges {
			for start, more := r.Start, true; more; {
				end := a.fill(r.Want.Name, start, r.End)
				end = b.fill(r.Was.Name, start, end)
				if err := errors.Join(a.err, b.err); err != nil {
					yield(Pair{}, err)
					return
				}
				if !yield(Pair{i, a.part(start, end), b.part(start, end)}, nil) {
					return
				}
				start, more = end, !bytes.Equal(end, r.End)
			}
		}
		if err := errors.Join(a.finish(), b.finish()); err != nil {
			yield(Pair{}, err)
		}
	}
}

// A walker steps through the entries of some of a backup's tables.
type walker struct {
	slices *backup.Slices
	next   func() (string, backup.File, bool)
	stop   func()
	err    error

	table string
	files []backup.File // of table, from the last start on
	// ahead is the first entry that has not been taken, and is of the table aheadIn. That is empty at the end.
	ahead   backup.File
	aheadIn string
}

func newWalker(ctx context.Context, b *backup.Backup, ranges []Range, side func(*Range) backup.Table) *walker {
	var tables []backup.Table
	for i := range ranges {
		if t := side(&ranges[i]); t.Name != "" && (len(tables) == 0 || tables[len(tables)-1].Name != t.Name) {
			tables = append(tables, t)
		}
	}
	w := new(walker)
	w.next, w.stop = iter.Pull2(func(yield func(string, backup.File) bool) {
		if len(tables) == 0 {
			return
		}
		if !slices.IsSortedFunc(tables, func(a, b backup.Table) int { return strings.Compare(a.Name, b.Name) }) {
			w.err = errors.New("the tables to compare are not in order of name")
		} else if w.slices, w.err = b.Slices(ctx, tables); w.err == nil {
			w.err = b.BaseFiles(ctx, tables, func(table int, f backup.File) error {
				if !yield(tables[table].Name, f) {
					return errStopped
				}
				return nil
			})
		}
	})
	w.aheadIn, w.ahead, _ = w.next()
	return w
}

// fill reads the entries of a table from start on, and returns the key up to which it has them all. That is at most end.
func (w *walker) fill(table string, start, end []byte) []byte {
	if table != w.table {
		w.table, w.files = table, nil
	}
	w.files = (&Part{Files: w.files}).filesIn(start, nil)
	for ; w.aheadIn != "" && w.aheadIn <= table; w.aheadIn, w.ahead, _ = w.next() {
		switch f := &w.ahead; {
		case w.aheadIn < table || bytes.Compare(f.LastKey, start) < 0:
		case !before(f.FirstKey, end):
			return end
		case len(w.files) >= partFiles:
			return f.FirstKey
		default:
			w.files = append(w.files, *f)
		}
	}
	return end
}

func (w *walker) part(start, end []byte) Part {
	p := Part{Start: start, End: end, Files: w.files}
	if p.Files = slices.Clip(p.filesIn(start, end)); w.table != "" {
		p.Slices = w.slices.In(w.table, start, end)
	}
	return p
}

// finish reads the entries that are left, with which the manifest's last rules are checked.
func (w *walker) finish() error {
	for w.aheadIn != "" {
		w.aheadIn, w.ahead, _ = w.next()
	}
	return w.err
}
