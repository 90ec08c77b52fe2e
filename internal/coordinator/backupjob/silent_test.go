package backupjob

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// The other node has stored nothing lately, so no estimate says that it would finish sooner.
func TestADeadNodesPieceGoesToAnIdleNodeWhateverItsSpeed(t *testing.T) {
	board, now := NewBoard([]*Held{
		{Piece: &pb.Piece{Number: 0, Bytes: 1 << 20}, Nodes: []string{"dead", "idle"}},
		{Piece: &pb.Piece{Number: 1, Bytes: 1 << 20}, Nodes: []string{"idle"}},
	}), time.Now()
	first := board.Start(now, 1000)
	for range 300 {
		now = now.Add(200 * time.Millisecond)
		board.Start(now, 1000)
	}
	board.Finish(first[1])
	board.Fail(first[0], Silent, now)
	for end := now.Add(2 * pieceTimeout); now.Before(end); now = now.Add(200 * time.Millisecond) {
		for _, c := range board.Start(now, 1000) {
			if c.Node == "idle" {
				return
			}
			board.Fail(c, Silent, now)
		}
	}
	t.Errorf("the piece stays with the dead node, and its cut is given up: %t", board.Orphan(now) != nil)
}

// The other node has finished nothing either, since its only copy has failed too.
func TestAFailingNodesPieceGoesToANodeThatHasStoredNothing(t *testing.T) {
	board, now := NewBoard([]*Held{
		{Piece: &pb.Piece{Number: 0, Bytes: 1 << 20}, Nodes: []string{"failing", "idle"}},
		{Piece: &pb.Piece{Number: 1, Bytes: 1 << 20}, Nodes: []string{"idle", "other"}},
	}), time.Now()
	first := board.Start(now, 0)
	for range 300 {
		now = now.Add(200 * time.Millisecond)
		board.Start(now, 0)
	}
	board.Fail(first[1], Lost, now)
	board.Fail(first[0], Troubled, now)
	for end := now.Add(pieceTimeout); now.Before(end); now = now.Add(200 * time.Millisecond) {
		for _, c := range board.Start(now, 0) {
			switch c.Node {
			case "idle":
				return
			case "failing":
				board.Fail(c, Troubled, now)
			}
		}
	}
	t.Error("the piece stays with the failing node")
}
