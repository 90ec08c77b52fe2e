package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/revoked"
)

// rootTries bounds how often a copy stores a point's root. Each prune that had already chosen the point may delete it once.
const rootTries = 4

// sourceLooks bounds how often a copy lists the source because a prune has overtaken it. Each look has less to copy, unless the link is too slow.
const sourceLooks = 16

// ErrOntoItself means that a copy's two URLs lead to the same objects.
var ErrOntoItself = errors.New("the source and the destination are the same place, so nothing was copied")

// Copied counts what a copy has stored. Backups counts points, or the single backup. SetAside counts the points that its take-over has set aside.
type Copied struct{ Backups, Objects, Bytes, SetAside int64 }

// Copy stores in to whatever it lacks of the backup or repository in from, or has with other bytes. If it succeeds, it has
// read or stored all that the backups in to need, and found that sound. Each root goes after all that it names.
// It writes nothing to from, and may be interrupted and repeated.
func Copy(ctx context.Context, from, to Store, key *backup.Key) (Copied, error) {
	return CopyWith(ctx, from, to, key, CopyOptions{})
}

// CopyOptions adjust a copy.
type CopyOptions struct {
	// SkipExisting trusts by their sizes the objects of the backups that the destination already has.
	SkipExisting bool
	// TakeOver gives the destination the source's history, where the copy would otherwise fail with [ErrDiverged].
	TakeOver bool
}

// CopyWith is [Copy] with options.
func CopyWith(ctx context.Context, from, to Store, key *backup.Key, o CopyOptions) (Copied, error) {
	return (&copier{from: from, mender: mender{to: to, key: key}, options: o, takeOver: o.TakeOver}).run(ctx)
}

type copier struct {
	mender
	from      Store
	options   CopyOptions
	takeOver  bool // until the destination has the source's history
	requests  *unanswered
	listFirst sync.Once // copies the revocations ahead of the first root

	// These last as long as one hold of the copy.
	own      Hold
	source   *State                    // as of the last look
	follows  bool                      // the destination's history then continued the source's, or it had none
	arriving []string                  // the points whose roots other copies were storing at the start
	present  map[string]*backup.Backup // the points that to had at the start; nil for one that cannot be opened
	done     map[string]bool           // the points that are sound in to, or have an error in failed
	failed   []error                   // one bad point must not hold up the others
}

func (c *copier) run(ctx context.Context) (Copied, error) {
	ctx, c.requests = watchRequests(ctx)
	c.sound = map[string]map[int64]bool{}
	b, err := backup.OpenWithKey(ctx, c.from, c.key)
	if marker, isRepository := errors.AsType[backup.RepositoryError](err); err == nil {
		err = c.copySingle(ctx, b)
	} else if isRepository {
		if err = c.key.Match(marker.KeyID); err == nil {
			err = c.copyRepository(ctx)
		}
	}
	if err == nil {
		err = revoked.Copy(ctx, c.from, c.to, c.key)
	}
	return c.copied, err
}

func (c *copier) copySingle(ctx context.Context, b *backup.Backup) error {
	digest, err := backup.ReadDigest(ctx, c.to)
	if err == nil && !bytes.Equal(digest, b.Digest[:]) {
		return backup.ErrExists
	} else if err != nil && !absent(err) {
		return err
	}
	if err := c.survey(ctx); err != nil {
		return err
	}
	if err := c.mend(ctx, b, b.Data(), c.options.SkipExisting && digest != nil); err != nil || digest != nil {
		return err
	}
	return c.copyRoot(ctx, b, c.to)
}

func (c *copier) copyRepository(ctx context.Context) error {
	if err := Create(ctx, c.to, c.key); err != nil {
		return fmt.Errorf("at the destination: %w", err)
	}
	for {
		c.own = Hold{Kind: copyHold, Owner: backup.NewID()}
		err := c.own.Take(ctx, c.to, nil)
		if err == nil {
			err = c.checkApart(ctx)
		}
		if err == nil {
			err = c.copyHeld(ctx)
		}
		if err = cmp.Or(err, c.requests.release(ctx, c.to, c.own)); !errors.Is(err, errHoldLost) {
			return err
		}
	}
}

// checkApart fails if the copy's hold shows in the source too. A source may deny reads of what it lacks, so no error shows anything.
func (c *copier) checkApart(ctx context.Context) error {
	if found, _ := exists(ctx, c.from, c.own.object()); found {
		return ErrOntoItself
	}
	return nil
}

