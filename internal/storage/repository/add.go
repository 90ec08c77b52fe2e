package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/finalize"
)

// An Addition is one attempt of a backup job at adding a point.
type Addition struct {
	Store  Store
	Key    *backup.Key
	Author Author
	// Folder is the job's, from [backup.NewID]. Its writers' ids are FOLDER/ATTEMPT/ID, each with a new ID.
	Folder  string
	Attempt uint64
	// Standing says that the job has added points before. It then claims no emptied repository, since nobody has asked for that.
	Standing bool
	// Origin, if set, takes the repository's points, and returns one that was stored in full, which may have been pruned, or "".
	// The new one shares no object with a point of an earlier origin.
	// A full point is dated at its cut, so others that were added while it was being stored are newer, and may be damaged.
	Origin func(ids []string) string
	// Find, if set, is all that [Addition.Commit] looks for in the store: see [backup.Editor.Commit].
	Find []backup.Extent
	// Aside, if set, is the folder of an earlier attempt, which still has its holds, and many of those objects.
	Aside string
	// Full has all that Origin may return, since in a long history it is given only the newest points and those.
	Full []string
	// EndsTenure, if set, is the first point from before the last recovery that is being stored while a second job runs: see recovery.go.
	EndsTenure string
	// Bookmarks, if set, last from one point to the next.
	Bookmarks *Bookmarks
}

func (a Addition) hold() Hold { return Hold{Kind: BackupHold, Owner: a.Folder, Attempt: a.Attempt} }

// A Start says what a point follows. Either id may be empty.
type Start struct {
	// Parent is the point to compare with: the newest, or [Addition.Origin] if the newest is of an earlier origin.
	Parent string
	// Newest is the history's newest point, even if its root is missing. Unless another job takes a cut first, it is the [backup.Point.Previous].
	Newest string
	// Recovered is the [Author.Recovered] as of then. After a later recovery, the attempt must begin again before it takes a cut.
	Recovered uint64
}

// Begin holds the job's folders and the parent point. With full, there is no parent. It releases the holds of earlier attempts.
//
// It fails with [ErrNotOwner] unless the author owns the repository, or that is new.
// It fails until now is past the newest point's time, so that points are in the order of their data with no time made up.
func (a Addition) Begin(ctx context.Context, now func() time.Time, full bool) (start Start, _ error) {
	if err := Check(ctx, a.Store, a.Key); err != nil {
		return start, err
	}
	s, err := a.open(ctx, now)
	if err == nil {
		err = a.noteRecovery(ctx, s)
	}
	if err != nil {
		return start, err
	}
	var b *backup.Backup
	if ids := s.points(); !full && len(ids) > 0 {
		start.Parent, b, err = a.openParent(ctx, ids, s.unlistedUntil)
	}
	if start.Newest, start.Recovered = s.Newest, a.Author.Recovered; err == nil {
		err = a.hold().Take(ctx, a.Store, b)
	}
	if a.Attempt--; err == nil && a.Attempt > 0 {
		_ = a.Release(ctx) // the job tries again when it ends
	}
	return start, err
}

func (a Addition) openParent(ctx context.Context, ids []string, unlistedUntil string) (id string, b *backup.Backup, err error) {
	id, origin := ids[len(ids)-1], ""
	if b, err = Open(ctx, a.Store, a.Key, id); err != nil {
		return id, nil, err
	}
	for _, full := range a.Full {
		if rootName(full) <= unlistedUntil && full >= originRank(b.Point) {
			if found, err := hasPoint(ctx, a.Store, full); err != nil {
				return "", nil, err
			} else if found {
				ids = append(ids, full)
			}
		}
	}
	if a.Origin != nil {
		origin = a.Origin(ids)
	}
	if b.Origin() == origin || originRank(b.Point) >= origin {
		return id, b, nil
	} else if !slices.Contains(ids, origin) { // it has been pruned
		return "", nil, nil
	}
	b, err = Open(ctx, a.Store, a.Key, origin)
	return origin, b, err
}

// Borrow holds another point than the parent, so that the new one may share its objects. It fails with [ErrNoPoint] if a prune came first.
func (a Addition) Borrow(ctx context.Context, point *backup.Backup) error {
	return a.hold().Take(ctx, a.Store, point)
}

// Stamp gives a point its id, from its time.
func (a Addition) Stamp(p *backup.Point) {
	p.Time = p.Time.UTC().Truncate(time.Millisecond)
	p.ID = PointID(p.Time, a.Folder)
}

// Commit is [finalize.Root] for the point with the given id and parent. It also fails with [finalize.ErrIncomplete]
// if an operator has released the attempt's hold, and with [ErrNotOwner] if another cluster has taken the repository over.
func (a Addition) Commit(ctx context.Context, id, parent string, root []byte) (finalize.Result, error) {
	hold := a.hold()
	hold.Point = parent
	mayStore := func() error {
		stands, refusal := hold.Stands(ctx, a.Bookmarks.On(a.Store))
		if refusal != nil {
			return refusal
		} else if !stands {
			refusal = fmt.Errorf("%w: its hold %s was released, so a prune may have deleted its files", finalize.ErrIncomplete, hold)
		} else if refusal = a.admitLate(ctx, id); refusal == nil {
			refusal = a.admit(ctx, id)
		}
		if stands && !errors.Is(refusal, ErrNotOwner) {
			return refusal
		}
		if _, err := a.Store.Size(ctx, rootName(id)); !absent(err) { // an earlier call has stored the root
			return cmp.Or(err, fs.ErrExist) // to send it again could bring it back after a prune
		}
		return refusal
	}
	store := guarded{At(a.Store, id), mayStore}
	if a.Find != nil {
		folders := slices.Compact([]string{"data/" + a.Folder, "data/" + cmp.Or(a.Aside, a.Folder)})
		return finalize.Result{}, finalize.EditedRoot(ctx, store, root, a.Key, folders, a.Find)
	}
	return finalize.Root(ctx, store, root, a.Key, "data/"+a.Folder)
}

// Release deletes the holds of this attempt and earlier ones. Call it only once their roots are stored, or never can be.
func (a Addition) Release(ctx context.Context) error {
	return a.hold().Release(ctx, a.Bookmarks.On(a.Store))
}

// guarded adds a last check before each try at storing a root.
type guarded struct {
	Store
	last func() error
}

func (g guarded) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	return g.Store.PutNewIf(ctx, name, body, func() error {
		if err := check(); err != nil {
			return err
		}
		return g.last()
	})
}
