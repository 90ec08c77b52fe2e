package raftgroup

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestDamagedCheckpointsAreRewrittenBeforeARestartNeedsThem(t *testing.T) {
	c := checkpointedCluster(t)
	for _, co := range c.all {
		m := co.replica.Load().machine
		saved := m.saved.Load()
		if m.scrub(); m.writing.Load() || m.saved.Load() != saved {
			t.Errorf("%s rewrites a sound checkpoint", co.name)
		}
		check(t, co.disk.Remove(co.disk.PathJoin(dataDir, engine.CheckpointDir, saved.File)))
		m.scrub()
		c.eventually("a new checkpoint is saved", func() bool { return m.saved.Load() != saved })
	}
	c.write(1, 10)
	c.crash(c.all...)
	c.start(c.all...)
	c.settle()
}

func TestAnUnreadableCheckpointIsRewrittenAndBreaksNothing(t *testing.T) {
	c := startedCluster(t)
	c.write(3, 500_000)
	c.settle()
	co := c.all[0]
	c.eventually("a checkpoint is saved", func() bool { return co.replica.Load().machine.Durable() > 0 })
	var bad atomic.Pointer[string]
	bad.Store(new("no file"))
	co.watcher = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, *bad.Load()) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})
	c.crash(co)
	c.start(co)
	c.settle()
	m := co.replica.Load().machine
	c.eventually("no checkpoint is being written", func() bool { return !m.writing.Load() })
	saved := m.saved.Load()
	bad.Store(&saved.File)
	// At a start, this error has the process ask whether the others can do without its disk.
	if _, err := m.store.checkFile(saved.File); !errors.Is(err, engine.ErrUnreadable) || errors.Is(err, engine.ErrDamaged) {
		t.Fatalf("reading it gave %v", err)
	}
	m.scrub()
	c.eventually("a new checkpoint is saved", func() bool { return m.saved.Load() != saved })
}
