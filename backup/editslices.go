package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"unique"
)

const (
	// Each point folds the oldest 1/foldShare of the ranges that have slices. Under steady writes, a range then has half
	// as many slices on average. A larger share makes points dearer, and a smaller one restores.
	foldShare = 60
	// A range is folded before its turn once its slices are this many or this heavy.
	mostSlices, heaviestSlices = 2 * foldShare, MaxListBytes / 4
	// MaxSliceWeight is the heaviest slice that [Editor.AddSlice] is sure to take.
	MaxSliceWeight = MaxListBytes / 4
)

// editedSlices is an Editor's part in slices.
type editedSlices struct {
	*Slices
	pages []keptPage
	added []addedSlice // since the last point
	full  []*sliceRange
	// owed is foldShare times the number of ranges that are due.
	owed int
	// checked is the name of the page or segment that was last looked for in the store.
	checked string
}

// A keptPage is a slice page and the range of each line, or nil for one that has never applied. If none has, it may have no ranges.
type keptPage struct {
	slicePage
	ranges []*sliceRange
}

type addedSlice struct {
	listedSlice
	to *sliceRange
	// inherited says that an earlier point stored it.
	inherited bool
	// age is its place among its range's slices.
	age int
}

func (r *sliceRange) applies() bool { return r != nil && r.slices != nil }

func (r *sliceRange) isFull() bool { return len(r.slices) >= mostSlices || r.weight >= heaviestSlices }

// loaded takes a slice of the point that the Editor reads, or adds.
func (s *editedSlices) loaded(r *sliceRange) {
	if r != nil && r.isFull() {
		s.full = append(s.full, r)
	}
}

// A Range is the keys of a table from Start up to End. An empty bound is the table's edge.
type Range struct {
	Table      string
	SourceID   uint64
	Start, End []byte
}

// Due returns the ranges whose slices the next point is to fold. With urgent, it leaves out those that can wait.
func (e *Editor) Due(urgent bool) (due []Range) {
	chosen := map[*sliceRange]bool{}
	choose := func(r *sliceRange) {
		if r.applies() && !chosen[r] {
			t, _ := e.table(r.table)
			chosen[r], due = true, append(due, Range{r.table, t.SourceID, r.start, r.end})
		}
	}
	for _, r := range e.slices.full {
		choose(r)
	}
	for _, p := range e.slices.pages {
		for _, r := range p.ranges {
			if urgent || len(due) >= e.slices.owed/foldShare {
				return due
			}
			choose(r)
		}
	}
	return due
}

// Slices is [Slices.In] for the slices that apply now.
func (e *Editor) Slices(table string, start, end []byte) []Slice {
	return e.slices.In(table, start, end)
}

// Fits reports whether a range is that of some of a table's slices, or shares no key with any.
func (e *Editor) Fits(table string, start, end []byte) bool {
	found := e.slices.overlapping(table, keyRange{start, end})
	return len(found) == 0 || found[0].equal(keyRange{start, end})
}

// AddSlice applies a slice on top of a table. Its range must be one that [Editor.Fits].
// If that range is [Editor.Due], the same point must also fold or replace it.
func (e *Editor) AddSlice(table string, sourceID uint64, s Slice) error {
	t, err := e.tableFrom(table, sourceID)
	if err != nil {
		return err
	}
	return e.addSlice(t, addedSlice{listedSlice: listedSlice{table, s}})
}

func (e *Editor) addSlice(t *Table, added addedSlice) (err error) {
	s := added.Slice
	if err := added.check(); err != nil {
		return err
	} else if s.Name == "" || !e.Listed {
		return fmt.Errorf("table %q cannot have this slice", t.Name)
	}
	if added.to, err = e.slices.add(&added.listedSlice); err != nil {
		return err
	}
	added.age = len(added.to.slices)
	e.slices.loaded(added.to)
	e.slices.added, e.added = append(e.slices.added, added), append(e.added, s.Extent)
	e.countSlice(t, s.Size, s.Delta, 1)
	e.changed[t] = true
	return nil
}

func (e *Editor) countSlice(t *Table, size int64, delta Totals, sign int64) {
	t.Slices.add(size, delta, sign)
	e.count(t, delta, size, sign)
}