// tryConditionalWrites checks a destination that has yet to get its history, which rests on them.
func (c *copier) tryConditionalWrites(ctx context.Context) error {
	if numbers, err := listEntries(ctx, c.to); err != nil || len(numbers) > 0 {
		return err
	}
	folder := "pages/" + c.own.Owner
	err := backup.CheckConditional(ctx, c.to, folder+"/0/"+c.own.Owner+"/probe")
	_ = c.to.Sweep(ctx, folder, func(string) bool { return false }) // or else a prune does
	return err
}

// copyHeld does the work of a copy that has its hold.
func (c *copier) copyHeld(ctx context.Context) error {
	c.done, c.failed, c.arriving = map[string]bool{}, nil, nil
	holds, err := readHolds(ctx, c.to)
	for _, h := range holds.holds {
		if h.Kind == commitHold {
			c.arriving = append(c.arriving, h.Point)
		}
	}
	if err == nil {
		c.doomed, err = readNotices(ctx, c.to, true)
	}
	for _, step := range []func(context.Context) error{c.tryConditionalWrites, c.openPresent, c.survey, c.copyPoints, c.checkOthers} {
		if err == nil {
			err = step(ctx)
		}
	}
	if err == nil {
		err = c.releaseOthers(ctx, holds)
	}
	if err == nil && len(c.failed) > 0 {
		return fmt.Errorf("%d of the points are not sound or cannot be copied, and the others are copied; the last of those: %w", len(c.failed), c.failed[len(c.failed)-1])
	}
	return err
}

func (c *copier) openPresent(ctx context.Context) error {
	ids, err := IDs(ctx, c.to)
	if err != nil {
		return err
	}
	c.present = map[string]*backup.Backup{}
	for _, id := range ids {
		c.present[id] = nil
	}
	return EachReadable(ctx, c.to, c.key, func(b *backup.Backup) { c.present[b.Point.ID] = b })
}

// copyPoints copies the source's points, also those that are set aside. One that is pruned under it may have been replaced by a newer one,
// so it then looks again. Of the points that have come since the first look it wants only the last, or it might never catch up.
func (c *copier) copyPoints(ctx context.Context) error {
	var first, missed []string
	later := map[string]outline{}
	for range sourceLooks {
		from, err := c.readSource(ctx)
		if err != nil {
			return err
		} else if first == nil {
			first = from.listed
		}
		passed, err := c.superseded(ctx, from, slices.DeleteFunc(slices.Clone(from.listed), func(id string) bool { return has(first, id) }), later)
		if err != nil {
			return err
		} else if err := c.copyHistory(ctx, from); err != nil {
			return err
		}
		if err := c.setAside(ctx, slices.DeleteFunc(slices.Clone(from.listed), func(id string) bool { return !from.SetAside(id) })); err != nil {
			return err
		}
		if i := slices.IndexFunc(missed, func(id string) bool { return has(from.listed, id) }); i >= 0 {
			return fmt.Errorf("%w: the source lists %s, but does not serve it", ErrNoPoint, rootName(missed[i]))
		}
		wanted := slices.DeleteFunc(c.notDone(from.listed), func(id string) bool { return has(passed, id) })
		err = eachOf(ctx, c.from, c.key, wanted, func(id string, b *backup.Backup, err error) error {
			if err == nil {
				err = c.copyPoint(ctx, b)
			}
			return c.settle(ctx, c.from, id, err)
		})
		if err != nil {
			return err
		} else if missed = c.notDone(wanted); len(missed) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: the source has pruned even its newest points before they could be copied, %d times; "+
		"keep them for longer, or `job pause` its standing backup meanwhile, and repeat the copy", ErrNoPoint, sourceLooks)
}

// superseded returns, in order, those of some of the source's points that no prune has to keep, since later ones stand in for them.
// It adds their outlines to known, so that the next look needs only young roots, which no prune is about to delete.
func (c *copier) superseded(ctx context.Context, from *State, ids []string, known map[string]outline) (passed []string, _ error) {
	unread := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return known[id].Point != nil })
	err := eachOf(ctx, c.from, c.key, unread, readable(func(b *backup.Backup) { known[b.Point.ID] = outline{b.Point, b.Missing.Count > 0} }))
	var points []*backup.Point
	partial := map[string]bool{}
	for _, id := range ids {
		if o := known[id]; o.Point != nil && !from.unknown(id) {
			points, partial[id] = append(points, o.Point), o.partial
		}
	}
	kept := from.lastOfEachOwner(points, partial)
	for _, p := range points {
		if !kept[p.ID] {
			passed = append(passed, p.ID)
		}
	}
	return passed, err
}

