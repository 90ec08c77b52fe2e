package repository

import (
	"context"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A standing backup prunes again and again, so its prunes must not read every kept point. They read each root once.
// And a plain point names only what its parent names, and objects in its own folder. So if its parent is kept, they keep that
// whole folder, and read none of its pages. What a failed attempt has left there goes once the parent has.

// Standing is what the prunes of one standing backup share. They run one at a time.
type Standing struct {
	// Author must own the repository, or nothing is deleted.
	Author Author
	// Patience is how long a prune waits for other prunes' scans, before it takes them for killed ones and makes them start again.
	Patience time.Duration
	known    map[string]outline
	spent    []spentNotice
}

// giveWay waits for the scans among some holds to end. Nothing but their progress rests on that. s may be nil.
func (s *Standing) giveWay(ctx context.Context, store Store, holds []Hold) {
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	for _, h := range holds {
		for runs := h.Kind == scanHold; runs && parallel.Sleep(ctx, time.Second); {
			runs, _ = exists(ctx, store, h.object())
		}
	}
}

// A spentNotice is that of a prune whose deletions have all been answered, but which the store has kept from releasing it.
type spentNotice struct {
	Hold
	requests *unanswered
}

// releaseSpent tries again to release the earlier prunes' notices. s may be nil.
func (s *Standing) releaseSpent(ctx context.Context, store Store) error {
	for s != nil && len(s.spent) > 0 {
		n := s.spent[0]
		if err := n.requests.release(ctx, store, n.Hold); err != nil {
			return err
		}
		s.spent = s.spent[1:]
	}
	return nil
}

// An outline is all that the choice of points needs from a root.
type outline struct {
	*backup.Point
	partial bool
}

// readOutlines returns those of the points that are still there, in order.
func (p *pruner) readOutlines(ctx context.Context, ids []string) (outlines []outline, _ error) {
	known := map[string]outline{}
	unread := slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		if p.standing != nil && p.standing.known[id].Point != nil {
			known[id] = p.standing.known[id]
		}
		return known[id].Point != nil
	})
	err := eachOf(ctx, p.store, p.key, unread, func(id string, b *backup.Backup, err error) error {
		if err == nil {
			known[id] = outline{b.Point, b.Missing.Count > 0}
		}
		return err
	})
	for _, id := range ids {
		if o, found := known[id]; found {
			outlines = append(outlines, o)
		}
	}
	if p.standing != nil {
		p.standing.known = known
	}
	return outlines, err
}

// spareFolders picks the points whose folders are kept whole. It must come before the objects are listed.
// A wrong guess at what expires only leaves objects for the next prune.
func (p *pruner) spareFolders(rules Retention, outlines []outline) {
	var points []*backup.Point
	partial := map[string]bool{}
	for _, o := range outlines {
		points, partial[o.ID] = append(points, o.Point), o.partial
	}
	expired := rules.expired(points, partial, nil)
	stays := func(id string) bool { return has(p.state.listed, id) && !has(expired, id) }
	p.spared = map[string]*backup.Point{}
	for _, point := range points {
		if point.Plain && stays(point.ID) && stays(point.Parent) {
			p.spared[suffixOf(point.ID)] = point
		}
	}
}

// sparedParent returns the parent of a point whose folder is kept whole, or "".
func (m *marker) sparedParent(id string) string {
	if point := m.spared[suffixOf(id)]; point != nil && point.ID == id {
		return point.Parent
	}
	return ""
}
