package upload

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAPieceThatIsWrittenInPartsHasEveryPairOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	const tables, pairs, perGroup, fileSize = 3, 3000, 50, 256 << 10
	ctx := t.Context()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	e, err := engine.Open(engine.Config{FS: vfs.NewMem(), Dir: "/node", Log: slog.New(slog.DiscardHandler)})
	check(err)
	defer e.Close()
	span := keys.TablesSpan(1, tables)
	lease, err := e.Claim(span)
	check(err)
	piece := &pb.Piece{Start: span.Start, End: span.End, Bytes: 6 * leastPartBytes}
	want, noise, value := make([]backup.Totals, tables), rand.NewChaCha8([32]byte{}), make([]byte, 800)
	for table := range uint64(tables) {
		piece.Tables = append(piece.Tables, &pb.PieceTable{Id: 1 + table})
		for i := range pairs {
			key := fmt.Appendf(nil, "{{%04d}}%04d", i/perGroup, i)
			_, _ = noise.Read(value) // never fails
			check(lease.Put(keys.Encode(1+table, key), value))
			want[table].AddPair(key, value)
		}
	}
	check(e.SyncData())
	check(e.Compact(ctx))
	view, err := lease.View()
	check(err)
	defer view.Close()
	if few, many := partsOf(ctx, view, piece, fileSize, 1), partsOf(ctx, view, piece, fileSize, 64); len(few) != partsPerCore || len(many) != 6 {
		t.Errorf("one core gets %d parts, and many get %d", len(few), len(many))
	}

	store, err := objstore.Open(ctx, t.TempDir(), objstore.Options{})
	check(err)
	defer store.Close()
	for _, point := range []bool{false, true} {
		maker := &fileMaker{
			order: &pb.CopyOrder{Id: fmt.Sprint("point-", point), FileSize: fileSize, Point: point}, store: objstore.Retrying(store), window: newWindow(fileSize, 0),
			pace: func(context.Context, int) error { return nil }, read: func() {},
		}
		copied, err := maker.writeFiles(ctx, view, piece, nil)
		check(err)
		for i, table := range copied {
			var got backup.Totals
			var last []byte
			for _, message := range table.Files {
				f := repository.Entry(message)
				if bytes.Compare(last, f.FirstKey) >= 0 || keys.Together(f.FirstKey, last) {
					t.Errorf("on %d cores, a file begins with %s after %s", limits.Cores(), f.FirstKey, last)
				}
				check(backup.DataReader{Source: maker.store}.ReadFile(ctx, f, got.AddPair))
				last = f.LastKey
			}
			if got != want[i] || table.Totals.String() != pb.TotalsOf(got).String() {
				t.Errorf("table %d has %v and is said to have %v, not %v", table.Id, got, table.Totals, want[i])
			}
		}
		if len(copied) != tables {
			t.Errorf("%d tables were copied", len(copied))
		}
	}
}
