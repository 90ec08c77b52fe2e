package replication

import (
	"sync/atomic"
	"testing"
	"time"
)

// proposeIfUnchanged writes a key on the condition that it still has the value which the replica shows now, as an owner
// would, after a pause in which anything may happen. One such write in four keeps the value, and so outdates no other.
func (c *simClients) proposeIfUnchanged(op *simOperation) {
	m, key := op.m, op.key
	from, err := m.handle.ReadPoint()
	if err != nil || !m.serves(key) {
		m.waiting[key]--
		return
	}
	seen := string(m.values.of(keyRange{key, key + 1}))
	op.conditional = true
	if seen != "\x00\x00\x00\x00" {
		if op.expected = seen; c.w.chance(0.25) {
			op.value = seen
		}
	}
	premise := &Premise{
		From:     from,
		Tests:    func(k []byte) bool { return k[0] == key },
		Survives: func(command []byte) bool { return string(command[2:]) == seen },
	}
	m.p.at(c.w.upTo(pick(c.w, time.Millisecond, defaultBeat, 10*defaultBeat)), func() {
		if op.proposal, err = m.handle.submit(append([]byte{simPut, key}, op.value...), premise); err == nil {
			c.open = append(c.open, op)
		} else {
			m.waiting[key]--
		}
	})
}

func TestConditionalWritesAreLinearizable(t *testing.T) {
	var applied, outdated atomic.Int64
	runSeeds(t, func(w *world) {
		w.clients.conditions = true
		w.play()
		outdated.Add(int64(w.clients.outdated))
		for _, op := range w.clients.history.ops {
			if op.Input.(keyAccess).conditional && !op.Input.(keyAccess).unknown {
				applied.Add(1)
			}
		}
	})
	if t.Log(applied.Load(), "conditional writes were applied, and", outdated.Load(), "outdated"); applied.Load() == 0 || outdated.Load() == 0 {
		t.Fail()
	}
}
