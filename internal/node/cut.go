package node

import (
	"bytes"
	"context"
	"errors"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/node/upload"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// cutReplica is a replica as a backup uses it. It implements upload.Replica.
type cutReplica struct{ *replica }

// replicaToCut returns the working local replica of a shard, or nil.
func (n *node) replicaToCut(shard uint64) upload.Replica {
	n.mu.RLock()
	defer n.mu.RUnlock()
	r := n.named(shard)
	if r == nil || r.group.Load() == nil || r.fault.Load() != nil || r.state.Load() == nil {
		return nil
	}
	return cutReplica{r}
}

// noteWrite tells standing backups that the pair with a key is about to change, or with nil any in the state's span.
func (r *replica) noteWrite(state *shard.State, key []byte) {
	r.n.writes.Note(&r.noted, &state.Span, key)
}

func (r *replica) noteBatch(batch shard.Batch) {
	state := r.state.Load()
	for _, w := range batch.Writes {
		r.noteWrite(state, w.Key)
	}
}

func (r cutReplica) Watch(mark uint64) (<-chan *engine.View, func()) {
	return r.watches.add(mark), func() { r.watches.drop(mark) }
}

func (r cutReplica) Confirm(ctx context.Context) error { return r.group.Load().Read(ctx) }

func (r cutReplica) Hold(ctx context.Context, span keys.Span) (changes uint64, err error) {
	if err := r.gate.hold(ctx); err != nil {
		return 0, errors.New("a write took too long to commit")
	}
	// The count is read first, so a state that is newer than it fails at the mark.
	changes = r.changes.Load()
	switch state := r.state.Load(); {
	case state.FrozenFor != 0: // its neighbour may be taking writes to these keys
		return 0, shard.ErrFrozen
	case !state.Span.Contains(span.Start) || bytes.Compare(span.End, state.Span.End) > 0:
		return 0, errors.New("the shard has been split")
	}
	return changes, nil
}

func (r cutReplica) Mark(ctx context.Context, mark uint64) (changes uint64, err error) {
	data, err := r.n.versions.Encode(&pb.ShardCommand{Command: &pb.ShardCommand_Mark{Mark: mark}})
	if err != nil {
		return 0, err
	}
	result, err := r.group.Load().Propose(ctx, data)
	if err != nil {
		return 0, err
	}
	return result.(uint64), nil
}
