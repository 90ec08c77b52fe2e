package catalog

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestOnlyReplacedAndDeletedShardsCountAsRewritten(t *testing.T) {
	c := New()
	empty := c.Size()
	c.putShard(&pb.Shard{Id: 7, Start: []byte("a")})
	one := c.Size() - empty
	if got := c.Rewritten(); got != 0 || one == 0 {
		t.Fatalf("a new shard of %d bytes rewrote %d", one, got)
	}
	c.putShard(&pb.Shard{Id: 7, Start: []byte("a"), Published: true})
	c.deleteShard(7)
	if got := c.Rewritten(); got != 2*one {
		t.Fatalf("replacing and deleting a shard of %d bytes rewrote %d", one, got)
	}
}
