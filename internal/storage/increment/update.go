package increment

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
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

// updateAll divides the source's keys among the earlier entries and new files.
func (t *table) updateAll(ctx context.Context, earlier []backup.File) error {
	if len(earlier) == 0 {
		return t.write(ctx, nil, nil, t.FileSize)
	}
	var start []byte
	if large, err := t.large(nil, earlier[0].FirstKey); err != nil {
		return err
	} else if large {
		start = earlier[0].FirstKey
		if err := t.write(ctx, nil, start, t.FileSize); err != nil {
			return err
		}
	}
	for i, old := range earlier {
		var next []byte
		if i+1 < len(earlier) {
			next = earlier[i+1].FirstKey
		}
		gap := after(old.LastKey)
		large, err := t.large(gap, next)
		if err == nil && !large {
			err = t.update(ctx, old, start, next)
		} else if err == nil {
			if err = t.update(ctx, old, start, gap); err == nil {
				err = t.write(ctx, gap, next, t.FileSize)
			}
		}
		if start = next; err != nil {
			return err
		}
	}
	return nil
}

// large reports whether the pairs in a gap between files deserve a file of their own.
func (t *table) large(start, end []byte) (bool, error) {
	left := t.FileSize / gapShare
	err := t.source.Each(start, end, func(key, value []byte) error {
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

// update stores the pairs in a range that covers old, and no other earlier entry.
func (t *table) update(ctx context.Context, old backup.File, start, end []byte) error {
	var now backup.Totals
	err := t.source.Each(start, end, func(key, value []byte) error {
		now.AddPair(key, value)
		return nil
	})
	if err := errors.Join(err, t.Pace(0)); err != nil || now.Keys == 0 {
		return err
	}
	updated := &old
	if now != old.Totals {
		// Writing the range anew also mends a point whose parent is damaged there.
		if updated, err = t.patch(ctx, old, start, end, now); err != nil && !errors.Is(err, errEnough) && !errors.Is(err, backup.ErrDamaged) {
			return err
		}
	}
	if updated == nil {
		// A file that has grown a little should not end in a sliver.
		return t.write(ctx, start, end, min(max(t.FileSize, old.Size*3/2), 2*t.FileSize))
	}
	if t.totals.Add(now); t.Kept != nil {
		t.Kept(old.Size)
	}
	t.entries = append(t.entries, *updated)
	return nil
}

// patch returns old with the change list that leads to the pairs in a range, which have the totals now.
// It fails with errEnough if new files would be better.
func (t *table) patch(ctx context.Context, old backup.File, start, end []byte, now backup.Totals) (*backup.File, error) {
	base := old.Base()
	if base.Size < comparedFile || now.Bytes < base.Bytes-base.Bytes/changeShare {
		return nil, errEnough
	}
	hashes, lists, err := t.readEarlier(ctx, old)
	if err != nil {
		return nil, err
	}
	d := &differ{before: backup.Merge(hashes, hashesOf(lists)), first: old.FirstKey, last: old.LastKey}
	d.advance()
	if err := t.source.Each(start, end, d.add); err != nil {
		return nil, err
	}
	if d.finish(); d.keysBefore != old.Keys || d.checksumBefore != old.Checksum || d.changes.Empty() {
		return nil, backup.ErrDamaged // the lists do not describe the pairs that the entry counts
	}
	kept, stored, size := mergeNewest(old.ChangeLists(), append(lists, &d.changes))
	f := old
	f.FirstKey, f.LastKey, f.Totals = d.first, d.last, now
	f.Changes = &backup.Changes{Lists: kept, BaseFirstKey: base.FirstKey, BaseLastKey: base.LastKey, BaseTotals: base.Totals}
	if size > backup.MaxListBytes || f.StoredBytes()+int64(len(stored)) > base.Size+base.Size/changeShare {
		return nil, errEnough
	}
	added, err := t.addList(&t.changes, stored)
	f.Changes.Lists = append(slices.Clip(kept), added)
	return &f, err
}

// readEarlier returns the hashes of a data file's pairs, and its change lists.
func (t *table) readEarlier(ctx context.Context, old backup.File) (hashes *backup.List, lists []*backup.List, err error) {
	var reading errgroup.Group
	reading.Go(func() (err error) {
		lists, err = t.Earlier.ReadLists(ctx, old.ChangeLists()...)
		return err
	})
	hashes = new(backup.List)
	var stored []*backup.List
	if old.Hashes == nil {
		err = t.Earlier.ReadFile(ctx, old.Base(), func(key, value []byte) { hashes.PutHash(key, backup.PairHash(key, value)) })
	} else if stored, err = t.Earlier.ReadLists(ctx, *old.Hashes); err == nil {
		hashes = stored[0]
	}
	err = errors.Join(err, reading.Wait())
	return hashes, lists, err
}

// hashesOf merges change lists into one that applies to a hash list.
func hashesOf(lists []*backup.List) *backup.List {
	return merged(lists, func(to *backup.List, key, value []byte) { to.PutHash(key, backup.PairHash(key, value)) })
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

// mergeNewest takes a file's stored lists, and their contents followed by a new list. It returns the stored lists
// to keep, the list to store after them, and the decompressed size of them all.
//
// A file that would pass MaxLists has its newest lists merged, back to one that is larger than all after it. Over
// a hundred equal points, that stores each change about three times.
func mergeNewest(extents []backup.Extent, lists []*backup.List) (kept []backup.Extent, stored []byte, size int) {
	keep, newest := len(extents), lists[len(extents)]
	if stored = newest.Encode(); keep >= MaxLists {
		for sum := int64(len(stored)); keep >= MaxLists || keep > 0 && extents[keep-1].Size <= sum; keep-- {
			sum += extents[keep-1].Size
		}
		newest = merged(lists[keep:], (*backup.List).Put)
		stored = newest.Encode()
	}
	for _, list := range lists[:keep] {
		size += list.Size()
	}
	return extents[:keep], stored, size + newest.Size()
}

// A differ compares pairs, as they go by, with the hashes of the pairs that there were before.
type differ struct {
	before  *backup.Cursor
	next    *backup.Record // the first earlier pair that has not been passed, or nil
	changes backup.List
	// first and last are bounds, which grow to cover the changes.
	first, last []byte
	// These sum up the earlier pairs.
	keysBefore, checksumBefore uint64
}

func (d *differ) advance() {
	for d.next = d.before.Next(); d.next != nil && d.next.Deleted; {
		d.next = d.before.Next()
	}
	if d.next != nil {
		d.keysBefore, d.checksumBefore = d.keysBefore+1, d.checksumBefore+d.next.Hash()
	}
}

func (d *differ) add(key, value []byte) error {
	for ; d.next != nil && bytes.Compare(d.next.Key, key) < 0; d.advance() {
		d.changes.Delete(d.next.Key)
	}
	if d.next != nil && bytes.Equal(d.next.Key, key) {
		same := d.next.Hash() == backup.PairHash(key, value)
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
