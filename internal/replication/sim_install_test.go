package replication

import "slices"

// This file has simulated machines keep their snapshots through a crash, as nodes do, and demands that this saves the copy.

// A simPreserved is a DurableStaged. Its receipt holds its values and a number of its own, and is void once the data store has it as a key.
type simPreserved struct {
	*simStaged
	receipt []byte
}

func (s simPreserved) Receipt() []byte { return s.receipt }
func (s simPreserved) Release()        { s.m.p.data.write(false, simWrite{string(s.receipt), []byte{}}) }
func (s simPreserved) Discard()        { s.Release() }

func (m *simMachine) preserves() bool { return m.p.w.shape.preserves && !m.checkpoints() }

func (s *simStaged) preserve() Staged {
	if !s.m.preserves() {
		return s
	}
	return simPreserved{s, bigEndian.AppendUint64(slices.Clone(s.values[:]), uint64(s.m.p.w.counts.events))}
}

// resume reports whether a stored replica had an install that it could go on with.
func (p *simProcess) resume(m *simMachine, stored Stored) bool {
	if stored.Receipt == nil || stored.Broken || p.data.values[string(stored.Receipt)] != nil {
		return false
	}
	p.w.counts.resumed++
	g, err := p.host.Resume(m.group, m.replica, m.machine(), simPreserved{&simStaged{m, stored.Installing, simValues(stored.Receipt)}, stored.Receipt})
	must(err)
	p.adopt(m, g)
	p.crashInInstall, p.crashInResume = p.crashInResume, false
	g.Wait()
	return true
}

// checkCopyKept fails the seed if a replica runs on empty after an install that its disk did not fail.
func (m *simMachine) checkCopyKept() {
	if r, w := m.handle.replica, m.p.w; m.preserves() && r.active() && r.log.record.Installing != nil && !w.failedInstalls[m.name] {
		w.failf("replica %v on %s has lost its copy to a crash in an install", m.name, m.p.name)
	}
}
