package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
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
	return w.withStore(ctx, name, func(store objstore.RetryingStore) error {
		b, err := w.recordBackup(ctx, store, request.Id, call, tables)
		b.URL = request.Url
		w.keep(b)
		return err
	})
}

// recordBackup records what a backup holds of some tables. Its cut was no earlier than call.
func (w *Workload) recordBackup(ctx context.Context, store backup.Source, id string, call time.Duration, tables []*table) (Written, error) {
	b := Written{diffs: map[*table]map[string]string{}}
	differs := map[string]*differ{}
	for _, t := range tables {
		differs[t.name] = t.differ("", "")
	}
	stored, entries, err := openTables(ctx, store, names(tables))
	for i := 0; i < len(entries) && err == nil; i++ {
		err = stored.ReadTable(ctx, entries[i], differs[entries[i].Name].add)
	}
	if err != nil {
		return b, fmt.Errorf("read the finished backup %s: %w", id, err)
	}
	for _, t := range tables {
		b.diffs[t] = differs[t.name].finish()
		w.record.Add(history.Event{Op: history.Backup, Call: call, Job: id, Table: t.name, Diff: b.diffs[t], Outcome: history.OK})
	}
	return b, nil
}

func (w *Workload) submitBackup(ctx context.Context, request *api.BackupRequest) error {
	request.Token = rand.Uint64()
	return RetryCommand(ctx, &request.Token, func() error {
		_, err := w.Admin.Backup(ctx, request)
		w.record.Addf(history.Note, "submit %s of %d tables: %v", request.Id, len(request.Tables), err)
		return err
	})
}

// Written is a backup or recovery point that the run has made and read.
type Written struct {
	URL, Point string // Point is empty for a plain backup

	diffs map[*table]map[string]string // as recorded, and so checked against the clients' writes
}

// keep notes backups that will stay in the store.
func (w *Workload) keep(backups ...Written) {
	w.writtenMu.Lock()
	defer w.writtenMu.Unlock()
	w.written = append(w.written, backups...)
}

// Written returns the run's backups that are still in the store. It follows Finish.
func (w *Workload) Written() []Written { return w.written }

// CheckRestored fails unless the tables under a prefix, in any cluster, hold exactly what the backup does.
func (b Written) CheckRestored(ctx context.Context, reader *client.Client, prefix string) error {
	for t, want := range b.diffs {
		d := t.differ("", "")
		for pair, err := range reader.Scan(ctx, prefix+t.name, client.Range{}) {
			if err != nil {
				return err
			}
			d.add(pair.Key, pair.Value)
		}
		if got := d.finish(); !maps.Equal(got, want) {
			return fmt.Errorf("%s from %s %s has the writes %.1000s, and not %.1000s", t.name, b.URL, b.Point, fmt.Sprint(got), fmt.Sprint(want))
		}
	}
	return nil
}
