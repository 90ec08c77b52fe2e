package replication

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// ReadVoters visits the replicas in a stopped host's database that are neither empty nor broken, and changes nothing. Each
// comes with the sets of voters that its group may have used: the stored one, and those of any later entries in its log.
func ReadVoters(db *pebble.DB, visit func(group, replica uint64, voters [][]uint64)) error {
	logs, err := readLogs(pebbleDisk{db: db}, new(budget))
	if err != nil {
		return err
	}
	return catch(func() {
		for _, l := range logs {
			if !l.empty() && l.record.Broken == "" {
				visit(l.group, l.replica, l.voterSets())
			}
		}
	})
}

func (l *raftLog) voterSets() (sets [][]uint64) {
	add := func(state *raftpb.ConfState) { sets = append(sets, state.Voters, state.VotersOutgoing) }
	add(confState(l.record.Roster))
	for i := max(l.record.RosterIndex, l.record.BaseIndex) + 1; i <= l.last().index; i++ {
		if entry := l.readEntry(i); isConfig(entry) {
			_, roster := decodeMove(entry)
			add(confState(roster))
		}
	}
	return slices.DeleteFunc(sets, func(set []uint64) bool { return len(set) == 0 })
}
