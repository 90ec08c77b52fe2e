// Package manifest reads a backup's manifest from its store, and plans its
// restore in the same pass. It is the I/O shell around package plan.
package manifest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/plan/probe"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// ErrChanged means that the backup at a URL is not the one that a job pinned.
var ErrChanged = errors.New("the backup's manifest has changed since the job began")

// Request says what to load and how to split it.
type Request struct {
	URL string
	// Mirrors are other locations of the same backup. They need Digest.
	Mirrors   []string
	Selection backup.Selection
	// Only, unless it is nil, narrows the selection.
	Only func(name string) bool
	// First holds the globs of the tables to restore before the others, the most urgent first.
	First []string
	// GroupBy, if set, is the separator that ends the name of a table's group.
	GroupBy string
	// Digest, if set, is what the root's digest must be.
	Digest []byte
	// Point picks a recovery point, if the URL is a repository's. With Digest, it must have the point's id.
	Point repository.Choice
	Key   *backup.Key
	Split plan.Options
	Dial  func(ctx context.Context, network, addr string) (net.Conn, error)

	// Suspect, if set, hears of each page that seems damaged at a location, even if another has it. It needs Digest.
	Suspect func(Suspicion)

	// SpoolPath, if set, names a file on SpoolFS, in a folder that exists, to hold
	// the file entries until Close. Manifest.Files needs it.
	SpoolFS   vfs.FS
	SpoolPath string
	// Room is the least that any node has for the job. If a recovery point's changes might take much of it, a sample of them
	// is read, and the shards count them at their size as tables. That needs a spool.
	Room int64
}

// A Suspicion is an extent that one machine has found missing or altered at one location of a backup.
type Suspicion struct {
	URL    string
	Point  string
	Digest []byte // of the root, or nil if the extent is that of the root itself
	Extent backup.Extent
}

func (r Request) urls() []string { return slices.Concat([]string{r.URL}, r.Mirrors) }

// Manifest is the selected part of a backup, validated and split. It is safe for
// concurrent use.
type Manifest struct {
	Digest [32]byte
	// Point is the id of the recovery point, if the backup is one.
	Point string
	// Scope is that of backup.Point.
	Scope string
	// Missing is what the backup lacks, if it is partial.
	Missing backup.Missing
	// BackupTables counts all the backup's tables, selected or not.
	BackupTables int64
	// Excluded names the tables that are left out only because they match an Exclude pattern.
	Excluded []string
	// Tables are in plan order, to which the shards' positions refer.
	Tables []backup.Table
	Split  plan.Split
	// Sample is for a probe of the store. It alone is random.
	Sample probe.Sampler

	spool  *spool
	slices *backup.Slices
	key    *backup.Key
}

// ObjectKey returns what decrypts the backup's files.
func (m *Manifest) ObjectKey() backup.ObjectKey { return m.key.ObjectKey() }

// Load reads, validates and splits a backup's manifest. The same request gives
// the same result for as long as the backup is the same.
func Load(ctx context.Context, r Request) (*Manifest, error) {
	first, err := plan.NewRanking(slices.Collect(slices.Chunk(r.First, 1)))
	if err != nil {
		return nil, fmt.Errorf("--first: %w", err)
	}
	stores, closeAll := OpenAll(ctx, r.urls(), objstore.Options{Dial: r.Dial})
	defer closeAll()
	var m *Manifest
	err = readAny(ctx, stores, r, func(b *backup.Backup) (err error) {
		m, err = load(ctx, b, r, first)
		return err
	})
	return m, err
}

func load(ctx context.Context, b *backup.Backup, r Request, first plan.Ranking) (*Manifest, error) {
	if len(r.Selection.Include) == 0 && len(r.Selection.Exclude) == 0 && r.Only == nil {
		var stop func()
		b, stop = b.ReadAhead(ctx)
		defer stop()
	}
	tables, excluded, err := selectTables(ctx, b, r.Selection)
	if err != nil {
		return nil, err
	}
	if err := checkRanked(tables, first); err != nil {
		return nil, err
	}
	if r.Only != nil {
		tables = slices.DeleteFunc(tables, func(t backup.Table) bool { return !r.Only(t.Name) })
	}
	sizes := describe(tables, first, r.GroupBy)

	m := &Manifest{Missing: b.Missing, Digest: b.Digest, BackupTables: b.Summary.Tables, Excluded: excluded, key: r.Key}
	if b.Point != nil {
		m.Point, m.Scope = b.Point.ID, b.Point.Scope()
	}
	if m.slices, err = b.Slices(ctx, tables); err != nil {
		return nil, pageError{err}
	}
	if r.SpoolPath != "" {
		if m.spool, err = createSpool(r.SpoolFS, r.SpoolPath); err != nil {
			return nil, err
		}
	}
	var lists []changeSet
	if m.Split, lists, err = m.split(ctx, b, tables, plan.NewSplitter(sizes, r.Split)); err != nil {
		if !errors.Is(err, plan.ErrTooLarge) {
			err = pageError{err}
		}
		return nil, errors.Join(err, m.Close())
	}
	m.Tables = make([]backup.Table, len(tables))
	for position, table := range m.Split.Order {
		m.Tables[position] = tables[table]
	}
	if m.spool != nil {
		if err := m.countGrowth(ctx, b.Data().WithMirrors(b.Mirrors()...), lists, r.Room); err != nil {
			return nil, errors.Join(err, m.Close())
		}
	}
	return m, nil
}

