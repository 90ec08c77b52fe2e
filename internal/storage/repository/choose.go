package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
)

// A Choice picks a point: the one with ID, or else the history's newest at or before AsOf, or else its newest of all.
type Choice struct {
	ID   string
	AsOf time.Time
}

// Chosen is as much as [Find] has found out, even if it failed.
type Chosen struct {
	Backup *backup.Backup
	// State and ID are set if the history was asked for the point.
	State *State
	ID    string
}

// Choose opens the chosen point of a repository. The zero choice also opens a single backup.
func Choose(ctx context.Context, store Store, key *backup.Key, c Choice) (*backup.Backup, error) {
	found, err := Find(ctx, store, key, c)
	return found.Backup, err
}

// Find is [Choose], and also returns what the choice rests on.
func Find(ctx context.Context, store Store, key *backup.Key, c Choice) (found Chosen, _ error) {
	b, err := backup.OpenWithKey(ctx, store, key)
	marker, isRepository := errors.AsType[backup.RepositoryError](err)
	if err == nil && (c.ID != "" || !c.AsOf.IsZero()) {
		return found, fmt.Errorf("%w; leave out --point and --as-of", ErrSingle)
	} else if !isRepository {
		return Chosen{Backup: b}, err
	}
	if err := key.Match(marker.KeyID); err != nil {
		return found, err
	}
	if c.ID != "" {
		err = CheckID(c.ID)
	} else if found.State, err = readWholeState(ctx, store); err == nil {
		if !c.AsOf.IsZero() { // with no history, only the roots show disputes
			if err := found.State.InferTerms(ctx, store, key); err != nil {
				return Chosen{}, err
			}
		}
		found.ID, err = found.State.newestAt(c.AsOf)
		c.ID = found.ID
	}
	if err == nil {
		found.Backup, err = Open(ctx, store, key, c.ID)
	}
	return found, err
}

// newestAt returns the last point at or before a time, unless that is zero. If that point is unknown, missing or disputed, it also returns an error.
func (s *State) newestAt(asOf time.Time) (string, error) {
	ids := s.points()
	if s.lost {
		return last(ids), errHistoryLost
	}
	for _, id := range slices.Backward(ids) {
		switch {
		case !asOf.IsZero() && TimeOf(id).After(asOf):
		case s.unknown(id):
			return id, fmt.Errorf("%w: it lacks point %s, which a replaced cluster may have stored; see `longshore backups list URL`, and name a point with --point", ErrHistory, id)
		case id == last(ids) && id < s.expected:
			return s.expected, fmt.Errorf("%w: its newest, %s, has been lost or deleted, or a copy has yet to bring it; finish any copy, or pass --point %s for the newest that is there",
				ErrNoPoint, s.expected, id)
		default:
			return id, cmp.Or(s.Gaps.check(id, asOf), s.CheckUndisputed(id))
		}
	}
	if len(s.listed) == 0 && s.expected != "" {
		return s.expected, fmt.Errorf("%w: its newest, %s, has been lost or deleted, or a copy has yet to bring it", ErrNoPoint, s.expected)
	}
	if len(s.listed) == 0 {
		return "", fmt.Errorf("%w: no backup to it has finished yet", ErrNoPoint)
	} else if len(ids) == 0 {
		return s.expected, fmt.Errorf("%w: all that it has are set aside; finish the copy into it, or name one with --point", ErrNoPoint)
	}
	if s.listed[0] < ids[0] && !TimeOf(s.listed[0]).After(asOf) {
		return "", fmt.Errorf("%w: those up to that time are set aside; see `longshore backups list URL`, and name one with --point", ErrNoPoint)
	}
	return "", fmt.Errorf("%w: its oldest is of %s, which is after %s", ErrNoPoint, TimeOf(ids[0]).Format(TimeLayout), asOf.UTC().Format(TimeLayout))
}
