package raftgroup

import (
	"errors"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A checkpoint is otherwise read only at the next start, which may be everyone's after a power cut.
const (
	scrubLeastRest = time.Minute
	// scrubRate is the bytes of State a second that the checks read, on average.
	scrubRate = 1e6
)

// scrubForever checks the checkpoint file from time to time.
func (q *Quorum) scrubForever() {
	for rest := scrubLeastRest; parallel.Sleep(q.ctx, rest); {
		if r := q.replica.Load(); r != nil {
			r.machine.scrub()
			rest = max(scrubLeastRest, time.Duration(r.machine.saved.Load().GetSize()/scrubRate)*time.Second)
		}
	}
}

// scrub reads the checkpoint file and, if it is damaged or unreadable, writes a new one from the State in memory.
func (m *machine) scrub() {
	saved := m.saved.Load()
	if saved == nil {
		return
	}
	if _, err := m.store.checkFile(saved.File); errors.Is(err, engine.ErrDamaged) || errors.Is(err, engine.ErrUnreadable) {
		m.applying.Lock()
		defer m.applying.Unlock()
		if m.ctx.Err() == nil && !m.writing.Load() && m.saved.Load() == saved {
			m.log.Error("the catalog's checkpoint is damaged, so a new one is written", "error", err)
			m.startCheckpoint(max(m.applied.Load(), saved.Index))
		}
	}
}
