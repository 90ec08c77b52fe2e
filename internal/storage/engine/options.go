package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/remote"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	bottomLevel = 6
	// diskFormat is raised only on purpose: Pebble upgrades a database as it opens it, and an
	// older release would then refuse the disk.
	diskFormat = pebble.FormatValueSeparation

	logCacheSize = 4 << 20
	// baseLevelMemTables is how many memtables' worth the first level below level 0 holds.
	baseLevelMemTables = 8
	// lateCompactionThreshold lets twice as many flushes as Pebble's default share one rewrite of that level.
	lateCompactionThreshold = 8
	// leastRecyclingDisk is the size from which old write-ahead logs are kept for reuse, which makes syncs cheaper.
	// Each database keeps five, and each stays as large as the largest value that it has held.
	leastRecyclingDisk = 16 << 30
)

// baseOptions returns what the two databases have in common.
func (d *Disk) baseOptions(v *volume, noted bool) *pebble.Options {
	fs := &databaseFS{FS: d.fs, disk: d, volume: v, noted: noted, replayed: new(replayedLogs)} // a pointer, since Pebble compares file systems
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          diskFormat,
		Logger:                      pebbleLogger{d.log},
		EventListener:               &pebble.EventListener{BackgroundError: d.backgroundErrorHandler()},
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
	}
	options.EventListener.WALCreated = func(info pebble.WALCreateInfo) {
		if d.explainFatal(info.Err) == nil {
			fs.logCreated()
		}
	}
	if d.size < leastRecyclingDisk {
		options.Cleaner = withoutRecycling(pebble.DeleteCleaner{}.Clean)
	}
	options.Experimental.FileCacheShards = min(limits.Cores(), 4)
	return options
}

func (d *Disk) logOptions() *pebble.Options {
	options := d.baseOptions(d.logVolume, false)
	options.CacheSize = logCacheSize
	options.MemTableSize = uint64(d.memTableLimit(logMemTableSize))
	_, options.MaxOpenFiles, _ = openFiles()
	options.EventListener.DataCorruption = d.logDamaged
	options.AddEventListener(d.logFlush.listener())
	options.AddEventListener(pebble.EventListener{BackgroundError: func(err error) {
		if errors.Is(err, syscall.EIO) {
			d.logSuspect.Store(true)
		}
	}})
	options.EnsureDefaults()
	return options
}

func (e *Engine) dataOptions(packs *packStore) *pebble.Options {
	options := e.baseOptions(e.dataVolume, true)
	options.MemTableSize = uint64(e.memTableLimit(dataMemTableSize))
	options.LBaseMaxBytes = baseLevelMemTables * max(e.memTableLimit(dataMemTableSize), dataMemTableSize)
	if options.MemTableSize > dataMemTableSize {
		options.L0CompactionThreshold = lateCompactionThreshold
	}
	options.MaxOpenFiles, _, _ = openFiles()
	const memoryPerCompaction = 512 << 20 // each holds about six copies of its largest value
	options.CompactionConcurrencyRange = func() (int, int) {
		return 1, max(min(limits.Cores()/2, int(limits.Memory()/memoryPerCompaction)), 1)
	}
	options.Levels[0].FilterPolicy = ownFilter{bloom.FilterPolicy(10)} // lower levels inherit it
	// Compactions and snapshots write what a backup does, so that rewriting restored data does not
	// make it larger. Flushes are soon rewritten, and keep the faster default compression.
	asBackup := backup.WriterOptions()
	options.Levels[0].BlockSize, options.Levels[1].BlockSize = asBackup.BlockSize/2, asBackup.BlockSize
	options.Levels[0].IndexBlockSize = asBackup.IndexBlockSize
	options.Levels[1].Compression = func() *sstable.CompressionProfile { return asBackup.Compression }
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { e.dataDamaged(packs, info) }
	options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if e.tables.outdate(); info.Err == nil {
			e.flushes.Add(1)
			e.undo.noteFlush()
		}
	}
	options.EventListener.TableDeleted = e.janitor.tableDeleted
	options.EventListener.TableIngested = func(pebble.TableIngestInfo) { e.tables.outdate() }
	options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { e.tables.outdate() }
	options.AddEventListener(e.dataFlush.listener())

	experimental := &options.Experimental
	experimental.RemoteStorage = remoteStorage(packs)
	// Without this, files go to level 0 whenever a neighbour's file straddles their span.
	experimental.IngestSplit = func() bool { return true }
	// A queued excise that meets a corrupt file would fail in every later flush. A direct one
	// returns the error.
	experimental.DisableIngestAsFlushable = func() bool { return true }
	// Reads alone must not start rewriting restored files.
	experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	return options
}

// noRecycling deletes obsolete files. It embeds an ArchiveCleaner only because Pebble then reuses no write-ahead log.
// It is generic because Pebble does not export the type of Clean's second argument.
type noRecycling[FileType any] struct {
	pebble.ArchiveCleaner
	clean func(vfs.FS, FileType, string) error
}

func withoutRecycling[FileType any](clean func(vfs.FS, FileType, string) error) noRecycling[FileType] {
	return noRecycling[FileType]{clean: clean}
}

func (c noRecycling[FileType]) Clean(fs vfs.FS, kind FileType, path string) error {
	return c.clean(fs, kind, path)
}

func (noRecycling[FileType]) String() string { return pebble.DeleteCleaner{}.String() }

func remoteStorage(packs *packStore) remote.StorageFactory {
	return remote.MakeSimpleFactory(map[remote.Locator]remote.Storage{packLocator: packs})
}

// ownFilter is a bloom filter under a name that only the engine's own files use. Pebble reads a
// filter only if it knows its name, so one in a backup's file, which nothing has checked, can hide no key.
type ownFilter struct{ bloom.FilterPolicy }

func (ownFilter) Name() string { return "longshore.bloom" }

// pebbleLogger passes Pebble's messages to slog.
type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf is left with the failures that no database can outlive, such as a failed sync of its log.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	fatal := fatalError{message: fmt.Sprintf(format, args...)}
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			fatal.cause = errors.Join(fatal.cause, err)
		}
	}
	l.log.Error("the database cannot go on", "error", fatal.message)
	panic(fatal)
}

// explainFatal logs and returns an error from a journal, if there is one. Pebble panics with it, and as that unwinds
// through its locks the runtime ends the process without printing the error's text.
func (d *Disk) explainFatal(err error) error {
	if err != nil {
		d.log.Error("the database cannot go on", "dir", d.dir, "error", err.Error())
	}
	return err
}

// fatalError keeps the cause of a panic, so that Open can tell a full disk from damage.
type fatalError struct {
	message string
	cause   error
}

func (e fatalError) Error() string { return e.message }
func (e fatalError) Unwrap() error { return e.cause }
