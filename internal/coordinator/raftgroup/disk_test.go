package raftgroup

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestALeaderWithAReadOnlyDiskHandsOverAndIsNamed(t *testing.T) {
	c := newCluster(t, 3)
	var readOnly atomic.Pointer[coordinator]
	writes := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	for _, co := range c.all {
		co.watcher = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if readOnly.Load() == co && slices.Contains(writes, op.Kind) {
				return syscall.EROFS
			}
			return nil
		})
	}
	c.start(c.all...)
	c.write(1, 10)
	c.settle()
	old := c.leader()
	readOnly.Store(old)
	defer readOnly.Store(nil)
	c.eventually("another leads, and names the disk", func() bool {
		leader := c.leader()
		return leader != old && slices.ContainsFunc(leader.Members(t.Context()), func(m Member) bool {
			return m.Name == old.name && m.DiskTrouble == "read-only"
		})
	})
}
