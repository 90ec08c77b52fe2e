package repository

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A request can take effect long after its sender has gone on, if it got no answer or its sender was paused and replaced.
// No store can make one request depend on another object, so whoever goes on leaves word in the repository:
//
//   - A hold or root that may yet arrive gets a mark under late/, which stays for good. The holds that it covers count
//     as released. A prune that deletes their point first stores a tombstone, which hides the root if that comes back.
//   - A deletion that may yet arrive stays in its prune's notice, so no copy stores that object again.

const (
	pointsFolder    = "points"
	lateFolder      = "late"
	tombstoneSuffix = ".pruned"
	// releaseTimeout bounds an interrupted command's try at releasing its hold.
	releaseTimeout = 10 * time.Second
)

func tombstoneName(id string) string { return "points/" + id + tombstoneSuffix }

// markLate ends the holds that h covers for good, even those that are stored later. The caller then deletes them.
func (h Hold) markLate(ctx context.Context, store Store) error {
	return putOnce(ctx, store, lateFolder+"/"+h.String(), nil)
}

// MarkLate must come before [Addition.Release] if a request of this attempt or an earlier one may still arrive.
func (a Addition) MarkLate(ctx context.Context) error { return a.hold().markLate(ctx, a.Store) }

// A holdList is what one look at a repository's holds has shown.
type holdList struct {
	holds, late []Hold
	ended       map[string]uint64 // by owner, the last attempt that a mark covers
	// reached has the last point of each standby's attempt, by its hold with no point. A standby that may not delete leaves the earlier ones.
	reached map[Hold]string
}

func listOf(holds, late []Hold) holdList {
	l := holdList{holds, late, map[string]uint64{}, map[Hold]string{}}
	for _, h := range holds {
		if h.Kind == FollowHold {
			l.reached[h.withoutPoint()] = max(l.reached[h.withoutPoint()], h.Point)
		}
	}
	for i, mark := range slices.Concat(late, holds) {
		if i < len(late) || mark.Kind == releaseMark {
			l.ended[mark.Owner] = max(l.ended[mark.Owner], mark.Attempt)
		}
	}
	return l
}

func readHolds(ctx context.Context, store Store) (holdList, error) {
	holds, err := Holds(ctx, store) // first, since a mark is stored before its holds are deleted
	if err != nil {
		return holdList{}, err
	}
	late, err := listHolds(ctx, store, lateFolder)
	return listOf(holds, late), err
}

// stands reports whether a listed hold is one that its owner has neither released nor moved on from.
func (l holdList) stands(h Hold) bool {
	attempt, marked := l.ended[h.Owner]
	return h.Kind != releaseMark && (!marked || h.Attempt > attempt) && h.Point >= l.reached[h.withoutPoint()]
}

// A pointList is one listing of the folder of roots.
type pointList struct {
	// ids are sorted, and leave out hidden: the roots that have a tombstone.
	ids, hidden []string
	// scans are the objects with which prunes mark the end of the folder.
	scans []string
}

func listPoints(ctx context.Context, store Store) (l pointList, _ error) {
	names := map[string]bool{}
	err := store.List(ctx, pointsFolder, func(e objstore.Entry) { names[e.Name] = true })
	for name := range names {
		switch id := strings.TrimSuffix(strings.TrimPrefix(name, "points/"), ".json"); {
		case strings.HasPrefix(name, "points/"+scanHold+"-"):
			l.scans = append(l.scans, name)
		case CheckID(id) != nil || rootName(id) != name:
		case names[tombstoneName(id)]:
			l.hidden = append(l.hidden, id)
		default:
			l.ids = append(l.ids, id)
		}
	}
	slices.Sort(l.ids)
	return l, err
}

// unanswered has the names of the objects that a command's requests may yet store or delete.
type unanswered struct{ names sync.Map }

func watchRequests(ctx context.Context) (context.Context, *unanswered) {
	u := new(unanswered)
	return objstore.OnUnanswered(ctx, func(name string) { u.names.Store(name, true) }), u
}

func (u *unanswered) has(name string) bool {
	_, found := u.names.Load(name)
	return found
}

// release ends a command's own hold, even if the command has been interrupted.
func (u *unanswered) release(ctx context.Context, store Store, h Hold) error {
	ctx, cancel := afterInterrupt(ctx)
	defer cancel()
	if u.has(h.object()) || u.has(rootName(h.Point)) {
		if err := h.markLate(ctx, store); err != nil {
			return err
		}
	}
	return h.drop(ctx, store)
}

// afterInterrupt returns a context that ends [releaseTimeout] after ctx does.
func afterInterrupt(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(releaseTimeout, cancel) })
	return longer, func() {
		stop()
		cancel()
	}
}
