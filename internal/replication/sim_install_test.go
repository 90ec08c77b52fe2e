package replication

import (
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// This file has simulated machines keep their snapshots through a crash or a failure, as nodes do, and demands that this saves the copy.

// A simPreserved is a DurableStaged. Its receipt holds its values and a number of its own, and is void once the data store has it as a key.
type simPreserved struct {
	*simStaged
	receipt []byte
}

func (s simPreserved) Receipt() []byte                          { return s.receipt }
func (s simPreserved) Discard()                                 { s.m.p.data.write(false, simWrite{string(s.receipt), []byte{}}) }
func (simPreserved) Keep(*pebble.Batch, iter.Seq[[]byte]) error { return nil }
func (simPreserved) Finish(*pebble.Batch) error                 { return nil }

func (m *simMachine) preserves() bool { return m.p.w.shape.preserves && !m.checkpoints() }

func (s *simStaged) preserve() Staged {
	if !s.m.preserves() {
		return s
	}
	return simPreserved{s, bigEndian.AppendUint64(slices.Clone(s.values[:]), uint64(s.m.p.w.counts.events))}
}

// resume has an empty replica try its unfinished install again, if it has one. It fails the seed if that is gone.
func (p *simProcess) resume(m *simMachine) {
	r := m.handle.replica
	record := r.log.record
	if !m.preserves() || !r.active() || r.staging != nil || record.Installing == nil {
		return
	}
	if record.Receipt == nil || p.data.values[string(record.Receipt)] != nil {
		p.w.failf("replica %v on %s has lost its copy in an install", m.name, p.name)
		return
	}
	p.w.counts.resumed++
	if p.crashInResume {
		p.crashInInstall, p.crashInResume = true, false
	}
	err := m.handle.Resume(simPreserved{&simStaged{m, record.Installing, simValues(record.Receipt)}, record.Receipt})
	if err == nil && r.log.empty() {
		p.w.failf("replica %v on %s is empty after its install", m.name, p.name)
	}
}
