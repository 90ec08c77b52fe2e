package catalog

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestACheckpointKeepsTheGuardsGensInMidUpgrade(t *testing.T) {
	c, s := New(), &pb.Shard{Id: 1, Published: true, DoneGen: 7, RecoveredGen: 6}
	c.header = &pb.Header{Version: 4, Revision: 9, RecoveredGen: 6, DoneGensFrom: 3}
	c.putShard(s)
	var checkpoint bytes.Buffer
	if err := c.Capture()(&checkpoint); err != nil {
		t.Fatal(err)
	}
	read, err := Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	if !proto.Equal(read.header, c.header) || !proto.Equal(read.Shard(1), s) || read.ShardCount() != 1 {
		t.Errorf("it reads back as %v and %v", read.header, read.Shard(1))
	}
}