// readSource returns the source's state, unless that may not be copied.
func (c *copier) readSource(ctx context.Context) (*State, error) {
	from, err := readWholeState(ctx, c.from)
	if err == nil {
		err = from.InferTerms(ctx, c.from, c.key)
	}
	if err == nil && from.lost && !c.takeOver {
		err = errHistoryLost
	}
	if err == nil && !c.takeOver {
		err = from.checkHidesNone(ctx, c.from, c.key)
	}
	if err != nil {
		return nil, fmt.Errorf("at the source: %w", err)
	} else if len(from.points()) == 0 {
		return nil, fmt.Errorf("%w: the source shows none", ErrNoPoint)
	}
	return from, nil
}

// copyHistory has the destination's history cover the source's points.
func (c *copier) copyHistory(ctx context.Context, from *State) error {
	var counted []string
	to, err := extend(ctx, c.to, c.key, func(to *State) (*history, error) {
		if err := to.InferTerms(ctx, c.to, c.key); err != nil {
			return nil, err
		}
		h, err := follow(from, to, c.takeOver, c.arriving)
		if h != nil && c.takeOver {
			counted, err = to.points(), c.doomed.checkNoRoots()
		}
		return h, err
	})
	if err == nil {
		c.copied.SetAside += int64(len(slices.DeleteFunc(counted, func(id string) bool { return !to.SetAside(id) })))
	} else if errors.Is(err, ErrHistory) {
		err = fmt.Errorf("at the destination: %w", err)
	}
	c.takeOver, c.source, c.follows = false, from, err == nil && (to.number == 0 || to.continues(from.history))
	return err
}

// setAside has the destination's history leave out some points before their roots arrive, apart from any that it already counts.
func (c *copier) setAside(ctx context.Context, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	_, err := extend(ctx, c.to, c.key, func(to *State) (*history, error) {
		own := to.points()
		aside := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == to.Newest || has(own, id) })
		if !slices.ContainsFunc(aside, func(id string) bool { return !has(to.Aside, id) }) {
			return nil, nil
		} else if err := to.InferTerms(ctx, c.to, c.key); err != nil {
			return nil, err
		}
		h := to.history
		h.Highest, h.Aside = max(h.Highest, h.Newest), to.asideWith(aside...)
		return &h, nil
	})
	return err
}

func (c *copier) notDone(ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return c.done[id] })
}

// settle records the outcome for a point of store, unless it has been pruned meanwhile. It returns an error that ends the copy.
func (c *copier) settle(ctx context.Context, store Store, id string, err error) error {
	if c.done[id] = err == nil; err == nil || errors.Is(err, errHoldLost) {
		return err
	}
	if errors.Is(err, finalize.ErrIncomplete) { // without the hold, a prune may have deleted what was just stored
		if err := c.own.check(ctx, c.to); err != nil {
			return err
		}
	}
	if found, err := exists(ctx, store, rootName(id)); !found {
		return err
	}
	if err = fmt.Errorf("point %s: %w", id, err); !isUnfit(err) {
		return err
	}
	c.done[id], c.failed = true, append(c.failed, err)
	return nil
}

// checkOthers checks the points that only the destination has, and mends them as far as the source allows.
func (c *copier) checkOthers(ctx context.Context) error {
	to, err := ReadState(ctx, c.to)
	if err != nil {
		return err
	}
	if newest := last(to.points()); c.present[newest] != nil && !c.done[newest] && TimeOf(newest).After(time.Now()) {
		c.failed = append(c.failed, fmt.Errorf("the destination's %s is dated after this clock, so restores would take it for the newest; "+
			"the source does not have it, so delete it there too", rootName(newest)))
	}
	if c.options.SkipExisting {
		return nil
	}
	return eachOf(ctx, c.to, c.key, c.notDone(slices.Sorted(maps.Keys(c.present))), func(id string, b *backup.Backup, err error) error {
		if err == nil {
			err = c.mend(ctx, b, backup.DataReader{Source: c.from, Key: c.key.ObjectKey()}, false)
		}
		if isDamage(err) {
			err = fmt.Errorf("it is damaged at the destination, and the source cannot mend it (to give it up, delete %s there): %w", rootName(id), err)
		}
		return c.settle(ctx, c.to, id, err)
	})
}

