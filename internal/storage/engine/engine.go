// Package engine stores a node's data: one Pebble database for tables, one for logs and
// bookkeeping, and packs, which hold backup files byte for byte.
//
// All table data is reached through a [Lease] on a span of engine keys. Leases never overlap, and
// an operation that replaces data holds its lease's lock until Pebble returns, so a late load or
// clean-up cannot touch data that has since gone to someone else. Leases live in memory. Their
// owners keep the durable records, claim again after [Open], and then call [Engine.Sweep], which
// removes whatever nobody claimed.
//
// Put and Delete are durable after [Engine.SyncData]. Every other change is atomic, and durable
// when it returns.
//
// Pebble holds every commit behind an attach or a drop, so writes first go to a buffer that reads also see
// (writebuffer.go). Written keys are noted there for the next recovery point (baseline.go). Restored files stay in
// their packs until a compaction rewrites them.
//
// Pebble can open without some synced writes and not say so. So the lengths and checksums of its logs and
// MANIFESTs are kept too, some as the names of empty SEAL- files, and a disk that fails them starts empty.
package engine

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// Errors that a caller can act on.
var (
	ErrClosed   = errors.New("the storage engine is closed")
	ErrOverlap  = errors.New("the span overlaps another lease")
	ErrReleased = errors.New("the lease was released")
	ErrOutside  = errors.New("the key is outside the lease")
	ErrDamaged  = errors.New("stored data is damaged")
	ErrDiskFull = errors.New("the disk is nearly full")
)

// Config says where an engine lives.
type Config struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger
	// Name is that of the process. If it is set, a directory that has followed a catalog under another is refused.
	Name string
	// CacheSize is the size of the block cache in bytes. With 0 it follows the data, the reads and the memory.
	CacheSize int64
	// OnDamage is called, on a goroutine of its own, with the span of each lease whose own part of
	// a file cannot be read. It repeats every few seconds while the damage keeps being met.
	// The remedy is to release the lease and fill a new one. It may be nil.
	OnDamage func(span keys.Span, err error)
	// Abort, if set, must end the process without closing the disk. It is given ErrRemounted, and the operation that met that never returns.
	Abort func(error)
}

// Engine is a node's storage. Its methods, and those of its leases, packs and views, are safe
// for concurrent use.
type Engine struct {
	*Disk
	onDamage      func(keys.Span, error)
	data          *pebble.DB
	buffer        writeBuffer
	tables        tableListing
	cacheSize     int64
	cache         *blockCache
	flushes       atomic.Int64 // that have ended
	putBytes      atomic.Int64 // about those of all writes since the engine was opened
	written       writtenKeys
	deleteTurns   chan struct{} // see memoryPerDeleteTurn
	copyTurns     chan struct{} // see copyFiles
	tableOptions  sstable.WriterOptions
	fastOptions   sstable.WriterOptions // with a flush's compression
	readerOptions sstable.ReaderOptions
	packs         *packStore
	stagingDir    string
	unclaimed     staging // the preserved tables of earlier runs, until Restage or Sweep
	leases        leaseMap
	janitor       *janitor
	examined      examinations

	removing sync.Mutex // held by Lease.remove, after the lease's lock and before the lease map's

	promising sync.Mutex   // held to check for room and add to promised
	promised  atomic.Int64 // bytes of open packs that are yet to be written

	// Loads into untouched leases share Pebble's syncs through these.
	externalIngests batcher[pebble.ExternalFile]
	localIngests    batcher[string]

	ctx        context.Context // ends when Close begins
	cancel     context.CancelFunc
	gate       sync.RWMutex   // orders enter against Close
	busy       sync.WaitGroup // operations in progress
	baselines  sync.Map       // the set of *Baseline that have a view
	notedBytes atomic.Int64   // that all baselines' keys take in memory
	views      sync.Map       // the set of *View that are open or being walked
}

