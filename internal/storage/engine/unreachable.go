package engine

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// For as long as a view is open, Pebble keeps every file that the database had when it was taken. But a view
// reads only its own span. So each pack knows which keys it has ever held, and goes once nobody can read those.

// cover notes that a pack holds keys in span.
func (s *packStore) cover(id uint64, span keys.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch file := s.files[id]; {
	case file == nil:
	case file.span.End == nil:
		file.span = span
	default:
		file.span = hull(file.span, span)
	}
}

// markAttached notes that Pebble may know of a pack from now on, by these files.
func (s *packStore) markAttached(pack *Pack, files []pebble.ExternalFile) {
	for _, file := range files {
		s.cover(parseExtent(file.ObjName).pack, keys.Span{Start: file.StartKey, End: successor(file.EndKey)})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, part := range pack.parts {
		part.file.attached = true
	}
}

// spanOf returns the keys that cover has noted for a pack, if any.
func (s *packStore) spanOf(id uint64) (span keys.Span, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if file := s.files[id]; file != nil {
		span = file.span
	}
	return span, span.End != nil
}

// coverEarlierPacks notes the keys of the packs that earlier runs attached. It comes before any view.
func (e *Engine) coverEarlierPacks() error {
	levels, err := e.data.SSTables()
	for _, table := range slices.Concat(levels...) {
		b, _ := e.backingOf(table)
		e.packs.cover(b.pack, tableSpan(table))
	}
	return err
}

// deleteUnreachable deletes the packs that Pebble keeps only for views of other keys.
func (e *Engine) deleteUnreachable() error {
	if len(e.viewsInUse()) == 0 {
		return nil
	}
	// The order matters. A lease that is claimed after the listing never sees a pack that is missing from
	// it, and the views of a lease are known by the time that it is released.
	candidates := e.packs.quietFiles()
	used, err := e.usedBackings()
	if err != nil {
		return err
	}
	for id := range candidates {
		if span, known := e.packs.spanOf(id); !known || used[backing{pack: id}] || len(e.leases.overlapping(span)) > 0 {
			delete(candidates, id)
		}
	}
	views := e.viewsInUse()
	for id := range candidates {
		span, _ := e.packs.spanOf(id)
		if i := slices.IndexFunc(views, func(v *View) bool { return v.span.Overlaps(span) }); i >= 0 {
			views[i].keepsPacks.Store(true)
			delete(candidates, id)
		}
	}
	e.packs.markFreed(candidates)
	return e.packs.deleteQuiet(candidates)
}

var errPackFreed = errors.New("it was deleted, as its keys are no longer stored")

func (s *packStore) markFreed(packs map[uint64]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range packs {
		s.freed[id] = true
	}
}

// viewsInUse returns the views that are open or being walked.
func (e *Engine) viewsInUse() (views []*View) {
	for view := range e.views.Range {
		views = append(views, view.(*View))
	}
	return views
}
