package replication

import (
	"testing"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

func TestAWitnessIsListedOnlyOnARecentAnswer(t *testing.T) {
	s := &stamps{host: new(Host), listed: map[string]listedRun{}, contacts: map[string]*contact{}}
	s.proven.Store(true)
	s.host.beats.Store(overdueBeats)
	// The calls to a and b hang, so they still count as answering.
	for name, answeredAt := range map[string]int64{"a": 0, "b": 0, "c": overdueBeats, "d": overdueBeats, "e": overdueBeats} {
		s.witnesses = append(s.witnesses, &wire.Witness{Name: name})
		s.contacts[name] = &contact{name: name, answering: true, answeredAt: answeredAt, reply: &wire.NoteReply{Run: 1, Sure: true}}
	}
	s.reviewListLocked()
	s.contacts["c"].answering = false
	s.reviewListLocked()
	if s.isSureLocked(s.contacts["a"]) || s.isSureLocked(s.contacts["b"]) {
		t.Errorf("silent witnesses are listed: %v", s.listed)
	}
}
