package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// leapSize is more revisions and ids than a lost catalog can have used beyond its survivor's.
const leapSize = 1 << 36

// Rebuilt reports whether the catalog was ever rebuilt from one survivor.
func (c *Catalog) Rebuilt() bool { return c.header.Leap > 0 }

// LastRebuild identifies the rebuild that the catalog last leapt for.
func (c *Catalog) LastRebuild() uint64 { return c.header.LastRebuild }

// leap follows a rebuild from one survivor, which may lack changes that nodes
// have acted on. It moves past every id and revision that those could have
// used, and has each Raft group come back into line with its record.
func (c *Catalog) leap(rebuild uint64) {
	h := c.header
	if rebuild == h.LastRebuild {
		return
	}
	h.LastRebuild = rebuild
	for _, counter := range []*uint64{&h.Leap, &h.Revision, &h.LastTable, &h.LastShard, &h.LastReplica} {
		*counter += leapSize
	}
	h.CreateEnd = 0
	for _, s := range slices.Collect(c.ShardsFrom(nil)) {
		if s.State == pb.Shard_SEALED && !s.Reshaping() {
			s = proto.CloneOf(s)
			c.order(s)
			c.putShard(s)
		}
	}
}
