package powercut

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

const (
	// measureInterval is how long a process trusts its last walk of its data folder.
	measureInterval = 50 * time.Millisecond
	thawPoll        = 10 * time.Millisecond
)

// Freeze makes every write, sync, create, rename and delete in a data folder wait until Thaw. Reads go on.
func Freeze(dir string) error { return os.WriteFile(dir+".frozen", nil, 0o600) }

// Thaw undoes Freeze.
func Thaw(dir string) error { return os.Remove(dir + ".frozen") }

func (d disk) awaitThaw() {
	for _, err := os.Stat(string(d) + ".frozen"); err == nil; _, err = os.Stat(string(d) + ".frozen") {
		time.Sleep(thawPoll)
	}
}

// DelaySyncs makes each sync in a data folder take so much longer. A delay of zero undoes that.
func DelaySyncs(dir string, delay time.Duration) error {
	return os.WriteFile(dir+".slow", []byte(delay.String()), 0o600)
}

func (d disk) syncDelay() time.Duration {
	text, _ := os.ReadFile(string(d) + ".slow") // Most disks have none, and so no delay.
	delay, _ := time.ParseDuration(string(text))
	return delay
}

// SetSize puts a data folder on a disk of size bytes, of which other programs use so many. Writes
// fail once it is full. A size of zero gives the folder the real disk again.
func SetSize(dir string, size, others int64) error {
	return renameio.WriteFile(dir+".size", fmt.Appendln(nil, size, others), 0o600, renameio.WithTempDir(filepath.Dir(dir)))
}

// FillTo is SetSize with as much other data as brings the disk's use to so many bytes now.
func FillTo(dir string, size, used int64) error {
	return SetSize(dir, size, max(0, used-folderBytes(dir)))
}

// Usage returns the size that SetSize gave a data folder's disk, or zero, and how much of it is in use.
func Usage(dir string) (size, used int64) {
	text, _ := os.ReadFile(dir + ".size") // Most disks have none.
	if _, err := fmt.Sscan(string(text), &size, &used); err != nil || size == 0 {
		return 0, 0
	}
	return size, used + folderBytes(dir)
}

// folderBytes counts the blocks of a folder's files, once each however many names they have.
func folderBytes(dir string) (used int64) {
	const blockSize = 512
	seen := map[uint64]bool{}
	// Files come and go during the walk, so errors are expected.
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		var stat syscall.Stat_t
		if errors.Join(err, syscall.Lstat(path, &stat)) == nil && !seen[stat.Ino] {
			seen[stat.Ino] = true
			used += stat.Blocks * blockSize
		}
		return nil
	})
	return used
}

// gauge is a process's view of Usage: the last measurement, and what it has written since.
type gauge struct {
	mu         sync.Mutex
	measured   time.Time
	size, used int64
}

// measure returns the disk's usage after so many more bytes. They are counted only if they fit.
func (s *gauge) measure(d disk, more int64) (size, used int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.measured) > measureInterval {
		s.size, s.used = Usage(string(d))
		s.measured = time.Now()
	}
	if used = s.used + more; used <= s.size {
		s.used = used
	}
	return s.size, used
}

// forget makes the next call measure again, so that a delete frees its space at once.
func (s *gauge) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.measured = time.Time{}
}

// admit waits until the disk is not frozen, and fails if it has no room for n bytes.
func (f *FS) admit(n int) error {
	f.disk.awaitThaw()
	if size, used := f.gauge.measure(f.disk, int64(n)); size > 0 && used > size || f.disk.full() {
		return syscall.ENOSPC
	}
	return nil
}