// dropSlices removes the slices that have any of some keys. It returns the least range that has those keys and theirs.
func (e *Editor) dropSlices(t *Table, keys keyRange) (reach keyRange, dropped bool) {
	reach = keys
	for _, r := range e.slices.overlapping(t.Name, keys) {
		for _, s := range r.slices {
			e.countSlice(t, int64(s.size), s.delta, -1)
		}
		e.slices.ranges.Delete(r)
		delete(e.slices.starts, rangeStart{r.table, string(r.start)})
		reach, dropped, r.slices = reach.join(r.keyRange), true, nil
		e.slices.owed = max(0, e.slices.owed-foldShare)
	}
	return reach, dropped
}

// noteUnlisted has the next point say that some keys have changed in ways that its slices do not show.
func (e *Editor) noteUnlisted(t *Table, keys keyRange) {
	if !e.Listed || e.unlisted[t] {
		return
	}
	e.slices.added = append(e.slices.added, addedSlice{listedSlice: listedSlice{t.Name, Slice{Start: keys.start, End: keys.end}}})
	if e.unlisted[t] = keys.equal(keyRange{}); t.ChangedIn != "" {
		e.changed[t] = true
	}
}

// store starts to upload the pages of the next point's own slices. It keeps the earlier pages of which any line applies.
func (s *editedSlices) store(uploads *pageUploads, prefix string) (finish func() []slicePage, _ error) {
	s.pages = slices.DeleteFunc(s.pages, func(p keptPage) bool { return !slices.ContainsFunc(p.ranges, (*sliceRange).applies) })
	s.full = slices.DeleteFunc(s.full, func(r *sliceRange) bool { return !r.applies() })
	s.owed = min(s.owed+s.ranges.Len(), 2*max(s.ranges.Len(), foldShare))
	s.added = slices.DeleteFunc(s.added, func(a addedSlice) bool { return a.inherited && !a.to.applies() })
	slices.SortFunc(s.added, func(a, b addedSlice) int {
		return cmp.Or(cmp.Compare(a.table, b.table), bytes.Compare(a.Start, b.Start), cmp.Compare(a.age, b.age))
	})
	w, earlier := &pageWriter{prefix: prefix}, len(s.pages)
	var open keptPage
	for i := range s.added {
		next := &s.added[i]
		if err := w.add(next.line()); err != nil {
			return nil, err
		}
		open.FirstTable, open.LastTable, open.ranges = cmp.Or(open.FirstTable, next.table), next.table, append(open.ranges, next.to)
		if w.atLimit() || i == len(s.added)-1 {
			if err := w.flush(uploads); err != nil {
				return nil, err
			}
			s.pages, open = append(s.pages, open), keptPage{}
		}
	}
	s.added = nil
	return func() (references []slicePage) { // once the uploads have ended
		for i := range s.pages {
			p := &s.pages[i]
			if p.Added = i >= earlier; p.Added {
				p.page = *w.pages[i-earlier]
			}
			references = append(references, p.reference())
		}
		return references
	}, nil
}

func (p *keptPage) reference() slicePage {
	reference := p.slicePage
	reference.Folded = nil
	for line, r := range p.ranges {
		if r.applies() {
			continue
		} else if reference.Folded == nil {
			reference.Folded = make([]byte, (len(p.ranges)+7)/8)
		}
		reference.Folded[line/8] |= 1 << (line % 8)
	}
	return reference
}

// audit returns the next few of the pages and segments in use, so that each is looked for twice before it is folded.
func (s *editedSlices) audit() (extents []Extent) {
	ends := map[unique.Handle[string]]int32{}
	s.ranges.Ascend(func(r *sliceRange) bool {
		for i := range r.slices {
			if p := &r.slices[i]; p.offset+p.size > ends[p.name] {
				ends[p.name] = p.offset + p.size
			}
		}
		return true
	})
	objects := map[string]Extent{}
	for name, end := range ends {
		objects[name.Value()] = Extent{Name: name.Value(), Size: int64(end)}
	}
	for _, p := range s.pages {
		objects[p.Name] = p.extent()
	}
	names := slices.Sorted(maps.Keys(objects))
	next, _ := slices.BinarySearch(names, s.checked+"\x00")
	for i := range min(len(names), max(auditFiles, 2*len(names)/foldShare+1)) {
		s.checked = names[(next+i)%len(names)]
		extents = append(extents, objects[s.checked])
	}
	return extents
}
