package node_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Shards 1 and 2 hold a group of tables, and only the first hears that it is published.
func TestACopySaysWhatItsGroupWasPublishedWithAfterAPowerCut(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	for id := uint64(1); id <= 2; id++ {
		c.load(id, keys.TableSpan(id))
		c.change(func() { c.shards[id].Job, c.shards[id].Content.Group = 1, &pb.GroupSpan{FirstTable: 1, Tables: 2} })
		c.seal(id)
		c.settle(id)
		c.awaitState(id, pb.ReplicaReport_RUNNING, "a", "b", "c")
	}
	group := pb.ShardSetOf(1, 2)
	c.change(func() { c.shards[1].Published, c.shards[1].Content = true, &pb.Content{PublishedWith: group} })
	c.await("a has stored the publishing", func() bool { return !c.reports["a"][1].Unpublished })
	c.cut("a", "b", "c")
	c.change(func() {
		c.revision += 1000
		c.leap, c.shards, c.copies = c.revision, map[uint64]*pb.Shard{}, map[string][]*pb.Copy{}
	})
	c.start("a")
	var copies []*pb.Copy
	c.await("a lists its copies", func() bool {
		copies = c.copies["a"]
		return len(copies) == 2
	})
	if heard := copies[0]; !heard.Published || heard.AwaitsGroup || !proto.Equal(heard.PublishedWith, group) {
		t.Errorf("the shard that has heard is %v", heard)
	}
	if unaware := copies[1]; unaware.Published || !unaware.AwaitsGroup || unaware.PublishedWith != nil {
		t.Errorf("the other shard is %v", unaware)
	}
}
