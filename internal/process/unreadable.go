package process

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// askTimeout bounds the wait for a leading coordinator.
const askTimeout = 3 * time.Second

// giveUpIfSpared has a disk that cannot be read set aside, if the catalog and every shard serve without this process,
// which must have stopped. So a bad sector costs one disk, and an outage that strikes many at once costs none.
func (c Config) giveUpIfSpared(ctx context.Context, cause error) {
	pool := rpc.NewPool(c.Folder, c.Dial)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	response, _ := pb.NewControlClient(rpc.NewLeader(pool, c.Folder.Coordinators)).Availability(ctx, &pb.AvailabilityRequest{})
	if !response.GetAllServing() {
		c.Log.Error("the disk cannot be read, and the cluster may need what it holds; opening it again. "+
			"If the fault is a lasting one and the cluster waits for this process, stop it, empty its data folder and start it again", "error", cause)
		return
	}
	c.Log.Error("the disk cannot be read, and the cluster serves without it; setting it aside", "error", cause)
	if err := engine.GiveUp(engine.Config{FS: c.FS, Dir: c.Data, Log: c.Log}); err != nil {
		c.Log.Error("cannot set the disk aside", "error", err)
	}
}
