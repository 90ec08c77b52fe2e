package increment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// A file is written anew once its change lists pass 1/changeShare of its size, or it has lost that share of its bytes.
	// That bounds what a restore reads beyond the live data.
	changeShare = 4
	// MaxLists is how many change lists a file gets before the newest ones are merged.
	MaxLists = 8
	// A changed file of under comparedFile costs less to write again than to compare.
	comparedFile = 4 << 10
	// Pairs between two files get files of their own once they reach 1/gapShare of a full one.
	gapShare = 8
)

// errEnough ends a walk that has passed its limit.
var errEnough = errors.New("the limit is reached")

// A step is the work on one range of a table's keys.
type step struct {
	*table
	start, end []byte
	// old is nil for a range that gets new files. Otherwise the range covers it and no other entry, and has the totals now.
	old       *backup.File
	now       backup.Totals
	unchanged bool     // the range has just old's pairs
	digest    [32]byte // of its pairs, or zero if that has not been needed
	// folded, unless it is empty, is all that has changed in the range.
	folded []backup.Change
}

// plan divides the source's keys among the earlier entries and new files.
func (t *table) plan() (steps []step, err error) {
	if len(t.Earlier) == 0 {
		return []step{{table: t}}, nil
	}
	// gap adds a step for the keys between two entries, if they are many, and otherwise leaves them to a neighbour.
	gap := func(start, end []byte) (large bool) {
		if err == nil {
			large, err = t.large(start, end)
		}
		if large {
			steps = append(steps, step{table: t, start: start, end: end})
		}
		return large
	}
	entries := t.Earlier
	var start []byte
	if gap(nil, entries[0].FirstKey) {
		start = entries[0].FirstKey
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		var next []byte
		if i+1 < len(entries) {
			next = entries[i+1].FirstKey
		}
		own := len(steps)
		steps = append(steps, step{table: t, start: start, end: next, old: &entries[i]})
		if end := after(entries[i].LastKey); gap(end, next) {
			steps[own].end = end
		}
		if start = next; err == nil {
			err = steps[own].count()
		}
	}
	return steps, err
}

