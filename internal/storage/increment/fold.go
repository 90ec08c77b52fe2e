package increment

import (
	"bytes"
	"context"
	"errors"

	"github.com/longshore-db/longshore/backup"
)

// A fold gives each entry a list of the known changes in its range, and works its totals out from theirs. It reads the
// source only where an entry is written anew, and the store only for lists that it merges.

// AddSlice stores the changes to a range of a table, of which there is at least one, in the writer's segment.
func (w *Writer) AddSlice(start, end []byte, changes []backup.Change) (_ backup.Slice, err error) {
	for i := range changes {
		if err := checkPair(changes[i].Key, changes[i].Value); err != nil {
			return backup.Slice{}, err
		}
	}
	s, stored := backup.EncodeSlice(changes)
	s.Start, s.End = start, end
	s.Extent, err = w.addList(&w.segment, stored)
	return s, err
}

// EndSegment stores the slices that have yet to be.
func (w *Writer) EndSegment() error { return w.flush(&w.segment) }

// countFolded is [step.count] for a fold.
func (s *step) countFolded() {
	s.folded = backup.Between(s.Changes, s.start, s.end)
	s.now, s.unchanged = s.old.Totals, len(s.folded) == 0
	s.now.Add(backup.Delta(s.folded))
}

// share returns a number from a half to one that a fold scales an entry's limits by. Even writes would otherwise
// have all the entries reach them in the same hour.
func (s *step) share() float64 { return 1 - float64(s.old.SHA256[0])/512 }

// readMerged is [step.readEarlier] for a fold.
func (s *step) readMerged(ctx context.Context) (*earlier, error) {
	e, lists := &earlier{own: new(backup.List)}, s.old.ChangeLists()
	for i := range s.folded {
		e.own.Add(&s.folded[i].Record)
	}
	e.stored = e.own.Encode()
	keep, unread := listsToKeep(lists, len(e.stored), s.share()), 0
	if len(lists) > 0 && s.old.Changes.ListBytes > 0 { // otherwise only the lists themselves tell their size
		e.size, unread = s.old.Changes.ListBytes, keep
	}
	read, err := s.Reader.ReadLists(ctx, lists[unread:]...)
	if errors.Is(err, backup.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if e.changes = read[keep-unread:]; e.size == 0 {
		e.size = listBytes(read)
	}
	return e, nil
}

// fold is [step.patch] for known changes.
func (s *step) fold(e *earlier) (_ *backup.File, err error) {
	f := s.withLists(s.old.ChangeLists())
	if first := s.folded[0].Key; bytes.Compare(first, f.FirstKey) < 0 {
		f.FirstKey = first
	}
	if last := s.folded[len(s.folded)-1].Key; bytes.Compare(last, f.LastKey) > 0 {
		f.LastKey = last
	}
	f.Changes.ListBytes, err = s.appendList(f, e.changes, e.own, e.stored, e.size, s.share())
	return f, err
}