// Open opens the engine in cfg.Dir, creating it if need be. If either database is corrupt or has
// lost files, everything is set aside and the engine starts empty, under a new DiskID. Any other
// error leaves the stored data as it was. On a full disk it uses the reserve, and then fails or waits for room.
func Open(cfg Config) (*Engine, error) {
	e := &Engine{onDamage: cfg.OnDamage, cacheSize: cfg.CacheSize}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.janitor, e.buffer.engine = newJanitor(e), e
	e.externalIngests.run = func(files []pebble.ExternalFile) error {
		_, err := e.data.IngestExternalFiles(context.Background(), files)
		return err
	}
	e.localIngests.run = func(paths []string) error {
		return e.data.Ingest(context.Background(), paths)
	}
	e.Disk = newDisk(cfg)
	e.deleteTurns = make(chan struct{}, max(leastDeleteTurns, limits.Memory()/memoryPerDeleteTurn))
	e.copyTurns = make(chan struct{}, max(limits.Cores()/2, 1))
	e.memTableMemory, e.startFlush = memTableMemory(limits.Memory(), cfg.CacheSize), e.flushSoon
	if err := e.open([]string{packDir, dataDir, logDir}, CheckpointDir, e.openData); err != nil {
		e.cancel()
		return nil, err
	}
	return e, nil
}

// openData opens everything but the log database, which is already open.
func (e *Engine) openData(fresh bool) error {
	if err := e.prepareStaging(); err != nil {
		return err
	}
	if err := e.bindData(); err != nil {
		return err
	}
	packs, err := openPackStore(e.fs, e.path(packDir), &e.budget)
	if err != nil {
		return err
	}
	packs.measure()
	options := e.dataOptions(packs)
	cache := newBlockCache(e.cacheSize)
	options.Cache = cache.Cache
	defer options.Cache.Unref() // the database holds its own reference
	data, err := e.openDB(dataDir, options, fresh)
	if err != nil {
		return errors.Join(err, packs.Close())
	}
	if err := e.syncManifestNote(); err != nil { // bindData has dropped the last run's
		return errors.Join(err, data.Close(), packs.Close())
	}
	e.data, e.packs, e.cache = data, packs, cache
	if err := e.coverEarlierPacks(); err != nil {
		return errors.Join(err, data.Close(), packs.Close())
	}
	var putWhenFull atomic.Int64
	e.measureData = func() int64 {
		stored := data.Metrics().Total().TablesSize
		usage, err := e.Usage()
		if put := e.putBytes.Load(); usage.Above(space.Writes) && putWhenFull.Swap(put) != put {
			e.janitor.wake() // for the pairs that those puts have replaced
		}
		if err == nil && (stored < 0 || stored > usage.Total) {
			stored = usage.Used // Pebble gives a part of a file that lacks its size properties a size near 2^63
		}
		cache.memTables.Store(e.memTableGrowth(e.putBytes.Load()))
		cache.noteStored(stored)
		e.largestFile.Store(packs.largest.Load())
		return stored
	}
	e.fastOptions = options.MakeWriterOptions(0, data.TableFormat())
	e.tableOptions = options.MakeWriterOptions(bottomLevel, data.TableFormat())
	e.tableOptions.WritingToLowestLevel = false // or else readers would pass over a table's deletions, although it may lie above others
	e.readerOptions = options.MakeReaderOptions()
	return nil
}

// Close stops long scans, waits for operations in progress and closes both databases. Open views
// and packs stop working. Users of LogDB must have finished.
func (e *Engine) Close() error {
	e.gate.Lock()
	already := e.ctx.Err() != nil
	e.cancel()
	e.gate.Unlock()
	if already {
		return nil
	}
	e.janitor.stop()
	e.busy.Wait()
	e.buffer.drain()
	for view := range e.views.Range {
		view.(*View).Close()
	}
	e.beginClose()
	return errors.Join(e.data.Close(), e.packs.Close(), e.Disk.Close())
}

// enter keeps the databases open until leave.
func (e *Engine) enter() error {
	e.gate.RLock()
	defer e.gate.RUnlock()
	if e.ctx.Err() != nil {
		return ErrClosed
	}
	e.busy.Add(1)
	return nil
}

func (e *Engine) leave() { e.busy.Done() }

// SyncData makes every Put and Delete that has returned durable. Concurrent calls share a sync.
func (e *Engine) SyncData() error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	e.buffer.drain()
	return e.data.LogData(nil, pebble.Sync)
}

// Compact merges all writes so far into the bottom level, and returns when that is done.
func (e *Engine) Compact(ctx context.Context) error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	e.buffer.drain()
	return e.data.Compact(ctx, everything.Start, everything.End, true)
}

func keyRange(span keys.Span) pebble.KeyRange {
	return pebble.KeyRange{Start: span.Start, End: span.End}
}