func selectTables(ctx context.Context, b *backup.Backup, s backup.Selection) (tables []backup.Table, excluded []string, err error) {
	tables, excluded, err = b.Select(ctx, s)
	if err != nil && !errors.Is(err, backup.ErrNoMatch) && !errors.Is(err, backup.ErrAmbiguous) {
		err = pageError{err}
	}
	return tables, excluded, err
}

func checkRanked(tables []backup.Table, first plan.Ranking) error {
	err := first.CheckMatched(func(yield func(string) bool) {
		for _, t := range tables {
			if !yield(t.Name) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("--first: %w", err)
	}
	return nil
}

// describe returns what the splitter needs to know about tables.
func describe(tables []backup.Table, first plan.Ranking, separator string) []plan.Table {
	sizes := make([]plan.Table, len(tables))
	for i, t := range tables {
		sizes[i] = plan.Table{
			Stored: t.StoredBytes, Logical: int64(max(t.Bytes, t.Base().Bytes)), FirstFile: t.FirstFile, Files: t.Files,
			Rank: first.Rank(t.Name), Grouped: separator != "", Group: plan.GroupName(t.Name, separator),
		}
	}
	return sizes
}

// split streams the tables' file entries into the splitter and the spool. It also returns the change lists, for countGrowth.
func (m *Manifest) split(ctx context.Context, b *backup.Backup, tables []backup.Table, splitter *plan.Splitter) (_ plan.Split, lists []changeSet, _ error) {
	current, position := -1, int64(0)
	err := b.BaseFiles(ctx, tables, func(table int, f backup.File) error {
		t := &tables[table]
		if position++; table != current {
			current, position = table, 0
		}
		share := func(total int64) int64 { return (total + position) / t.Files } // a table's slices count as spread evenly over its files
		stored, logical := f.StoredBytes()+share(t.Slices.StoredBytes), int64(f.Bytes)+share(max(int64(t.Slices.Delta.Bytes), 0))
		splitter.Add(table, plan.File{Stored: stored, Logical: logical, FirstKey: f.FirstKey, LastKey: f.LastKey})
		if err := splitter.Check(); err != nil {
			return err
		}
		m.Sample.Add(f.Name, f.Size)
		if m.spool == nil {
			return nil
		}
		if f.Changes != nil {
			lists = append(lists, listsOf(&f, t.FirstFile+position))
		}
		if position == 0 {
			m.spool.beginBlock(t.FirstFile)
		}
		return m.spool.add(&f)
	})
	if err == nil && m.spool != nil {
		err = m.spool.finish()
	}
	if err != nil {
		return plan.Split{}, nil, err
	}
	return splitter.Finish(), lists, nil
}

// Files returns n file entries and their sum, from a position in the backup: a table's
// FirstFile and Files, or a piece's. They must belong to selected tables.
func (m *Manifest) Files(firstFile, n int64) ([]*pb.File, *pb.Totals, error) {
	if m.spool == nil {
		return nil, nil, errors.New("the manifest was loaded without a spool")
	}
	return m.spool.read(firstFile, n)
}

// Slices is [backup.Slices.In] for a selected table.
func (m *Manifest) Slices(table string, start, end []byte) []backup.Slice {
	return m.slices.In(table, start, end)
}

// HasSlices reports whether any selected table has slices.
func (m *Manifest) HasSlices() bool {
	return slices.ContainsFunc(m.Tables, func(t backup.Table) bool { return t.Slices.Count > 0 })
}

// Close deletes the spool.
func (m *Manifest) Close() error {
	if m.spool == nil {
		return nil
	}
	return m.spool.remove()
}