// releaseOthers ends the holds of copies that were killed, which would stop every prune or keep a point for ever.
// A copy that still runs starts again.
func (c *copier) releaseOthers(ctx context.Context, l holdList) (err error) {
	for _, h := range l.holds {
		if h == c.own || !l.stands(h) {
			continue
		}
		ended := h.Kind == copyHold
		if h.Kind == commitHold {
			if ended, err = exists(ctx, c.to, rootName(h.Point)); ended {
				err = h.markLate(ctx, c.to)
			}
		}
		if err == nil && ended {
			err = h.drop(ctx, c.to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyPoint copies a point's objects, and then its root unless that is present.
func (c *copier) copyPoint(ctx context.Context, b *backup.Backup) error {
	if err := c.doomed.check(rootName(b.Point.ID)); err != nil {
		return err
	}
	had, present := c.present[b.Point.ID]
	same := had != nil && had.Digest == b.Digest
	if err := c.mend(ctx, b, b.Data(), c.options.SkipExisting && same); err != nil || same {
		return err
	} else if present {
		return c.mendRoot(ctx, b)
	}
	return c.commitPoint(ctx, b, c.to)
}

// mendRoot replaces the destination's root of a point if that is damaged. One wrong answer is not damage, so it reads that again.
// It fails if both roots are valid and differ, since nothing shows which has been altered.
func (c *copier) mendRoot(ctx context.Context, b *backup.Backup) error {
	theirs, err := Open(ctx, c.to, c.key, b.Point.ID)
	if err == nil && theirs.Digest == b.Digest {
		return nil
	} else if err == nil {
		err = eachInUse(ctx, theirs, func(backup.Extent) {})
	}
	switch {
	case errors.Is(err, ErrNoPoint): // a prune had already chosen it
		return c.commitPoint(ctx, b, c.to)
	case isDamage(err):
		if err = c.commitPoint(ctx, b, overwriting{c.to}); !errors.Is(err, objstore.ErrDenied) {
			return err
		}
	case err != nil:
		return err
	}
	return fmt.Errorf("%w: at the destination, %s differs from the source's; delete it there, and repeat the copy", backup.ErrInvalid, rootName(b.Point.ID))
}

// overwriting is a store in which a new object replaces an old one.
type overwriting struct{ Store }

func (s overwriting) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.Put(ctx, name, body)
}

// commitPoint stores the root of a point whose objects are all there. A second hold, which no other copy releases
// before that root is stored, covers them from the check of the copy's own hold on.
func (c *copier) commitPoint(ctx context.Context, b *backup.Backup, roots Store) error {
	h := Hold{Kind: commitHold, Owner: backup.NewID(), Point: b.Point.ID}
	err := c.to.Put(ctx, h.object(), bytes.NewReader(b.Root()))
	if err == nil {
		err = c.own.check(ctx, c.to)
	}
	if err == nil {
		err = c.deleteTombstone(ctx, b.Point.ID)
	}
	if err == nil {
		for range rootTries {
			if err = c.copyRoot(ctx, b, At(roots, b.Point.ID)); !absent(err) {
				break
			}
		}
		if err != nil {
			return err // the root may still arrive, so the hold stays
		}
		err = c.disown(ctx, b.Point.ID)
	}
	return cmp.Or(err, c.requests.release(ctx, c.to, h))
}

// disown sets a point aside that the copy has just brought, and has the copy start again, if another has replaced the history meanwhile.
func (c *copier) disown(ctx context.Context, id string) error {
	replaced := func(to *State) bool {
		return c.follows && to.number > 0 && !to.continues(c.source.history) && id > to.sharedUntil(c.source.history)
	}
	glance := new(State) // to list all the points for each would take too long
	if err := glance.readLastEntry(ctx, c.to); err != nil || !replaced(glance) {
		return err
	}
	_, err := extend(ctx, c.to, c.key, func(to *State) (*history, error) {
		if !replaced(to) || has(to.Aside, id) {
			return nil, nil
		}
		h := to.history
		h.Aside = slices.Sorted(slices.Values(append(to.asideWith(), id)))
		return &h, nil
	})
	return cmp.Or(err, errHoldLost)
}

// deleteTombstone lets a point that was pruned at the destination show there again.
func (c *copier) deleteTombstone(ctx context.Context, id string) error {
	found, err := exists(ctx, c.to, tombstoneName(id)) // a copy needs no right to delete otherwise
	if found {
		if err = c.to.Delete(ctx, tombstoneName(id)); errors.Is(err, objstore.ErrDenied) {
			return fmt.Errorf("%w it: %w", ErrPruning, err)
		}
	}
	return err
}

// copyRoot stores b's root, and reads it back.
func (c *copier) copyRoot(ctx context.Context, b *backup.Backup, to Store) error {
	c.listFirst.Do(func() { _ = revoked.Copy(ctx, c.from, c.to, c.key) }) // a copy that succeeds tries again, and reports any error
	if err := to.PutNew(ctx, backup.RootName, bytes.NewReader(b.Root())); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	switch digest, err := backup.ReadDigest(ctx, to); {
	case err != nil:
		return fmt.Errorf("read the root back: %w", err)
	case !bytes.Equal(digest, b.Digest[:]):
		return backup.ErrExists
	}
	c.copied.Backups++
	return nil
}
