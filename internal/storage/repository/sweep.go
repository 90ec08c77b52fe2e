package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const parallelSweeps = 32

// tidyDenials is how many deletions of old holds or entries may be denied before the younger ones are left too.
const tidyDenials = 64

// A sweep makes the deletions of a prune.
type sweep struct {
	*pruner
	notice    Hold
	announced bool
	late      need // the roots that may be stored again

	denial sync.Once
	denied error // of the first deletion that the store refused
}

// deleteChosen deletes the holds, only then the roots (see [marker.scan]), and last the objects.
func (p *pruner) deleteChosen(ctx context.Context) error {
	s := &sweep{pruner: p, notice: Hold{Kind: pruneHold, Owner: backup.NewID()}, late: needOf(p.holdList.late)}
	if p.standing != nil {
		s.notice.Attempt = standingNotice
	}
	roots := slices.Concat(p.hidden, p.result.Points)
	p.standing.giveWay(ctx, p.store, p.released)
	err := s.deleteHolds(ctx)
	if err == nil && len(roots)+len(p.garbage) > 0 {
		err = s.begin(ctx)
	}
	if err == nil {
		err = s.deleteEach(ctx, roots, s.deleteRoot)
	}
	if clear(p.ignored); err == nil && s.denied != nil {
		err = p.mark(ctx)
	}
	if err == nil && len(p.garbage) > 0 {
		err = s.deleteGarbage(ctx)
	}
	if err = cmp.Or(err, s.endNotice(ctx)); err == nil && s.denied != nil {
		return fmt.Errorf("the store refused some deletions, which a later prune tries again; the others are done: %w", s.denied)
	}
	return err
}

// begin stores the prune's notice, and then checks that it may go on: see notice.go.
func (s *sweep) begin(ctx context.Context) error {
	s.announced = true
	err := s.announce(ctx, s.doomed())
	if err != nil { // the store may be full, and an empty notice stands for every object
		err = s.announce(ctx, nil)
	}
	if err != nil {
		return fmt.Errorf("store the prune's hold (if the store is too full even for that, first delete the root of a point that --dry-run lists): %w", err)
	} else if err := s.refuseCopies(ctx); err != nil {
		return err
	}
	return s.checkChoiceStands(ctx)
}

// deleteEach calls remove for several names at once. It goes on after a denial, as a retention policy gives for young objects.
func (s *sweep) deleteEach(ctx context.Context, names []string, remove func(context.Context, string) error) error {
	return inParallel(ctx, names, func(name string) error {
		err := remove(ctx, name)
		if errors.Is(err, objstore.ErrDenied) {
			s.denial.Do(func() { s.denied = err })
			return nil
		}
		return err
	})
}

// inParallel begins no more calls after a failure, but lets those end that have begun, so that their outcomes are known.
func inParallel[T any](ctx context.Context, items []T, call func(T) error) error {
	calls, live := parallel.WithContext(ctx)
	calls.SetLimit(parallelSweeps)
	for i := 0; i < len(items) && live.Err() == nil; i++ {
		calls.Go(func() error { return call(items[i]) })
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}

// deleteHolds also deletes what other scans have left, and the history's old entries.
func (s *sweep) deleteHolds(ctx context.Context) error {
	var standing []Hold
	spent := slices.Clone(s.listed.scans)
	for _, h := range slices.SortedStableFunc(slices.Values(s.released), func(a, b Hold) int { return cmp.Compare(a.Point, b.Point) }) {
		if s.holdList.stands(h) {
			standing = append(standing, h)
		} else {
			spent = append(spent, h.object())
		}
	}
	if err := inParallel(ctx, standing, func(h Hold) error { return h.drop(ctx, s.store) }); err != nil {
		return err
	} else if err := s.tidy(ctx, spent); err != nil {
		return err
	}
	entries, err := oldEntries(ctx, s.store)
	if err != nil {
		return err
	}
	return s.tidy(ctx, entries)
}

// tidy deletes objects that do no harm if they stay, oldest first. A retention policy may deny that for a month's worth.
func (s *sweep) tidy(ctx context.Context, names []string) error {
	var denials atomic.Int64
	return inParallel(ctx, names, func(name string) error {
		if denials.Load() >= tidyDenials {
			return nil
		} else if err := s.store.Delete(ctx, name); !errors.Is(err, objstore.ErrDenied) {
			return err
		}
		denials.Add(1)
		return nil
	})
}

func (s *sweep) deleteRoot(ctx context.Context, id string) error {
	if s.late.has(id) {
		if err := putOnce(ctx, s.store, tombstoneName(id), nil); err != nil {
			return err
		}
	}
	return s.store.Delete(ctx, rootName(id))
}

// deleteGarbage checks once more that nothing needs the garbage, and deletes it.
func (s *sweep) deleteGarbage(ctx context.Context) error {
	if err := s.scan(ctx, s.requests); err != nil {
		return err
	}
	folders, unwanted := map[string]bool{}, map[string]bool{}
	for name := range s.garbage {
		folder := jobObject.FindStringSubmatch(name)[1]
		for folders[folder] = true; len(name) >= len(folder); name = path.Dir(name) { // directories go once they are empty
			unwanted[name] = true
		}
	}
	return s.deleteEach(ctx, slices.Collect(maps.Keys(folders)), func(ctx context.Context, folder string) error {
		return s.store.Sweep(ctx, folder, func(name string) bool { return !unwanted[name] })
	})
}

func (s *sweep) announce(ctx context.Context, names []string) error {
	slices.Sort(names)
	return s.store.Put(ctx, s.notice.object(), strings.NewReader(strings.Join(append(names, ""), "\n")))
}

// doomed returns the roots and objects that the prune deletes.
func (s *sweep) doomed() []string {
	names := slices.Collect(maps.Keys(s.garbage))
	for _, id := range slices.Concat(s.hidden, s.result.Points) {
		names = append(names, rootName(id))
	}
	return names
}

// endNotice leaves announced only the deletions that got no clear answer, and so may yet take effect.
// It does so even if the prune has failed or been interrupted.
func (s *sweep) endNotice(ctx context.Context) error {
	if pending := slices.DeleteFunc(s.doomed(), func(name string) bool { return !s.requests.has(name) }); len(pending) > 0 {
		ctx, cancel := afterInterrupt(ctx)
		defer cancel()
		s.result.Holds = append(s.result.Holds, s.notice)
		_ = s.announce(ctx, pending) // or else the first notice covers them
	} else if s.announced {
		err := s.requests.release(ctx, s.store, s.notice)
		if err != nil && s.standing != nil {
			s.standing.spent = append(s.standing.spent, spentNotice{s.notice, s.requests})
		}
		return err
	}
	return nil
}
