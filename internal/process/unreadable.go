package process

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/engine"
	"github.com/longshore-db/longshore/internal/rpc"
)

// askPatience bounds the wait for the coordinators' answers.
const askPatience = 3 * time.Second

// Spared reports whether all that a stopped process may hold has two readable copies on running processes.
// They need not serve, since they may be waiting to hear from that process.
type Spared func(ctx context.Context, pool *rpc.Pool, coordinators []string) bool

// giveUpIfSpared has a disk that cannot be read set aside, if the cluster can spare it. This process must have
// stopped. So a bad sector costs one disk, and an outage that strikes many at once costs none.
func (c Config) giveUpIfSpared(ctx context.Context, spared Spared, cause error) {
	pool := rpc.NewPool(c.Folder, c.Dial)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	if !spared(ctx, pool, c.Folder.Coordinators) {
		c.Log.Error("the disk cannot be read, and the cluster may need what it holds; opening it again", "error", cause)
		return
	}
	c.Log.Error("the disk cannot be read, and the cluster has other copies; setting it aside", "error", cause)
	if err := engine.GiveUp(engine.Config{FS: c.FS, Dir: c.Data, Log: c.Log}); err != nil {
		c.Log.Error("cannot set the disk aside", "error", err)
	}
}
