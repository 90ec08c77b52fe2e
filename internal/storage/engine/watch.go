package engine

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	probeFile = "PROBE"
	// Watch counts ticks and reads no clock, so that a paused process does not blame its disk.
	watchTick   = time.Second
	probeTicks  = 5  // between test writes
	frozenTicks = 20 // without one finished write or sync on a volume, while its test write waits

	// busyRate is the bytes a second at which other writes are taken to hold a test write up.
	busyRate = 16 << 20
	// After any sync of over retestDelay the next test follows in one tick, so that SyncDelay is soon up to date.
	retestDelay = 100 * time.Millisecond
)

// A DiskState says whether a disk takes writes. The states are listed from best to worst.
type DiskState int32

const (
	// DiskWorking is a disk that finishes writes, however slowly: see SyncDelay.
	DiskWorking DiskState = iota
	// DiskUnresponsive is one whose test write is waiting on a volume where no write or sync has finished for a second.
	DiskUnresponsive
	// DiskReadOnly is one whose file system refused the last test write as read-only.
	DiskReadOnly
	// DiskFrozen is one that has stayed unresponsive for 20 s.
	DiskFrozen
)

func (s DiskState) String() string {
	return [...]string{"working", "unresponsive", "read-only", "frozen"}[s]
}

// Failed reports whether the disk takes no writes at all. An unresponsive one may only have paused.
func (s DiskState) Failed() bool { return s > DiskUnresponsive }

// Silent reports whether the disk has stopped answering, briefly or for long.
func (s DiskState) Silent() bool { return s == DiskUnresponsive || s == DiskFrozen }

// State returns the disk's state. It needs Watch.
func (d *Disk) State() DiskState { return DiskState(d.state.Load()) }

func (d *Disk) setState(now DiskState) {
	switch was := DiskState(d.state.Swap(int32(now))); {
	case now == was:
	case now.Failed():
		d.log.Error("the disk is "+now.String(), "dir", d.dir)
	case was.Failed():
		d.log.Info("the disk is no longer "+was.String(), "dir", d.dir)
	}
}

// SyncDelay returns how long the last test write took, less the time that other writes to its volume explain.
// It is large for a disk that is slow, and not for one that is busy. It needs Watch.
func (d *Disk) SyncDelay() time.Duration { return time.Duration(d.syncDelay.Load()) }

// Slow reports whether SyncDelay is more than a sound disk's would be.
func (d *Disk) Slow() bool { return d.SyncDelay() > 2*retestDelay }

// Watch tests the disk with a small write every few seconds, maintains its reserve, and checks the log
// database when its background work has met a read error. It returns when ctx ends, and must do so before Close.
func (d *Disk) Watch(ctx context.Context) {
	ticker := time.NewTicker(watchTick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		probed := make(chan error, 1)
		go func() {
			if d.logSuspect.Swap(false) {
				d.awaited.Store(d.logVolume)
				_ = d.CheckLog(ctx, unpaced) // it reports what it proves
			}
			probed <- d.probe()
		}()
		d.awaitProbe(probed, ticker.C)
		for range probeTicks {
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
			if slices.ContainsFunc(d.volumes, func(v *volume) bool { return v.late.Load() }) || d.SyncDelay() > retestDelay {
				break
			}
		}
	}
}

// awaitProbe judges the volume for which the probe waits by that volume's answers alone, since another's say nothing about it.
func (d *Disk) awaitProbe(probed <-chan error, ticks <-chan time.Time) {
	v, before := d.awaited.Load(), d.State()
	for seen, quiet := v.answers.Load(), 0; ; {
		select {
		case err := <-probed:
			if errors.Is(err, syscall.EROFS) {
				d.setState(DiskReadOnly)
			} else {
				d.setState(DiskWorking)
			}
			return
		case <-ticks:
			if now := d.awaited.Load(); now != v || now.answers.Load() != seen {
				v, seen, quiet = now, now.answers.Load(), 0
			} else {
				quiet++
			}
			switch {
			case quiet >= frozenTicks:
				d.setState(DiskFrozen)
			case quiet > 0:
				d.setState(max(before, DiskUnresponsive))
			default:
				d.setState(before)
			}
		}
	}
}

// probe adjusts the reserve, and tests the disk.
func (d *Disk) probe() error {
	for _, folder := range d.folders {
		d.awaited.Store(d.volumeOf(d.path(folder) + "/"))
		if err := d.pins.check(d.path(folder)); err != nil {
			return err
		}
	}
	if d.measureData != nil {
		d.awaited.Store(d.dataVolume)
		d.dataBytes.Store(d.measureData())
	}
	if err := d.adjustReserve(); err != nil {
		d.log.Debug("cannot keep a reserve on the disk", "error", err)
	}
	return d.testWrite()
}

// testWrite overwrites one byte on each volume, which takes no more space, and syncs it.
func (d *Disk) testWrite() (failures error) {
	var delay time.Duration
	for _, v := range d.volumes {
		d.awaited.Store(v)
		v.late.Store(false)
		began, written := time.Now(), v.written.Load()
		failures = errors.Join(failures, d.testWriteTo(v))
		delay = max(delay, time.Since(began)-time.Duration(v.written.Load()-written)*(time.Second/busyRate))
	}
	d.syncDelay.Store(int64(delay))
	return failures
}

// AwaitTestWrite returns once each volume has answered a test write that began after the call. It fails if one is read-only.
func (d *Disk) AwaitTestWrite(ctx context.Context) error {
	for _, v := range d.volumes {
		written := make(chan error, 1)
		go func() { written <- d.testWriteTo(v) }()
		select {
		case err := <-written:
			if errors.Is(err, syscall.EROFS) {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (d *Disk) testWriteTo(v *volume) error {
	file, err := d.fs.OpenReadWrite(d.fs.PathJoin(v.dir, probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte{0}, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// countingFS counts the writes and syncs that have returned, for each volume.
type countingFS struct {
	vfs.FS
	disk *Disk
}

func (f countingFS) Unwrap() vfs.FS { return f.FS }

func (f countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.disk.volumeOf(name).count(f.FS.Create(name, category))
}

func (f countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.disk.volumeOf(name).count(f.FS.OpenReadWrite(name, category, options...))
}

func (f countingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.disk.volumeOf(newName).count(f.FS.ReuseForWrite(oldName, newName, category))
}

func (v *volume) count(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{file, v}, nil
}

type countingFile struct {
	vfs.File
	*volume
}

// noteSync counts a sync that has returned.
func (v *volume) noteSync(began time.Time) {
	if v.answers.Add(1); time.Since(began) > retestDelay {
		v.late.Store(true)
	}
}

func (f countingFile) Write(p []byte) (int, error) {
	defer f.answers.Add(1)
	defer f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f countingFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.answers.Add(1)
	defer f.written.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f countingFile) Sync() error {
	defer f.noteSync(time.Now())
	return f.File.Sync()
}

func (f countingFile) SyncData() error {
	defer f.noteSync(time.Now())
	return f.File.SyncData()
}

func (f countingFile) SyncTo(length int64) (bool, error) {
	defer f.answers.Add(1)
	return f.File.SyncTo(length)
}
