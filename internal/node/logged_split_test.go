package node_test

import (
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

func contentsOf(disk *vfs.MemFS) *node.Contents {
	e := must(engine.Open(engine.Config{FS: crashImage(disk), Dir: "/data", Log: slog.New(slog.DiscardHandler)}))
	defer e.Close()
	return must(node.ReadContents(e.LogDB()))
}

// logsASplit reports whether a replica on the disk has a split in its log that it has not applied.
func logsASplit(disk *vfs.MemFS) bool {
	return slices.ContainsFunc(contentsOf(disk).Logs, func(l *node.Log) bool {
		return !slices.Equal(l.Last.Span.End, l.Stored.Span.End)
	})
}

// The right half has gone on with its own members, so the recovery of the left must not start a second group for it.
func TestASurvivorLeavesOutALoggedSplitWhoseRightHalfHasGoneOn(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.cut("c")
	var mu sync.Mutex
	var images []*vfs.MemFS
	disk := c.machines["c"].disk
	c.machines["c"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if images != nil && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			images = append(images, crashImage(disk))
		}
		return nil
	})
	c.start("c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 10, "v")
	c.cut("b") // so that c must log the split before it is committed
	mu.Lock()
	images = []*vfs.MemFS{}
	mu.Unlock()
	c.split(1, keys.Encode(1, []byte("k06")), 2)
	c.put("t1", "k09", "later")
	c.cut("a", "c")

	c.machines["c"].faults, c.machines["c"].disk = nil, images[slices.IndexFunc(images, logsASplit)]
	c.start("c")
	c.salvage(1, "c")
	c.settle(1)
	c.awaitRemnant(2, "c", true)
	c.salvage(2, "c")
	c.settle(2)
	c.expect("t1", want)
}
