package backups

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A backup that somebody waits for succeeds only once its root and all its objects have been found through its own URL.
// A standing backup's later points find their new objects, and a share of the others, unless damage is known.

// A search has looked for all the objects of a standing backup's point, just ahead of a freeze.
//
// If it has found them, it counts for one backup that begins within as long as it took. Its own first finds were as old as that when it ended.
// A later backup searches again, which adds less to the outage than the wait for that backup has.
type search struct {
	chain uint64 // see [storedPoint]
	found bool
	took  time.Duration
	until time.Time
}

// searchAhead finds every object of a standing backup's point. It takes no hold, which nobody would release after a crash.
func (rn *Runner) searchAhead(ctx context.Context, job *pb.JobRecord, point *storedPoint) search {
	b, began := jobs.Get(rn, func(*health.View) *pb.BackupRecord { return proto.CloneOf(job.Backup) }), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(sharedTrouble, cancel) // for a store that fails
	defer patience.Stop()
	ctx = objstore.OnProgress(ctx, func() { patience.Reset(sharedTrouble) })
	err := jobs.UseStore(ctx, b.Request.Url, objstore.Options{Dial: rn.Dial, Existing: backupjob.MountProof(b)}, func(store objstore.RetryingStore) error {
		key := rn.KeyFor(b.KeyId == "")
		opened, err := openStored(ctx, store, key, point)
		if err != nil {
			return err
		}
		err = findAll(ctx, store, opened, backupjob.DataFolder(b))
		if err == nil {
			return nil
		} else if _, err := openStored(ctx, store, key, point); err != nil { // a prune deletes the root first
			return err
		}
		rn.noteDamage(ctx, store, b.Request.Url, err)
		return err
	})
	if errors.Is(err, repository.ErrNoPoint) { // a later point may do
		return search{}
	} else if err != nil {
		rn.Log.Warn("a point's objects have not been found ahead of a freeze", "job", job.Id, "error", err)
		return search{chain: point.chain}
	}
	return search{chain: point.chain, found: true, took: time.Since(began)}
}

// keepSearches has some searches, by job, count from now on.
func (rn *Runner) keepSearches(searches map[uint64]search) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for number, r := range rn.runs {
		r.searched = searches[number]
		r.searched.until = time.Now().Add(r.searched.took)
	}
}

// useSearch reports whether a search ahead of the freeze covers a standing backup's point, for a backup that began at a time.
// No other backup can use it then.
func (r *run) useSearch(standing *pb.JobRecord, point *storedPoint, began time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	theirs := r.runs[standing.Number]
	if theirs == nil || !point.taken.Frozen || r.mends() {
		return false
	}
	done := theirs.searched
	theirs.searched = search{}
	return done.found && done.chain == point.chain && began.Before(done.until)
}

// findObjects finds the root of a standing backup's point and, unless that is done, every object. It holds the point, as that job goes on.
func (r *run) findObjects(ctx context.Context, store objstore.RetryingStore, point *storedPoint, searched bool) error {
	r.note(func(n *backupjob.Notes) {
		*n = backupjob.Notes{Bottleneck: "finding the objects of point " + point.commit.Point}
	})
	b := r.job.Backup
	opened, err := openStored(ctx, store, r.key(), point)
	if err != nil || searched {
		return err
	}
	if err = r.addition(store, b.Attempt).Borrow(ctx, opened); err == nil {
		err = findAll(ctx, store, opened, backupjob.DataFolder(b))
	}
	r.noteDamage(ctx, store, b.Request.Url, err)
	return err
}

// openStored opens a point from the store's own root.
func openStored(ctx context.Context, store repository.Store, key *backup.Key, point *storedPoint) (*backup.Backup, error) {
	b, err := repository.Open(ctx, store, key, point.commit.Point)
	if err == nil && !slices.Equal(b.Root(), point.commit.Root) {
		return nil, backup.ErrExists
	}
	return b, err
}

// findAll finds the pages and data of a point that is stored.
func findAll(ctx context.Context, store repository.Store, b *backup.Backup, folder string) error {
	_, err := finalize.Check(ctx, store, b, folder)
	if showsDamage(err) {
		return damaged{err}
	}
	return err
}

// damaged marks an error that shows a stored point to be damaged.
type damaged struct{ error }

func (d damaged) Unwrap() error { return d.error }

func showsDamage(err error) bool {
	return errors.Is(err, backup.ErrInvalid) || errors.As(err, new(finalize.MissingError))
}

// wrote reports whether an object is in the folders of the job's present point or its aside, which no earlier point names.
func (r *run) wrote(name string) bool {
	_, rest, _ := strings.Cut(name, "/")
	folder, _, _ := strings.Cut(rest, "/")
	return folder == r.job.Backup.Folder || folder == r.job.Backup.Standing.GetAside().GetFolder()
}

// mends reports whether the job knew of damage when its step began. A point that the step stores must then find all its objects.
func (r *run) mends() bool { return r.job.Backup.Damage != "" }

// noteDamage records an error that is [damaged] against all the cluster's backups to a repository, since points share their objects.
func (rn *Runner) noteDamage(ctx context.Context, store repository.Store, url string, err error) {
	found, ok := errors.AsType[damaged](err)
	if !ok || rn.Versions.InUse() < catalog.DamageVersion {
		return
	}
	note, respelled := &pb.NoteDamage{Damage: pb.Sendable(found.Error())}, map[uint64]string{}
	rn.Read(func(v *health.View) {
		for _, job := range v.Jobs() {
			if r := job.Backup.GetRequest(); r.GetUrl() == url {
				note.Jobs = append(note.Jobs, job.Number)
			} else if r.GetRepository() && objstore.SamePlace(r.Url, url) {
				respelled[job.Number] = max(job.Point, job.Backup.Standing.GetNewest().GetId())
			}
		}
	})
	if len(respelled) > 0 {
		ids, err := repository.IDs(ctx, store)
		for number, point := range respelled {
			if err != nil || slices.Contains(ids, point) {
				note.Jobs = append(note.Jobs, number)
			}
		}
	}
	if err := rn.Propose(&pb.Command{Kind: &pb.Command_NoteDamage{NoteDamage: note}}); err != nil {
		rn.Log.Warn("cannot record that a repository is damaged", "error", err)
	}
}
