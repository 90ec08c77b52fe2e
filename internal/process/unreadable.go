package process

import (
	"context"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// giveUpIfSpared has a disk that cannot be read set aside, if the catalog and every shard that it could help serve without this process,
// which must have stopped. So a bad sector costs one disk, and an outage that strikes many at once costs none.
func (c Config) giveUpIfSpared(ctx context.Context, cause error) {
	pool := rpc.NewPool(c.Folder, c.Dial)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	id, _ := engine.ReadIdentity(c.FS, c.Data) // without it, nothing vouches
	answer, _ := pb.NewControlClient(rpc.NewLeader(pool, c.Folder.Coordinators)).CheckDeletion(ctx, &pb.DeletionRequest{Disk: id.Disk, SetAside: []string{"its data folder"}})
	if !vouches(answer, id) || !answer.AllServed {
		c.Log.Error("the disk cannot be read, and the cluster may need what it holds; opening it again. "+
			"If the fault is a lasting one and the cluster waits for this process, stop it and start it on a new data folder. Keep this one, which may have the last copy of some writes", "error", cause)
		return
	}
	c.Log.Error("the disk cannot be read, and the cluster serves without it; setting it aside", "error", cause)
	if err := engine.GiveUp(engine.Config{FS: c.FS, Dir: c.Data, Log: c.Log}); err != nil {
		c.Log.Error("cannot set the disk aside", "error", err)
	}
}
