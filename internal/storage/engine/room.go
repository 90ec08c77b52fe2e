package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A database cannot open, or record a deletion, without writing. So each volume holds a reserve file that
// has blocks and no contents, and deletes it when something else has used up the free space.
const (
	reserveFile = "RESERVE"
	// trialFile exists while a write tests for room. The next test replaces one that a crash has left.
	trialFile = "TRIAL"
	// The reserve has room to flush the memtables, plus a share of the data for the MANIFEST and for
	// a compaction. Its file also has room to rewrite the largest pack. On a small disk it is a share of the disk instead.
	baseReserve        = 16 << 20
	dataPerReserveByte = 1000
	diskPerReserveByte = 50

	// spareCheckBytes is how much of a table is written between two looks at the free space.
	spareCheckBytes = 256 << 10
	// compactionRetry spaces the attempts of a compaction that has no room.
	compactionRetry = time.Second
)

// Usage measures the disk. If it has several volumes, it is as small as the smallest that holds bulk data, and as
// full as the fullest of those. Any other volume counts only once it is full, since its room says nothing about theirs.
func (d *Disk) Usage() (space.Usage, error) { return d.usageWith(0) }

// Committed is Usage for those who would add replicas. Compactions move what is in packs to the data database's volume,
// so packs on another volume count there too. That alone never passes space.Emergency, so it refuses no client's write.
func (e *Engine) Committed() (space.Usage, error) {
	if e.packVolume == e.dataVolume {
		return e.Usage()
	}
	return e.usageWith(max(e.packs.bytes.Load()-e.promised.Load(), 0))
}

// usageWith is Usage with so many more bytes on the data database's volume, as far as they fit below space.Emergency.
func (d *Disk) usageWith(expected int64) (space.Usage, error) {
	var smallest space.Usage
	var others []space.Usage
	for _, v := range d.volumes {
		usage, err := d.measure(v)
		if err != nil {
			return space.Usage{}, err
		}
		if v == d.dataVolume {
			usage.Used += min(expected, usage.Room(space.Emergency))
		}
		if v.bulk && (smallest.Total == 0 || usage.Total < smallest.Total) {
			smallest, usage = usage, smallest
		}
		if usage.Total > 0 && (v.bulk || usage.Above(space.Writes)) {
			others = append(others, usage)
		}
	}
	for _, other := range others {
		share := float64(other.Used) / float64(other.Total)
		smallest.Used = max(smallest.Used, int64(math.Ceil(share*float64(smallest.Total))))
	}
	return smallest, nil
}

// DatabaseVolumes measures the volumes that a put writes to: the log database's and the data database's.
// It leaves out one that cannot be measured, for which Usage reports the error.
func (d *Disk) DatabaseVolumes() (usages []space.Usage) {
	for _, v := range slices.Compact([]*volume{d.logVolume, d.dataVolume}) {
		if usage, err := d.measure(v); err == nil && usage.Total > 0 {
			usages = append(usages, usage)
		}
	}
	return usages
}

// SmallestVolume returns the size that the smallest volume had when the disk was opened.
func (d *Disk) SmallestVolume() int64 { return d.size }

// LogVolumeSize returns the size of the file system that holds the log database, or 0 if it cannot be measured.
func (d *Disk) LogVolumeSize() int64 {
	usage, _ := d.measure(d.logVolume) // Usage reports the error
	return usage.Total
}

// measure gives a file system with no size, such as one in memory, plenty of room.
func (d *Disk) measure(v *volume) (space.Usage, error) {
	usage, err := d.fs.GetDiskUsage(v.dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		usage, err = vfs.DiskUsage{AvailBytes: math.MaxInt64 >> 16}, nil
	}
	if err != nil {
		return space.Usage{}, fmt.Errorf("measure free space in %s: %w", v.dir, err)
	}
	total := int64(usage.UsedBytes + usage.AvailBytes)
	v.size.Store(total)
	return d.countInodes(v, space.Usage{Total: total, Used: int64(usage.UsedBytes)}), nil
}

// CheckRoom fails with ErrDiskFull if size more bytes would take the disk past limit.
func (e *Engine) CheckRoom(size int64, limit space.Limit) error {
	measure := e.Usage
	if limit <= space.Emergency {
		measure = e.Committed
	}
	usage, err := measure()
	if err == nil && size > usage.Room(limit) {
		return fmt.Errorf("%w: %s is %d%% full, and %s more would take it past %d%%", ErrDiskFull, e.dir, usage.Percent(), units.Size(size), limit)
	}
	return err
}

