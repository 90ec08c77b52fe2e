// Package backup reads and writes Longshore backups.
//
// A backup is a set of objects under one prefix: sorted data files, pages that
// list the tables and the files, and a small root that names the pages and
// their digests. The root is written last, so a backup is whole or absent.
// docs/backup-format.md specifies every byte.
//
// A recovery point is a backup that shares its prefix and its data files with others, and may apply
// [Changes] on top of each file, and on top of those each [Slice] of a range of keys. Any backup may be encrypted with a [Key].
//
// To read one, [Open] it, select [Backup.Tables] and stream their
// [Backup.Files], or their pairs with [Backup.ReadTable]. To write one, make data files with [FileWriter], on any number
// of machines, and hand their entries to the [Writer] that [Create] returns.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"unicode"
	"unicode/utf8"
)

// Limits on what a backup holds, in bytes.
const (
	MaxKey       = 64 << 10
	MaxValue     = 16 << 20
	MaxTableName = 512
	MaxFileName  = 512
)

var (
	// ErrInvalid marks a manifest that breaks the format. Reading it again will not help.
	ErrInvalid = errors.New("invalid backup manifest")
	// ErrDamaged marks a data file that is not what its manifest entry says.
	ErrDamaged = errors.New("damaged data file")
	// ErrNoMatch marks a pattern or a selection that matches no table.
	ErrNoMatch = errors.New("matches no table")
)

// A Source reads a backup's objects, by name relative to the backup's prefix.
// It must be safe for concurrent use.
type Source interface {
	// Get returns an error matching fs.ErrNotExist for a missing object.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
}

// A RangeSource is a Source that can read part of an object. With any other, a bundle is read from its start.
type RangeSource interface {
	Source
	// GetRange returns length bytes from offset, or as many of them as the object has.
	GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
}

// A Sink stores a backup's objects, each atomically and durably. It must be safe
// for concurrent use.
type Sink interface {
	Put(ctx context.Context, name string, body io.ReadSeeker) error
	// PutNew returns an error matching fs.ErrExist rather than replace an object.
	PutNew(ctx context.Context, name string, body io.ReadSeeker) error
}

// A Store is a place where a backup is written. Writers read it too, to learn
// whether a backup is there already.
type Store interface {
	Source
	Sink
}

// A Table is a manifest's entry for one table. Its totals come from the data's
// source, and must equal the sum over its files and slices.
type Table struct {
	Name string
	Totals
	StoredBytes int64  // the sum of its files' and slices' sizes
	SourceID    uint64 // in a recovery point, the table's id in the cluster that it came from
	FirstFile   int64  // position of its first file among all the backup's file entries
	Files       int64  // 0 for an empty table

	// The rest is only in recovery points.
	Slices SliceTotals
	// ChangedIn is the id of the last point that may have changed its pairs. It is empty unless the table has had slices.
	ChangedIn string
}

// A File is a manifest's entry for one data file, which holds at least one pair.
// A table's files are listed in key order and do not overlap.
type File struct {
	Name              string // relative to the backup's prefix
	Size              int64
	SHA256            [32]byte
	FirstKey, LastKey []byte // both inclusive
	Totals

	// The rest is only in recovery points.
	Offset  int64    // of the data file, if Name is a bundle
	Hashes  *Extent  // the data file's hash list, if it has one
	Changes *Changes // if set, the bounds cover the changed keys too, and the totals are those of the result
	// PairsSHA256 is the digest of the entry's pairs, after any changes. It is zero after a fold, and in the points of the fourth release.
	PairsSHA256 [32]byte

	text []byte // only from [parseForEditing]
}

// CheckTableName reports why name cannot name a table.
func CheckTableName(name string) error {
	switch {
	case name == "":
		return errors.New("the table name is empty")
	case len(name) > MaxTableName:
		return fmt.Errorf("the table name has %d bytes; the limit is %d", len(name), MaxTableName)
	case !utf8.ValidString(name):
		return fmt.Errorf("the table name %q is not UTF-8", name)
	}
	return nil
}

// CheckPair reports why a key and value cannot be stored.
func CheckPair(key, value []byte) error {
	switch {
	case len(key) == 0:
		return errors.New("the key is empty; a key has at least one byte")
	case len(key) > MaxKey:
		return fmt.Errorf("the key has %d bytes; the limit is %d (64 KiB)", len(key), MaxKey)
	case len(value) > MaxValue:
		return fmt.Errorf("the value has %d bytes; the limit is %d (16 MiB)", len(value), MaxValue)
	}
	return nil
}

// checkObjectName refuses a name that could leave the backup's prefix on any store.
func checkObjectName(name string) error {
	if len(name) > MaxFileName {
		return fmt.Errorf("an object name has %d bytes; the limit is %d", len(name), MaxFileName)
	}
	if name == "." || !fs.ValidPath(name) || hasForbidden(name) {
		return fmt.Errorf("the object name %q is not a plain relative path inside the backup", name)
	}
	return nil
}

func hasForbidden(name string) bool {
	for _, r := range name {
		if r == '\\' || r == ':' || (r < ' ' || r > '~') && unicode.IsControl(r) {
			return true
		}
	}
	return false
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}
