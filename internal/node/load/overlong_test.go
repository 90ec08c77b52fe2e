package load

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func TestAFileThatIsFarTooLongIsNotReadToItsEnd(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const stored = 256 << 20
	var read atomic.Int64
	zeros := readerFunc(func(p []byte) (int, error) {
		clear(p)
		read.Add(int64(len(p)))
		return len(p), nil
	})
	w := newWorld(t)
	s := w.shard(1, 2, 2, 1)
	n, peer := w.node(1), w.node(2)
	for _, each := range []*node{n, peer} {
		each.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
			if name == fileName(100, 1) {
				return objstore.Object{ReadCloser: io.NopCloser(io.LimitReader(zeros, stored)), Size: stored}, nil
			}
			return w.Read(ctx, name, offset, length)
		})
	}
	peer.load(s)
	n.load(s)
	if got := n.outcome(s).Damage; len(got) != 1 || got[0].Table != 100 {
		t.Errorf("got %v, want table 100 to be damaged", got)
	}
	if read.Load() >= stored {
		t.Errorf("%d bytes were read of an object that has %d", read.Load(), stored)
	}
}
