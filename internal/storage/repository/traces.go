package repository

import (
	"context"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A root of format 3 or earlier names only its parent, the newest point that its backup saw. That leaves out a point
// that was lost before the backup began, or was stored beside it. This file looks for what else such a point has left.

// anyID finds the ids of points in names and entries, including the fields that only the fifth release has.
var anyID = regexp.MustCompile(idForm)

// tracesPoint reports whether anything stored tells of a point between the one before and the first of the later ones.
// It reads every entry of the history, and every later root.
func (s *State) tracesPoint(ctx context.Context, store Store, key *backup.Key, before string, later []string) (bool, error) {
	var traced atomic.Bool
	note := func(text string) {
		if slices.ContainsFunc(anyID.FindAllString(text, -1), func(id string) bool { return before < id && id < later[0] && !s.SetAside(id) }) {
			traced.Store(true)
		}
	}
	holds, err := readHolds(ctx, store)
	if err != nil {
		return false, err
	}
	for _, h := range holds.holds {
		if note(h.Point); h.Kind == copyHold && holds.stands(h) { // it may have any point left to bring
			return true, nil
		}
	}
	if err := store.List(ctx, "awaited", func(e objstore.Entry) { note(e.Name) }); err != nil {
		return false, err
	}
	numbers, err := listEntries(ctx, store)
	if err == nil {
		err = inParallel(ctx, numbers, func(n uint64) error {
			stored, _, err := readEntry(ctx, store, n)
			note(string(stored))
			return err
		})
	}
	if err == nil && !traced.Load() {
		err = eachOf(ctx, store, key, later, readable(func(b *backup.Backup) { note(b.Point.Parent + " " + b.Point.Origin) }))
	}
	return traced.Load(), err
}
