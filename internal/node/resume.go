package node

import (
	"errors"
	"fmt"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
)

// An install gives up the node's earlier copy of the keys, and the shard's third replica may be damaged, or hold only the
// log. So the snapshot is made durable first, and a node that crashes in the install finishes it when it starts.

// preservedFormat is the first format of the data folder that may hold such a snapshot.
const preservedFormat = 5

// preserved implements replication.DurableStaged.
type preserved struct{ *staged }

func (p preserved) Receipt() []byte { return p.receipt }
func (p preserved) Release()        { p.data.Discard() }

// preserve makes a prepared snapshot durable, unless it replaces nothing.
func (s *staged) preserve() (_ replication.Staged, err error) {
	if s.lease != nil || s.r.n.engine.Format() < preservedFormat {
		return s, nil
	}
	if s.receipt, err = s.data.Preserve(); err != nil {
		s.Discard()
		return nil, fmt.Errorf("make a snapshot durable: %w", err)
	}
	return preserved{s}, nil
}

// restage finds the snapshot that an earlier run was installing in r, if any. It comes before the engine's Sweep.
func (r *replica) restage(stored replication.Stored) {
	if stored.Receipt == nil || stored.Broken {
		return
	}
	s := &staged{r: r, receipt: stored.Receipt}
	var err error
	if s.state, err = shard.Unmarshal(stored.Installing); err == nil {
		s.data, err = r.n.engine.Restage(s.receipt)
	}
	if err != nil {
		r.n.log.Warn("the snapshot that a replica was installing is gone, so it waits for another", "shard", r.shard, "error", err)
		return
	}
	r.unfinished = s
}

// reopen starts a stored replica. If it has an unfinished install, that has ended on return.
func (r *replica) reopen() (err error) {
	var g *replication.Group
	if r.unfinished == nil {
		g, err = r.n.host.Reopen(r.shard, r.id, r)
	} else if g, err = r.n.host.Resume(r.shard, r.id, r, preserved{r.unfinished}); err == nil {
		g.Wait()
	} else if errors.Is(err, replication.ErrAbsorbed) {
		r.unfinished.Discard()
	}
	if r.unfinished = nil; err == nil {
		r.start(g)
	}
	return err
}