// HasRoomToDrop reports whether a drop, or any other change to a whole span, can finish without waiting for room.
// It writes to both databases.
func (e *Engine) HasRoomToDrop() bool {
	return e.hasRoomOn(e.dataVolume) && (e.logVolume == e.dataVolume || e.hasRoomOn(e.logVolume))
}

// hasRoomOn tries a write where next to nothing is free, since a file system may keep some blocks for root.
func (d *Disk) hasRoomOn(v *volume) bool {
	usage, err := d.measure(v)
	needed := usage.OrderRoom()
	if err != nil || usage.Free() >= needed {
		return true
	}
	v.trying.Lock()
	defer v.trying.Unlock()
	path := d.fs.PathJoin(v.dir, trialFile)
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, needed))
		err = errors.Join(err, file.Close(), d.fs.Remove(path))
	}
	if isOutOfSpace(err) {
		d.releaseReserve() // which may make room for the next try
	}
	return !isOutOfSpace(err)
}

// promise sets room aside for a pack. The file system counts a pack's bytes only once they are written.
func (e *Engine) promise(size int64, limit space.Limit) error {
	if size == 0 {
		return nil
	}
	e.promising.Lock()
	defer e.promising.Unlock()
	err := e.CheckRoom(e.promised.Load()+size, limit)
	if err == nil {
		e.promised.Add(size)
	}
	return err
}

func (d *Disk) reserveSize(usage space.Usage) int64 {
	return min(baseReserve+d.memTableGrowth(d.journaled.Load())+d.dataBytes.Load()/dataPerReserveByte, usage.Total/diskPerReserveByte)
}

// adjustReserve gives a volume's reserve up if it needs it, and takes it back once there is room to spare.
func (d *Disk) adjustReserve() (failures error) {
	for _, v := range d.volumes {
		d.awaited.Store(v)
		failures = errors.Join(failures, d.adjustReserveOf(v))
	}
	return failures
}

func (d *Disk) adjustReserveOf(v *volume) error {
	usage, err := d.measure(v)
	switch size := min(d.reserveSize(usage)+d.largestFile.Load(), usage.Total/diskPerReserveByte); {
	case err != nil:
		return err
	case usage.Free() < size:
		d.releaseReserveOf(v)
	case usage.Room(space.Emergency) >= size && size > v.reserved.Load():
		v.reserved.Store(size) // first, so that a release in the meantime is not forgotten
		file, err := d.fs.OpenReadWrite(d.fs.PathJoin(v.dir, reserveFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			v.reserved.Store(0)
			return err
		}
		return errors.Join(file.Preallocate(0, size), file.Close(), d.reserveInodes(v))
	}
	return nil
}

// releaseReserve is for a write that has found no room, on whichever volume.
func (d *Disk) releaseReserve() {
	for _, v := range d.volumes {
		d.releaseReserveOf(v)
	}
}

func (d *Disk) releaseReserveOf(v *volume) {
	switch err := d.fs.Remove(d.fs.PathJoin(v.dir, reserveFile)); {
	case err == nil:
		d.log.Warn("the disk is full; using its reserve for reads, deletes and drops", "dir", v.dir)
	case !errors.Is(err, fs.ErrNotExist):
		d.log.Debug("cannot delete the reserve file", "error", err)
	}
	if err := d.fs.RemoveAll(d.fs.PathJoin(v.dir, inodeReserveDir)); err != nil {
		d.log.Debug("cannot delete the reserve of inodes", "error", err)
	}
	v.reserved.Store(0)
}

// yieldingFile is a table whose writes fail with ErrDiskFull before they take its volume's last
// bytes, which are left for the databases' logs.
type yieldingFile struct {
	vfs.File
	disk    *Disk
	volume  *volume
	delay   time.Duration // before a write is refused
	allowed int           // bytes that may be written before the next check
}

func (f *yieldingFile) Write(p []byte) (int, error) {
	if len(p) > f.allowed {
		usage, err := f.disk.measure(f.volume)
		if err != nil {
			return 0, err
		}
		spare := usage.Free() - f.disk.reserveSize(usage)/2
		if spare < int64(len(p)) {
			f.disk.pause(f.delay)
			return 0, fmt.Errorf("%w: the last %s of %s are kept for logs", ErrDiskFull, units.Size(usage.Free()), f.volume.dir)
		}
		f.allowed = int(min(spare, spareCheckBytes))
	}
	f.allowed -= len(p)
	return f.File.Write(p)
}
