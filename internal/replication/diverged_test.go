package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

func TestOnlyACommittedEntryCanBeContradicted(t *testing.T) {
	// Entries up to 10 are compacted, 11 and 12 are committed, and 13 is not.
	log := &raftLog{record: &wire.Record{BaseTerm: 3, BaseIndex: 10}, hard: hardState{commit: 12}, slots: []slot{{term: 3}, {term: 4}, {term: 4}}}
	for p, want := range map[position]bool{
		{0, 0}: false, {2, 5}: false, {3, 5}: false, {3, 10}: false, {4, 12}: false, {5, 13}: false, {5, 20}: false,
		{4, 5}: true, {4, 10}: true, {4, 11}: true, {3, 12}: true, {5, 12}: true,
	} {
		for as, m := range map[string]*raftpb.Message{
			"the previous entry": {LogTerm: &p.term, Index: &p.index},
			"an entry":           {Entries: []*raftpb.Entry{{Term: &p.term, Index: &p.index}}},
			"a snapshot":         {Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &p.term, Index: &p.index}}},
		} {
			if got := log.contradicts(m); got != want {
				t.Errorf("%+v as %s: got %v, want %v", p, as, got, want)
			}
		}
	}
}
