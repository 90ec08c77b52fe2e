package whole

import (
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// These methods change a machine's disk, whether or not its process runs.

// ResizeDisk sets the size of the disk, and how much of it other data takes.
func (m *Machine) ResizeDisk(size, others int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.size, m.others = size, others; m.life != nil {
		m.life.disk.Resize(size, others)
	}
}

// FillDisk has other data take a percentage of the disk, until free is called.
// At 100 every write waits for room, which needs [SlowDisks].
func (m *Machine) FillDisk(percent int64) (free func()) {
	m.mu.Lock()
	size, others := m.size, m.others
	m.mu.Unlock()
	m.ResizeDisk(size, size*percent/100)
	return func() { m.ResizeDisk(size, others) }
}

// DelaySyncs makes each sync take some time. It needs [SlowDisks].
func (m *Machine) DelaySyncs(delay time.Duration) { m.slowDown(func() { m.syncDelay = delay }) }

// FreezeDisk keeps writes and syncs from returning until thaw is called. It needs [SlowDisks].
func (m *Machine) FreezeDisk() (thaw func()) {
	m.slowDown(func() { m.frozen++ })
	return func() { m.slowDown(func() { m.frozen-- }) }
}

func (m *Machine) slowDown(change func()) {
	if !SlowDisks {
		panic("slow disks need the flags of slowdisks.sh, which -inside does not add")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	m.changed.Broadcast()
}

// A crash ends the process in the middle of its work.
type crash struct {
	changesLeft int
	loss        memdisk.Loss
}

// CrashAt ends the process just before the count-th change or sync of its disk from now, unless cancel is called first.
// Work takes no time, so other faults only strike between one task and the next.
func (m *Machine) CrashAt(count int, loss memdisk.Loss) (cancel func()) {
	set := func(c *crash) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.crash = c
	}
	set(&crash{count, loss})
	return func() { set(nil) }
}

// awaitDisk is called ahead of each change or sync of a life's disk.
func (m *Machine) awaitDisk(l *life, sync bool) {
	m.mu.Lock()
	if c := m.crash; c != nil && m.life == l {
		if c.changesLeft--; c.changesLeft == 0 {
			m.endLocked(c.loss)
		}
	}
	for m.frozen > 0 && m.life == l {
		m.changed.Wait()
	}
	delay := m.syncDelay
	m.mu.Unlock()
	if sync {
		time.Sleep(delay)
	}
}

// Disk returns the file system that now holds Data.
func (m *Machine) Disk() vfs.FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life == nil {
		return vfs.Default
	}
	return m.life.disk
}

// CopyDisk takes a snapshot of the disk, and returns the real folder that holds it.
func (m *Machine) CopyDisk() (image string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	image, err := os.MkdirTemp(m.cluster.Dir, m.Name+".image-")
	if err == nil && m.life != nil {
		err = m.life.disk.Save(m.Data, image, memdisk.Loss{})
	} else if err == nil {
		err = os.CopyFS(image, os.DirFS(m.Data))
	}
	if err != nil {
		m.cluster.Errorf("copy the disk of %s: %v", m, err)
	}
	return image
}

// ReplaceDisk kills the process, and gives it a copy of a snapshot, or an empty disk if image is "".
func (m *Machine) ReplaceDisk(image string) {
	m.Kill()
	m.Excuse(damage.LostDisk)
	m.rebooted.Store(true)
	err := os.RemoveAll(m.Data)
	if image != "" {
		m.rolledBack.Store(true)
		err = errors.Join(err, os.CopyFS(m.Data, os.DirFS(image)))
	}
	if err != nil {
		m.cluster.Errorf("replace the disk of %s: %v", m, err)
	}
}

// WasRolledBack reports whether the machine has ever been given a snapshot of a disk.
func (m *Machine) WasRolledBack() bool { return m.rolledBack.Load() }

// Excuse lets the process log the damage that a cause explains, from now on. Any other damage fails the test.
func (m *Machine) Excuse(cause damage.Cause) { m.cluster.excuses.Add(m.LogFile, cause) }
