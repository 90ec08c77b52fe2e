package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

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
	request := &api.BackupRequest{Url: w.under(w.config.Store, name), Id: w.prefix + name, Tables: names(tables), Token: rand.Uint64()}
	if random.IntN(2) == 0 {
		request.RateLimit = int64(float64(w.live.backup.Summary.StoredBytes) * 4 / w.config.Duration.Seconds())
	}
	err := retryCommand(ctx, &request.Token, func() error {
		_, err := w.Admin.Backup(ctx, request)
		w.record.Addf(history.Note, "submit %s of %d tables: %v", request.Id, len(tables), err)
		return err
	})
	if err != nil {
		return err
	}
	if err := w.await(ctx, request.Id, "succeeded"); err != nil {
		return err
	}

	differs := map[string]*differ{}
	for _, t := range tables {
		differs[t.name] = t.differ("", "")
	}
	err = w.withStore(ctx, name, func(store objstore.RetryingStore) error {
		return eachFile(ctx, store, request.Tables, func(table string, f backup.File) error {
			return backup.ReadFile(ctx, store, f, differs[table].add)
		})
	})
	if err != nil {
		return fmt.Errorf("read the finished backup: %w", err)
	}
	for _, t := range tables {
		w.record.Add(history.Event{Op: history.Backup, Call: call, Job: request.Id, Table: t.name, Diff: differs[t.name].finish(), Outcome: history.OK})
	}
	return nil
}
