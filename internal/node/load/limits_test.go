package load

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestFilesWithLongKeysAreRewritten(t *testing.T) {
	for _, c := range []struct {
		key, file int
		rewrites  bool
	}{{64 << 10, 66 << 10, true}, {4 << 10, 1 << 20, true}, {100, 20 << 10, false}, {4 << 10, 32 << 20, false}} {
		key := bytes.Repeat([]byte("k"), c.key)
		file := &pb.File{Size: int64(c.file), Sha256: make([]byte, 32), FirstKey: key, LastKey: key}
		var shard content
		must(t, shard.add(&pb.ManifestPart{Tables: []*pb.TableFiles{{Id: 1, Files: []*pb.File{file, file, file}}}}))
		if got := (order{}).rewrites(&shard); got != c.rewrites {
			t.Errorf("files of %d bytes with keys of %d: rewritten is %v", c.file, c.key, got)
		}
	}
}

func TestStoreConnectionsKeepToTheirShareOfDescriptors(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 4, 10, 1)
	n := w.node(1)
	n.locked(func() { n.maxConnections = 2 })
	w.setFault(func(context.Context, string, int, []byte) (io.Reader, error) {
		n.locked(func() {
			if open := len(n.requests); open > 2 {
				t.Errorf("%d requests are in flight", open)
			}
		})
		return nil, nil
	})
	n.load(s)
	n.seal(s)
}
