package backups

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestABackupWhoseUploadsHangStaysPausedWhenItsPieceMoves(t *testing.T) {
	held, now := []*backupjob.Held{{Piece: &pb.Piece{Bytes: 1 << 20}, Nodes: []string{"a", "b"}}}, time.Now()
	w := &copying{held: held, board: backupjob.NewBoard(held), tally: backupjob.NewTally(held), troubles: map[string]string{}}
	hear := func(c *backupjob.Copy, report *pb.CopyResponse) (paused bool) {
		n := copyNews{call: &copyCall{Copy: c}, CopyResponse: report}
		w.suspectsStorePath(n)
		w.take(n, now)
		_, paused = w.trouble(now)
		return paused
	}
	if !hear(w.board.Start(now, 0)[0], &pb.CopyResponse{Trouble: "the store does not answer", StoreSilentMs: 60_000}) {
		t.Fatal("the job is not paused")
	}
	moved := w.board.Start(now.Add(time.Minute), 0)[0]
	if !hear(moved, &pb.CopyResponse{Active: true}) {
		t.Error("the job goes on though nothing has been stored")
	}
	if hear(moved, &pb.CopyResponse{Traffic: &api.Traffic{StoreBytes: 1}}) {
		t.Error("the job stays paused though a file has been stored")
	}
}
