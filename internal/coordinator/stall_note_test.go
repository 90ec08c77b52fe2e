package coordinator

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
)

func TestACatalogThatWaitsForWitnessesAdvisesARestartBeforeARebuild(t *testing.T) {
	note := *stallNote([]raftgroup.Member{
		{Name: "c1", Live: true, Running: true, MissingWitnesses: []string{"n5", "n6"}}, {Name: "c2", Live: true, Running: true}, {Name: "c3"},
	})
	if restart := strings.Index(note, "restart the coordinators"); restart < 0 || restart > strings.Index(note, "recover") {
		t.Errorf("the note is %q", note)
	}
}

func TestACoordinatorOnARemovedDiskIsNamedBeforeThoseThatWaitForIt(t *testing.T) {
	note := *stallNote([]raftgroup.Member{
		{Name: "c1", Live: true, WaitingFor: []string{"c3"}}, {Name: "c2", Live: true, OnRemovedDisk: true}, {Name: "c3", Live: true, WaitingFor: []string{"c2"}},
	})
	if !strings.HasPrefix(note, "c2 runs on a data folder that was removed") {
		t.Errorf("the note is %q", note)
	}
}
