package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slab"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// writeTimeout bounds the wait for a write to commit.
const writeTimeout = 30 * time.Second

// patchFormat is the format of the data folder from which writes raise fences. No folder has it before all nodes can read such
// writes, and every folder with a patch has it. The version in use would not do, since a node that restarts has to hear that again.
const patchFormat = 6

// writeAsLeader is write with no premise, which a follower refuses at once: its own disk does not decide a write.
func (t target) writeAsLeader(ctx context.Context, writes ...keys.Write) error {
	if err := t.replica.group.Load().CheckLeader(); err != nil {
		return err
	}
	return t.write(ctx, shard.NewBatch(writes, t.table.Version), nil)
}

// write commits a batch as one entry of the shard's log. premise may be nil.
func (t target) write(ctx context.Context, batch shard.Batch, premise *replication.Premise) error {
	r := t.replica
	if err := r.n.deletes.wait(ctx, batch.Writes); err != nil {
		return err
	}
	r.n.awaitMemory(ctx, batch.Writes)
	leave, err := t.enterLog(ctx, batch.Size())
	if err != nil {
		return err
	}
	if refusal := r.n.checkFreeze(t.table); refusal != nil && !batch.Patch {
		leave(false)
		return refusal
	}
	release, err := r.n.holdRoom(batch.Writes)
	if full, ok := errors.AsType[*replication.DiskFullError](err); ok {
		full.HandingOver = r.group.Load().MakeWay(int64(batch.Size()))
	}
	if err != nil {
		leave(false)
		return err
	}
	defer release()
	passed := r.n.gate.Pass(r.shard, keys.Around(batch.Writes[0].Key, batch.Writes[len(batch.Writes)-1].Key), r.noteWrite)
	end := func(err error) {
		passed()
		leave(err == nil)
	}
	// The log would refuse the write too, but the merge may remove the replica before it has said so.
	if err := r.state.Load().AdmitBatch(batch); errors.Is(err, shard.ErrFrozen) {
		end(err)
		return err
	}
	batch.Fence = r.state.Load().Outranks(batch) && r.n.engine.Format() >= patchFormat
	outcome := r.enqueue(batch.Command(), premise)
	known, err := rpc.AwaitOutcome(ctx, writeTimeout, outcome)
	if known {
		if end(err); err == nil && !batch.Patch && r.n.clusterFrozen() {
			return errFrozenInWrite
		}
		return err
	}
	go func() { end(outcome(context.WithoutCancel(ctx))) }() // the write may commit although its sender has left
	return err
}

// awaitMemory lets the databases catch up before a very large value is written. The budget stops counting a write
// once it is answered, but both keep it in memory until they have flushed it. A flush that is stuck stops no write.
func (n *node) awaitMemory(ctx context.Context, writes []keys.Write) {
	const veryLarge = 4 << 20
	if !slices.ContainsFunc(writes, func(w keys.Write) bool { return len(w.Value) > veryLarge }) {
		return
	}
	ctx, cancel := rpc.WithAdmissionTimeout(ctx)
	defer cancel()
	n.engine.AwaitFlushes(ctx)
}

// clusterWrites returns a request's writes with cluster keys.
func (t target) clusterWrites(requested []*api.Write) []keys.Write {
	size := 0
	for _, w := range requested {
		size += keys.PrefixLen + len(w.Key)
	}
	memory, writes := slab.Of(size), make([]keys.Write, len(requested))
	for i, w := range requested {
		writes[i] = keys.Write{Key: memory.Concat(t.key[:keys.PrefixLen], w.Key), Value: w.Value, Delete: w.Delete}
	}
	return writes
}
