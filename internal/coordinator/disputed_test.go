package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestALeaderDeniesNoTableWhileItsPredecessorsRecordOfStrangersStands(t *testing.T) {
	l := newTestLeader(t)
	expect := func(strangers string, want api.Reason) {
		t.Helper()
		l.apply(&pb.Command{Kind: &pb.Command_NoteStrangers{NoteStrangers: strangers}})
		if _, err := l.locate(&api.LocateRequest{Table: "missing"}); api.ReasonOf(err) != want {
			t.Errorf("with the strangers %q, a look-up gave %v", strangers, err)
		}
	}
	expect("node-9", api.Reason_REASON_UNAVAILABLE)
	expect("", api.Reason_REASON_NO_SUCH_TABLE)
}
