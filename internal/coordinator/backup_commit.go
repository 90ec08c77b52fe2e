package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/cut"
	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/pb"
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
func (r *backupRun) writeManifest(ctx context.Context, store objstore.PatientStore) error {
	var stored cut.Stored
	commit, err := writePages(ctx, store, r.job.Backup, r.work, &stored)
	if err != nil {
		return err
	}
	strays, err := checkStored(ctx, store, r.job.Backup, &stored)
	if err != nil {
		return err
	}
	commit.Traffic = r.work.tally.Traffic
	r.strays = map[string][]string{commit.Pages: strays}
	return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Commit_{Commit: commit}})
}

// writePages stores the manifest without its root, and tells stored of each file.
func writePages(ctx context.Context, store backup.Store, record *pb.BackupRecord, work *copying, stored *cut.Stored) (*pb.StepBackup_Commit, error) {
	id, keeper := cut.WriterID(record), &rootKeeper{Store: store}
	w, err := backup.Create(ctx, keeper, id)
	if err != nil {
		return nil, fatalIf(err, backup.ErrExists)
	}
	defer w.Abort()
	w.SetMissing(backup.Missing{Count: record.NotRestored, Names: record.NotRestoredNames})
	addFile := func(f backup.File) error { return cmp.Or(stored.Expect(f.Name, f.Size), w.AddFile(f)) }
	if err := work.entries.each(work.held, addFile, w.EndTable); err != nil {
		return nil, keeper.blame(err)
	}
	b, err := w.Commit(ctx)
	if err != nil {
		return nil, keeper.blame(err)
	}
	sum := b.Summary
	return &pb.StepBackup_Commit{
		Root: keeper.root, Pages: id, Files: sum.Files, Bytes: sum.StoredBytes,
		Totals: pb.TotalsOf(sum.Totals),
	}, nil
}

// checkStored fails unless the coordinator sees every file that the nodes
// wrote, and returns any others.
func checkStored(ctx context.Context, store objstore.PatientStore, b *pb.BackupRecord, stored *cut.Stored) (strays []string, err error) {
	err = store.List(ctx, cut.DataFolder(b), func(e objstore.Entry) {
		if stored.Found(e.Name, e.Size); !stored.Names(e.Name) {
			strays = append(strays, e.Name)
		}
	})
	if name := stored.Missing(); err == nil && name != "" {
		return nil, fatal{fmt.Errorf("a node wrote %s, but the coordinator does not find it whole; "+
			"give every process the same store or mount, and delete nothing there while the job runs", name)}
	}
	return strays, err
}

// commit writes the root, which makes the backup whole, and deletes what it does not name.
func (r *backupRun) commit(ctx context.Context, store objstore.PatientStore) error {
	record := r.job.Backup
	if err := store.PutNew(ctx, backup.RootName, bytes.NewReader(record.Root)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	b, err := backup.Open(ctx, store)
	if errors.Is(err, backup.ErrInvalid) || err == nil && b.Digest != sha256.Sum256(record.Root) {
		return fatal{backup.ErrExists}
	} else if err != nil {
		return err
	}
	if err := r.tidy(ctx, store, b); objstore.Lasting(err) || errors.Is(err, backup.ErrInvalid) {
		r.Log.Warn("cannot delete a backup's unused objects", "job", r.job.Id, "error", err)
	} else if err != nil {
		return err
	}
	return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Succeed{Succeed: true}})
}

// tidy deletes what failed copies, earlier attempts and earlier leaders left.
func (r *backupRun) tidy(ctx context.Context, store objstore.PatientStore, b *backup.Backup) error {
	record := r.job.Backup
	err := store.Sweep(ctx, cut.PageFolder(record), func(name string) bool { return strings.HasPrefix(name, "pages/"+record.Pages+"/") })
	if err != nil {
		return err
	}
	if strays, known := r.strays[record.Pages]; known {
		return store.DeleteAll(ctx, strays)
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	if err != nil {
		return err
	}
	var stored cut.Stored
	err = b.Files(ctx, tables, func(_ int, f backup.File) error { return stored.Expect(f.Name, f.Size) })
	if err != nil {
		return err
	}
	return store.Sweep(ctx, cut.DataFolder(record), stored.Names)
}
