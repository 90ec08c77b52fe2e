package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// contradicts reports whether a leader's message shows that its log lacks an entry which is committed here.
// Raft rules that out unless a majority has forgotten the entry, and never replaces one, so the replica cannot follow that leader.
func (l *raftLog) contradicts(m *raftpb.Message) bool {
	committed := min(l.hard.commit, l.last().index)
	differs := func(term, index uint64) bool {
		switch base := l.record.BaseIndex; {
		case index == 0 || index > committed:
			return false
		case index < base:
			return term > l.at(base).term // terms never fall along a log
		default:
			return term != l.at(index).term
		}
	}
	snapshot := m.GetSnapshot().GetMetadata()
	return differs(m.GetLogTerm(), m.GetIndex()) || differs(snapshot.GetTerm(), snapshot.GetIndex()) ||
		slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return differs(e.GetTerm(), e.GetIndex()) })
}