// large reports whether the pairs in a gap between files deserve a file of their own.
func (t *table) large(start, end []byte) (bool, error) {
	left := t.FileSize / gapShare
	err := t.Source.Each(start, end, func(key, value []byte) error {
		if left -= int64(len(key) + len(value)); left <= 0 {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return true, nil
	}
	return false, err
}

// count finds the range's totals, and whether it has changed.
func (s *step) count() (err error) {
	if s.Fold {
		s.countFolded()
		return s.Pace(0)
	}
	known := slices.DeleteFunc(s.Source.Files(s.start, s.end), func(f LocalFile) bool { return f.Keys == 0 })
	// If old's pairs are known to be in the range, only others can have joined them.
	present := len(known) == 1 && known[0].SHA256 == s.old.SHA256 && s.old.Changes == nil
	if len(known) > 0 {
		s.now, err = s.sum(s.start, s.end, known, nil)
		s.unchanged = s.now == s.old.Totals
	}
	if err == nil && (len(known) == 0 || s.unchanged && !present) {
		err = s.readAll()
	}
	if err == nil && s.Kept != nil && (s.unchanged || s.worthComparing()) {
		s.Kept(s.old.Size)
	}
	return errors.Join(err, s.Pace(0))
}

// readAll is count for a range of which nothing is known.
func (s *step) readAll() (err error) {
	var pairs *backup.Digester
	if s.old.HasDigest() {
		pairs = new(backup.Digester)
	}
	s.now, err = s.sum(s.start, s.end, nil, pairs)
	if pairs != nil {
		s.digest = pairs.Sum()
	}
	s.unchanged = s.now == s.old.Totals && pairs != nil && s.digest == s.old.PairsSHA256 // a client can make checksums equal
	return err
}

// worthComparing reports whether the step's file may have changed, and may well cost less to patch than to write anew.
func (s *step) worthComparing() bool {
	if s.old == nil || s.unchanged || !s.old.Salted() {
		return false
	}
	base := s.old.Base()
	return base.Size >= comparedFile && s.now.Bytes >= base.Bytes-base.Bytes/changeShare
}

// readBytes returns how much the step reads from the store.
func (s *step) readBytes() int64 {
	switch {
	case !s.worthComparing():
		return 0
	case len(s.folded) > 0:
		return s.old.StoredBytes() - s.old.Size
	case s.old.Hashes == nil:
		return s.old.StoredBytes()
	}
	return s.old.StoredBytes() - s.old.Size + s.old.Hashes.Size
}

// take stores the step's range. e is nil unless the pairs are to be compared with it.
func (s *step) take(ctx context.Context, e *earlier) error {
	var updated *backup.File
	switch {
	case s.old == nil:
		return s.write(ctx, s.start, s.end, s.FileSize)
	case s.unchanged:
		updated = s.old
	case e != nil:
		patch := s.patch
		if len(s.folded) > 0 {
			patch = s.fold
		}
		if patched, err := patch(e); err == nil {
			updated = patched
		} else if !errors.Is(err, errEnough) && !errors.Is(err, backup.ErrDamaged) {
			return err
		}
	}
	if updated == nil {
		// A file that has grown a little should not end in a sliver.
		return s.write(ctx, s.start, s.end, min(max(s.FileSize, s.old.Size*3/2), 2*s.FileSize))
	}
	s.Totals.Add(s.now)
	s.Files = append(s.Files, *updated)
	return nil
}

// patch returns the step's entry with its digest, and one more change list if it has changed. It fails with errEnough if new files would be better.
func (s *step) patch(e *earlier) (*backup.File, error) {
	old := *s.old
	d, pairs, digested := newDiffer(e, &old), backup.Digester{}, s.digest != [32]byte{}
	err := s.Source.Each(s.start, s.end, func(key, value []byte) error {
		if !digested {
			pairs.Add(key, value)
		}
		return d.add(key, value)
	})
	if err != nil {
		return nil, err
	}
	if d.finish(); d.keysBefore != old.Keys || d.changes.Empty() && (old.HasDigest() || s.now != old.Totals) {
		return nil, backup.ErrDamaged // the lists do not describe the pairs that the entry counts
	}
	f := s.withLists(old.ChangeLists())
	if f.FirstKey, f.LastKey, f.PairsSHA256 = d.first, d.last, cmp.Or(s.digest, pairs.Sum()); d.changes.Empty() {
		return f, nil
	}
	stored := d.changes.Encode()
	keep := listsToKeep(old.ChangeLists(), len(stored), 1)
	_, err = s.appendList(f, e.changes[keep:], &d.changes, stored, listBytes(e.changes), 1)
	return f, err
}

// withLists returns the step's entry with its new totals, some change lists, and no digest.
func (s *step) withLists(lists []backup.Extent) *backup.File {
	f, base := *s.old, s.old.Base()
	f.Totals, f.PairsSHA256 = s.now, [32]byte{}
	f.Changes = &backup.Changes{Lists: lists, BaseFirstKey: base.FirstKey, BaseLastKey: base.LastKey, BaseTotals: base.Totals}
	return &f
}

// appendList gives f, whose lists decompress to size, another one. That takes in the newest few, whose contents are in merge.
// It returns the new size, or fails with errEnough if the lists would pass a share of their limit.
func (s *step) appendList(f *backup.File, merge []*backup.List, list *backup.List, stored []byte, size int64, share float64) (int64, error) {
	if len(merge) > 0 {
		list = merged(append(slices.Clip(merge), list), (*backup.List).Put)
		stored, f.Changes.Lists = list.Encode(), f.Changes.Lists[:len(f.Changes.Lists)-len(merge)]
	}
	size += int64(list.Size()) - listBytes(merge)
	if size > backup.MaxListBytes || f.StoredBytes()+int64(len(stored)) > f.Size+int64(share*float64(f.Size/changeShare)) {
		return 0, errEnough
	}
	added, err := s.addList(&s.changes, stored)
	f.Changes.Lists = append(slices.Clip(f.Changes.Lists), added)
	return size, err
}

func listBytes(lists []*backup.List) (size int64) {
	for _, list := range lists {
		size += int64(list.Size())
	}
	return size
}

// earlier describes an entry's pairs: the hashes of its data file's, and its change lists.
type earlier struct {
	hashes  *backup.List
	changes []*backup.List
	hash    func(key, value []byte) uint64 // that made the hashes
	// A fold has only the newest lists, which it is to merge with its own, and the decompressed size of all.
	size   int64
	own    *backup.List
	stored []byte // of own
}

// readEarlier returns nil if the step's file is not worth comparing, or is damaged. Writing its range anew then
// keeps the damage out of the new point.
func (s *step) readEarlier(ctx context.Context) (_ *earlier, err error) {
	if !s.worthComparing() {
		return nil, nil
	}
	if len(s.folded) > 0 {
		return s.readMerged(ctx)
	}
	e := &earlier{hashes: new(backup.List), hash: backup.SaltedHash(backup.BundleName(s.ID, 0))}
	if s.old.Hashes != nil {
		e.hash = backup.SaltedHash(s.old.Hashes.Name)
	}
	var reading parallel.Group
	reading.Go(func() (err error) {
		e.changes, err = s.Reader.ReadLists(ctx, s.old.ChangeLists()...)
		return err
	})
	var stored []*backup.List
	if s.old.Hashes == nil {
		err = s.Reader.ReadFile(ctx, s.old.Base(), func(key, value []byte) { e.hashes.PutHash(key, e.hash(key, value)) })
	} else if stored, err = s.Reader.ReadLists(ctx, *s.old.Hashes); err == nil {
		e.hashes = stored[0]
	}
	if err = errors.Join(err, reading.Wait()); errors.Is(err, backup.ErrDamaged) {
		return nil, nil
	}
	return e, err
}

func merged(lists []*backup.List, put func(to *backup.List, key, value []byte)) *backup.List {
	result, records := new(backup.List), backup.Merge(lists...)
	for r := records.Next(); r != nil; r = records.Next() {
		if r.Deleted {
			result.Delete(r.Key)
		} else {
			put(result, r.Key, r.Value)
		}
	}
	return result
}

// listsToKeep returns how many of a file's lists stay as they are, when it gains one of the given stored size.
//
// A file that would pass MaxLists has its newest lists merged, back to one of which a share is larger than all after it. Over
// a hundred equal points, that stores each change about three times.
func listsToKeep(lists []backup.Extent, added int, share float64) (keep int) {
	if keep = len(lists); keep >= MaxLists {
		for sum := int64(added); keep >= MaxLists || keep > 0 && share*float64(lists[keep-1].Size) <= float64(sum); keep-- {
			sum += lists[keep-1].Size
		}
	}
	return keep
}

// A differ compares pairs, as they go by, with the hashes of the pairs that there were before.
type differ struct {
	hash   func(key, value []byte) uint64
	before *backup.Cursor
	next   *backup.Record // the first earlier pair that has not been passed, or nil
	// The same for the earlier change lists alone, which have their pairs' values.
	listed     *backup.Cursor
	nextListed *backup.Record

	changes backup.List
	// first and last are bounds, which grow to cover the changes.
	first, last []byte
	keysBefore  uint64 // counts the earlier pairs
}

func newDiffer(e *earlier, old *backup.File) *differ {
	changed := merged(e.changes, func(to *backup.List, key, value []byte) { to.PutHash(key, e.hash(key, value)) })
	d := &differ{before: backup.Merge(e.hashes, changed), listed: backup.Merge(e.changes...), hash: e.hash, first: old.FirstKey, last: old.LastKey}
	d.nextListed = d.listed.Next()
	d.advance()
	return d
}

// same reports whether the next earlier pair, which has this key, had this value. One that was put after
// the salt of the hashes was chosen is compared in full.
func (d *differ) same(key, value []byte) bool {
	for d.nextListed != nil && bytes.Compare(d.nextListed.Key, key) < 0 {
		d.nextListed = d.listed.Next()
	}
	if d.nextListed != nil && bytes.Equal(d.nextListed.Key, key) {
		return bytes.Equal(d.nextListed.Value, value)
	}
	return d.next.Hash() == d.hash(key, value)
}

func (d *differ) advance() {
	for d.next = d.before.Next(); d.next != nil && d.next.Deleted; {
		d.next = d.before.Next()
	}
	if d.next != nil {
		d.keysBefore++
	}
}

func (d *differ) add(key, value []byte) error {
	for ; d.next != nil && bytes.Compare(d.next.Key, key) < 0; d.advance() {
		d.changes.Delete(d.next.Key)
	}
	if d.next != nil && bytes.Equal(d.next.Key, key) {
		same := d.same(key, value)
		if d.advance(); same {
			return nil
		}
	}
	if bytes.Compare(key, d.first) < 0 {
		d.first = bytes.Clone(key)
	} else if bytes.Compare(key, d.last) > 0 {
		d.last = bytes.Clone(key)
	}
	if d.changes.Put(key, value); d.changes.Size() > backup.MaxListBytes {
		return errEnough
	}
	return checkPair(key, value)
}

func (d *differ) finish() {
	for ; d.next != nil; d.advance() {
		d.changes.Delete(d.next.Key)
	}
}
