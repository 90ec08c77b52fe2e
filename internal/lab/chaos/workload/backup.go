package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// backUp backs up the tables that have been reported so far, but for the large ones, and records
// what the backup holds.
func (w *Workload) backUp(ctx context.Context, random *rand.Rand) error {
	const name = "backup"
	w.sometime(ctx, random, 0.7)
	tables, call := slices.DeleteFunc(w.where(true), w.isLarge), w.record.Now()
	request := &api.BackupRequest{Url: w.under(w.config.Store, name), Id: w.prefix + name, Tables: names(tables)}
	if random.IntN(2) == 0 {
		request.RateLimit = int64(float64(w.live.backup.Summary.StoredBytes) * 4 / w.config.Duration.Seconds())
	}
	if err := w.submitBackup(ctx, request); err != nil {
		return err
	}
	if err := w.await(ctx, request.Id, "succeeded"); err != nil {
		return err
	}
	return w.withStore(ctx, name, func(store objstore.RetryingStore) error { return w.recordBackup(ctx, store, request.Id, call, tables) })
}

// recordBackup records what a backup holds of some tables. Its cut was no earlier than call.
func (w *Workload) recordBackup(ctx context.Context, store backup.Source, id string, call time.Duration, tables []*table) error {
	differs := map[string]*differ{}
	for _, t := range tables {
		differs[t.name] = t.differ("", "")
	}
	err := eachFile(ctx, store, names(tables), func(table string, f backup.File) error {
		return backup.ReadFile(ctx, store, f, differs[table].add)
	})
	if err != nil {
		return fmt.Errorf("read the finished backup %s: %w", id, err)
	}
	for _, t := range tables {
		w.record.Add(history.Event{Op: history.Backup, Call: call, Job: id, Table: t.name, Diff: differs[t.name].finish(), Outcome: history.OK})
	}
	return nil
}

func (w *Workload) submitBackup(ctx context.Context, request *api.BackupRequest) error {
	request.Token = rand.Uint64()
	return retryCommand(ctx, &request.Token, func() error {
		_, err := w.Admin.Backup(ctx, request)
		w.record.Addf(history.Note, "submit %s of %d tables: %v", request.Id, len(request.Tables), err)
		return err
	})
}
