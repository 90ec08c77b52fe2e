package objstore

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A call on a dead mount may never return, even once that has been detached and a working one has taken its
// place. So hung calls count against a directory only until a look at it shows that it was mounted again.

// knownMounts maps each directory's path to its *mount, for the whole process, since a store is opened anew for each try.
var knownMounts sync.Map

// mount is what a process knows of the file system at one path.
type mount struct {
	stat func() (fs.FileInfo, error)

	mu        sync.Mutex
	remounts  int
	abandoned *atomic.Int32 // calls since the last remount that still run although their callers have left
	seen      fs.FileInfo   // by the last look that found the directory
	nextLook  time.Time
	waiting   map[time.Time]bool // the looks since the last remount that have not returned, by their start
}

func mountAt(root string) *mount {
	known, _ := knownMounts.LoadOrStore(root, newMount(func() (fs.FileInfo, error) { return os.Stat(root) }))
	m := known.(*mount)
	m.look()
	return m
}

func newMount(stat func() (fs.FileInfo, error)) *mount {
	return &mount{stat: stat, abandoned: new(atomic.Int32), waiting: map[time.Time]bool{}}
}

// Remounts counts the times that a directory store was seen to be mounted again. It never blocks, and learns
// only while it is being called. Calls that hung before a change say nothing about the store. It is 0 for S3.
func Remounts(s Store) int {
	if d, ok := s.(dirStore); ok {
		return d.mount.look()
	}
	return 0
}

func (m *mount) calls() *atomic.Int32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.abandoned
}

// look returns the count of remounts, and starts to look for another if that is due: after a second, or a tenth of the
// time that the mount has hung. Each look at a dead mount holds a thread, which makes about 130 in a week.
func (m *mount) look() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if now.Before(m.nextLook) {
		return m.remounts
	}
	rest := time.Second
	for began := range m.waiting {
		rest = max(rest, now.Sub(began)/10)
	}
	m.nextLook, m.waiting[now] = now.Add(rest), true
	go func() {
		info, _ := m.stat() // an error is an answer too
		m.answered(now, info)
	}()
	return m.remounts
}

// answered notes a remount if a look finds another directory than the last, or passes a look that hangs.
func (m *mount) answered(began time.Time, info fs.FileInfo) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.waiting[began] {
		return // from before a remount
	}
	delete(m.waiting, began)
	remounted := info != nil && m.seen != nil && !os.SameFile(info, m.seen)
	for other := range m.waiting {
		remounted = remounted || other.Before(began)
	}
	if info != nil {
		m.seen = info
	}
	if remounted {
		m.remounts, m.abandoned = m.remounts+1, new(atomic.Int32)
		clear(m.waiting)
	}
}
