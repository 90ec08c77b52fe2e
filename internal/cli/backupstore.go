package cli

import (
	"context"
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// withBackupStore calls use with the store at a URL that the user gave, and with
// that URL in its full form. A folder stays the same one throughout, or calls to it fail.
func withBackupStore(ctx context.Context, given string, use func(store objstore.RetryingStore, url string) error) error {
	url, err := objstore.NormalizeTyped(given)
	if err != nil {
		return usageError{err}
	}
	store, err := objstore.Open(ctx, url, objstore.Options{Dial: dialOf(ctx)})
	if err != nil {
		return err
	}
	defer store.Close()
	held, release, err := objstore.Retrying(store).HoldShare(ctx)
	if err != nil {
		return err
	}
	defer release()
	return use(held, objstore.Typed(url))
}

// normalizeLocations returns the full form of a URL that the user gave, and puts its mirrors in theirs.
func normalizeLocations(given string, mirrors []string) (url string, err error) {
	if url, err = objstore.NormalizeTyped(given); err != nil {
		return "", usageError{err}
	}
	for i, mirror := range mirrors {
		if mirrors[i], err = objstore.NormalizeTyped(mirror); err != nil {
			return "", usagef("--mirror: %w", err)
		}
	}
	return url, nil
}

// withDestination is [withBackupStore] for a command that may create a backup at the URL.
func (env *environment) withDestination(ctx context.Context, given string, use func(store objstore.RetryingStore, url string) error) error {
	return withBackupStore(ctx, given, func(store objstore.RetryingStore, url string) error {
		if err := objstore.CheckDestination(url); err != nil {
			return usageError{err}
		}
		if err := store.CheckShare(ctx, objstore.InWorkingFolder(given)); err != nil {
			return err
		}
		if store.OnRootFileSystem() {
			env.logf("%s is on this machine's root file system, not on a share.", printable(url))
		}
		return use(store, url)
	})
}

// totalsReport is the JSON form of what a backup or one of its tables holds.
type totalsReport struct {
	Files       int64  `json:"files"`
	StoredBytes int64  `json:"stored_bytes"`
	Keys        uint64 `json:"keys"`
	Bytes       uint64 `json:"bytes"`
	Checksum    string `json:"checksum"`
}

func reportTotals(files, storedBytes int64, t backup.Totals) totalsReport {
	return totalsReport{files, storedBytes, t.Keys, t.Bytes, fmt.Sprintf("%016x", t.Checksum)}
}

// backupReport is the JSON form of a backup's summary.
type backupReport struct {
	URL    string `json:"url"`
	Digest string `json:"digest"`
	Tables int64  `json:"tables"`
	totalsReport
	Encrypted bool `json:"encrypted"`
}

func reportBackup(url string, b *backup.Backup, s backup.Summary) backupReport {
	return backupReport{url, fmt.Sprintf("%x", b.Digest), s.Tables, reportTotals(s.Files, s.StoredBytes, s.Totals), b.Encrypted()}
}

// printWritten reports a backup that a command has just made.
func (env *environment) printWritten(url string, b *backup.Backup) error {
	s, form := b.Summary, "not encrypted"
	if b.Encrypted() {
		form = "encrypted"
	}
	return env.result(reportBackup(url, b, s), "Wrote %s and %s to %s: %s in %s. It is %s.",
		counted(s.Tables, "table"), counted(s.Keys, "key"), printable(url), units.Size(s.StoredBytes), counted(s.Files, "file"), form)
}
