package engine

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/longshore-db/longshore/internal/pace/budget"
)

// What a data directory holds.
const (
	logDir      = "log"
	dataDir     = "data"
	packDir     = "packs"
	stagingDir  = "staging"
	lockFile    = "DISK-LOCK"
	damagedFile = "DAMAGED" // the disk must be set aside before it is used again
	// unfinishedFile is there while the databases are being made, so they have never held anything.
	unfinishedFile = "UNFINISHED"

	dirMode = 0o700
)

// CheckpointDir is a folder that OpenDisk makes for its caller's files. It is set aside with the rest,
// and also holds a few of the engine's own, which the caller must leave alone.
const CheckpointDir = "checkpoints"

// The engine's own keys in the log database begin with 'e'.
const (
	identityKey   = "e/identity"
	journalPrefix = "e/journal/"
)

// Disk is a locked data directory with its log database and its identity.
type Disk struct {
	fs   vfs.FS
	dir  string
	log  *slog.Logger
	lock io.Closer
	db   *pebble.DB
	id   uint64

	name        string     // as in Config
	identifying sync.Mutex // held to change identity
	identity    atomic.Pointer[Identity]

	onlyRead  bool              // it belongs to a Stopped
	opened    atomic.Bool       // open has succeeded
	elsewhere map[string]string // in a Stopped that was set aside: the paths of the folders on other volumes
	pins      pins
	damage    recentDamage
	logFlush  flushWatch
	dataFlush flushWatch
	undo      undoRun

	folders    []string  // that hold its files; the log folder comes last
	mounted    []string  // those of them that are on other volumes
	mountedOn  []*volume // the volume of each of those
	volumes    []*volume // the data directory's own comes first
	dataVolume *volume
	logVolume  *volume
	packVolume *volume // nil if it has no packs

	seals         sync.Map     // the path of each seal, and of its journal
	manifestNotes atomic.Int64 // counts the notes on the data database's MANIFEST
	noteSync      sync.Mutex
	syncedNotes   int64 // how many of them are known to be durable
	logPosition   logPosition

	size           int64           // of the smallest volume, when the disk was opened
	measureData    func() int64    // nil if the disk stores no tables
	startFlush     func(data bool) // Engine.flushSoon, or nil if the disk stores no tables
	dataBytes      atomic.Int64    // what it last returned
	largestFile    atomic.Int64    // the length of the largest pack of this run
	journaled      atomic.Int64    // bytes written to the databases' journals since they were opened
	memTableMemory int64           // the largest memtable that the memory allows, or 0 where no client writes

	awaited      atomic.Pointer[volume] // the volume on which the probe is working
	state        atomic.Int32           // a DiskState
	syncDelay    atomic.Int64           // a time.Duration
	logSuspect   atomic.Bool            // background work on the log database has met an I/O error
	readFailures atomic.Int64           // counts the reads of a database's files that have failed or met damage

	budget budget.Budget

	fullWarnings rate.Sometimes
	broken       chan struct{}
	closeBroken  func()
	markDamaged  sync.Once
	closing      chan struct{}
	beginClose   func()
	lastTries    atomic.Int64 // counts the writes that have been repeated since

	formatting sync.Mutex // held to raise format
	format     atomic.Uint32
}

// OpenDisk opens the log database in cfg.Dir alone, for a process that stores no tables. If it is
// corrupt or has lost files, it is set aside and the disk starts empty, under a new DiskID.
func OpenDisk(cfg Config) (*Disk, error) {
	d := newDisk(cfg)
	if err := d.open([]string{CheckpointDir, logDir}, dataDir, func(bool) error { return nil }); err != nil {
		return nil, err
	}
	return d, nil
}

func newDisk(cfg Config) *Disk {
	d := &Disk{budget: budget.Budget{DeviceReads: deviceReads}, dir: cfg.Dir, name: cfg.Name, log: cfg.Log, broken: make(chan struct{}), closing: make(chan struct{})}
	d.fs, d.pins.abort = countingFS{d.Pin(cfg.FS), d}, cfg.Abort
	d.dataVolume = &volume{dir: d.dir, bulk: true}
	d.logVolume, d.volumes = d.dataVolume, []*volume{d.dataVolume}
	d.awaited.Store(d.dataVolume)
	d.fullWarnings.Interval = time.Minute
	d.closeBroken = sync.OnceFunc(func() { close(d.broken) })
	d.beginClose = sync.OnceFunc(func() { close(d.closing) })
	return d
}

// LogDB returns the database for Raft logs and bookkeeping. Each user keeps to keys that begin
// with a letter of its own; the engine's is 'e'.
func (d *Disk) LogDB() *pebble.DB { return d.db }

// DiskID returns the random, non-zero number that was drawn when the disk was last empty.
func (d *Disk) DiskID() uint64 { return d.id }

// Broken is closed when the log database turns out to be corrupt or unreadable while in use. The owner should
// close the disk and open it again, which sets a corrupt one aside.
func (d *Disk) Broken() <-chan struct{} { return d.broken }

// ReadFailed closes Broken, for a user of LogDB that cannot go on after a failed read.
func (d *Disk) ReadFailed(cause error) {
	d.log.Error("the log database cannot be read", "error", cause.Error())
	d.closeBroken()
}

// Close closes the log database and unlocks the directory.
func (d *Disk) Close() error {
	d.beginClose()
	return errors.Join(d.db.Close(), d.lock.Close())
}

func (d *Disk) path(name string) string { return cmp.Or(d.elsewhere[name], d.fs.PathJoin(d.dir, name)) }

// mark durably makes an empty file.
func (d *Disk) mark(name string) error {
	marker, err := d.fs.Create(d.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), SyncDir(d.fs, d.fs.PathDir(d.path(name))))
}

// markOnce is mark, unless the file is there.
func (d *Disk) markOnce(name string) error {
	if _, err := d.fs.Stat(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.mark(name)
}

// logDamaged handles corruption that is found in the open log database.
func (d *Disk) logDamaged(info pebble.DataCorruptionInfo) {
	d.markDamaged.Do(func() {
		d.log.Error("the log database is damaged", "file", info.Path,
			"error", errors.Join(info.Details, d.mark(damagedFile)))
		d.closeBroken()
	})
}

func (d *Disk) readIdentity() error {
	value, err := d.readOwn(identityKey)
	if err != nil {
		return fmt.Errorf("read the disk's identity: %w", err)
	}
	if value == nil {
		return corruptionf("the disk's identity is missing")
	}
	d.id = binary.BigEndian.Uint64(value)
	return nil
}

// readOwn returns the value of one of the engine's keys in the log database, or nil if it has none.
func (d *Disk) readOwn(key string) ([]byte, error) {
	value, closer, err := d.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return slices.Clone(value), closer.Close()
}

// makeDir durably creates dir and its missing parents.
func (d *Disk) makeDir(dir string) error {
	parent := d.fs.PathDir(dir)
	if _, err := d.fs.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := d.makeDir(parent); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(dir, dirMode); err != nil {
		return err
	}
	return SyncDir(d.fs, parent)
}

// SyncDir makes the entries of the directory at path durable.
func SyncDir(fsys vfs.FS, path string) error {
	dir, err := fsys.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func randomID() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // never fails
	return max(binary.BigEndian.Uint64(b[:]), 1)
}
