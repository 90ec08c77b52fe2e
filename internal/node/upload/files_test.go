package upload

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// Any other code would make the coordinator try again for ever.
func TestAPairBeyondTheLimitsFailsACopyForGood(t *testing.T) {
	e, err := engine.Open(engine.Config{FS: vfs.NewMem(), Dir: "/node", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	lease, _ := e.Claim(keys.TableSpan(1))
	if err := lease.Put(keys.Encode(1, append([]byte("secret"), make([]byte, backup.MaxKey)...)), nil); err != nil {
		t.Fatal(err)
	}
	view, _ := lease.View()
	defer view.Close()
	maker := &fileMaker{order: &pb.CopyOrder{}, read: func() {}}
	piece := &pb.Piece{Start: view.Span().Start, End: view.Span().End, Tables: []*pb.PieceTable{{Id: 1}}}
	if _, err := maker.writeFiles(t.Context(), view, piece, nil); status.Code(err) != codes.OutOfRange || strings.Contains(err.Error(), "secret") {
		t.Errorf("the copy ended with %v", err)
	}
}
