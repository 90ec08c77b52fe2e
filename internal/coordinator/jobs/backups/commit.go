package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// rootKeeper is a store that keeps the root back, for the catalog to have it first.
type rootKeeper struct {
	backup.Store
	root   []byte
	failed atomic.Bool
}

func (k *rootKeeper) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	err := k.Store.Put(ctx, name, body)
	if err != nil {
		k.failed.Store(true)
	}
	return err
}

// blame makes an error fatal unless it is the store's: entries that do not add up never will.
func (k *rootKeeper) blame(err error) error {
	if k.failed.Load() || errors.Is(err, context.Canceled) {
		return err
	}
	return fatal{fmt.Errorf("writing the manifest: %w", err)}
}

func (k *rootKeeper) PutNew(_ context.Context, _ string, body io.ReadSeeker) (err error) {
	k.root, err = io.ReadAll(body)
	return err
}

// writeManifest stores the pages of a copied cut, and records its root in the catalog.
func (r *run) writeManifest(ctx context.Context, store objstore.RetryingStore) (err error) {
	var step *pb.StepBackup_Commit
	if r.work.changes != nil {
		step, err = r.editPages(ctx, store)
	} else {
		step, err = writePages(ctx, store, r.job.Backup, r.work, r.manifestOptions(store), r.countRevoked(ctx, store))
	}
	if err != nil {
		return err
	}
	if r.Versions.InUse() < catalog.DamageVersion {
		step.Origin = ""
	}
	if step.Traffic = r.work.tally.Traffic; r.standing != nil && r.present() != nil {
		r.noteChecks(step)
	}
	err = r.advance(&pb.StepBackup{Step: &pb.StepBackup_Commit_{Commit: step}})
	if err == nil && step.LeftOut.GetAside() {
		r.beginAside()
	}
	return err
}

// writePages stores the manifest without its root.
func writePages(ctx context.Context, store repository.Store, record *pb.BackupRecord, work *copying, o backup.Options, revoked backup.Revoked) (*pb.StepBackup_Commit, error) {
	point := cmp.Or(o.Point, new(backup.Point))
	id, keeper := backupjob.WriterID(record), &rootKeeper{Store: repository.At(store, point.ID)}
	w, err := backup.CreateWith(ctx, keeper, id, o)
	if err != nil {
		return nil, fatalIf(err, backup.ErrExists)
	}
	defer w.Abort()
	w.SetRevoked(revoked)
	w.SetMissing(backup.Missing{Count: record.NotRestored, Names: record.NotRestoredNames})
	if err := work.entries.each(work.held, w.AddFile, w.EndTableFrom); err != nil {
		return nil, keeper.blame(err)
	}
	b, err := w.Commit(ctx)
	if err != nil {
		return nil, keeper.blame(err)
	}
	return commitStep(b, keeper.root, id), nil
}

func commitStep(b *backup.Backup, root []byte, pages string) *pb.StepBackup_Commit {
	sum, point := b.Summary, cmp.Or(b.Point, new(backup.Point))
	return &pb.StepBackup_Commit{
		Root: root, Pages: pages, Files: sum.Files, Bytes: sum.StoredBytes,
		Totals: pb.TotalsOf(sum.Totals), Point: point.ID, AddedBytes: point.AddedBytes, Origin: b.Origin(),
	}
}

// commit writes the root, which makes the backup whole, and deletes what it does not name.
func (r *run) commit(ctx context.Context, store objstore.RetryingStore) error {
	record := r.job.Backup
	unlisted := r.storeRevocations(ctx, store) // first, though the data must not wait for it
	result, err := r.storeRoot(ctx, store)
	if err := cmp.Or(err, unlisted); err != nil {
		return err
	}
	if !record.Request.Repository {
		err = tidy(ctx, store, record, result.Strays)
	} else if record.Standing.GetAside().GetFolder() != record.Folder {
		err = r.releaseAttempts(ctx, store)
	}
	// A standing backup goes on under another folder's name, and would never release this hold.
	if objstore.Lasting(err) && !errors.Is(err, objstore.ErrNoBucket) && r.standing == nil {
		r.Log.Warn("cannot delete a backup's unused objects", "job", r.job.Id, "error", err)
	} else if err != nil {
		return err
	}
	if r.standing != nil {
		return r.addPoint()
	}
	return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Succeed{Succeed: true}, Mended: r.mends()})
}

// tidy deletes what failed copies, earlier attempts and earlier leaders left.
func tidy(ctx context.Context, store objstore.RetryingStore, record *pb.BackupRecord, strays []string) error {
	err := store.Sweep(ctx, backupjob.PageFolder(record), func(name string) bool { return strings.HasPrefix(name, "pages/"+record.Pages+"/") })
	if err != nil {
		return err
	}
	return store.DeleteAll(ctx, strays)
}
