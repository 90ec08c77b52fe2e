package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
)

// A take-over changes which points count, and so voids a prune's choice, which may have taken hours. A prune checks for that
// before it deletes roots. Those requests may be delayed for any time, so it checks again before it deletes any data.
// For a prune that does not get so far, see saved.go.

// countsOtherPoints reports whether a point has been set aside or disputed since an earlier look, or has ceased to be.
func (s *State) countsOtherPoints(earlier *State) bool {
	return slices.ContainsFunc(s.listed, func(id string) bool {
		return has(earlier.listed, id) && (s.SetAside(id) != earlier.SetAside(id) || s.Disputed(id) != earlier.Disputed(id))
	})
}

func (p *pruner) checkStands(ctx context.Context) error {
	now, err := p.readState(ctx)
	if err == nil && now.countsOtherPoints(p.state) {
		return errors.New("the repository was taken over meanwhile, so nothing was deleted; repeat the prune")
	}
	return err
}

// undoUnlessStands stores the deleted roots again, and fails, if the prune has been overtaken.
func (p *pruner) undoUnlessStands(ctx context.Context) error {
	now, err := ReadState(ctx, p.store)
	if err != nil || now.number <= p.state.number || !now.countsOtherPoints(p.state) {
		return err
	}
	shared := now.sharedUntil(p.state.history)
	counts := func(id string) bool { return id <= shared && !now.SetAside(id) && !p.state.SetAside(id) }
	counted := slices.DeleteFunc(slices.Clone(p.removed), func(b *backup.Backup) bool { return !counts(b.Point.ID) })
	clear(p.garbage)
	if err := putBack(ctx, p.store, p.key, counted); err != nil {
		return fmt.Errorf("the repository was taken over while points were being deleted, and not all could be put back: %w", err)
	}
	p.result.Kept += len(counted)
	p.result.Points = slices.DeleteFunc(p.result.Points, counts)
	return errors.New("the repository was taken over meanwhile, so the deleted points of its history were put back; repeat the prune")
}

// putBack stores roots whose objects ought still to be there. Another prune may be deleting those, so it works as a copy does.
func putBack(ctx context.Context, store Store, key *backup.Key, points []*backup.Backup) error {
	c := &copier{from: store, mender: mender{to: store, key: key, sound: map[string]map[int64]bool{}}, own: Hold{Kind: copyHold, Owner: backup.NewID()}}
	ctx, c.requests = watchRequests(ctx)
	var holds holdList
	err := c.own.Take(ctx, store, nil)
	if err == nil {
		holds, err = readHolds(ctx, store)
	}
	if err == nil {
		err = cmp.Or(c.readNotices(ctx, holds), c.survey(ctx))
	}
	var unfit error
	for _, b := range slices.Backward(points) {
		delete(c.doomed, rootName(b.Point.ID)) // if that deletion is yet to come, the root is still saved
		if err == nil {
			err = c.mend(ctx, b, b.Data(), true)
		}
		if err == nil {
			err = c.commitPoint(ctx, b)
		}
		if isUnfit(err) {
			unfit, err = err, nil
		}
	}
	return cmp.Or(err, c.requests.release(ctx, store, c.own), unfit)
}
