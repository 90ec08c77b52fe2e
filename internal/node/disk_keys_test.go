package node

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestOnlyTheOrderOfAMoveLeavesEveryKeyAlone(t *testing.T) {
	for name, order := range map[string]*pb.ShardOrder{
		"move":   {Gen: 7},
		"fence":  {Gen: 7, Fences: []*pb.Fence{{}}},
		"split":  {Gen: 7, Split: &pb.Split{}},
		"freeze": {Gen: 7, Freeze: &pb.Freeze{}},
		"absorb": {Gen: 7, Absorb: &pb.Absorb{}},
	} {
		command, err := proto.Marshal(&pb.ShardCommand{Command: &pb.ShardCommand_Order{Order: order}})
		if err != nil {
			t.Fatal(err)
		}
		if key, single := new(replica).KeysOf(command); key != nil || single != (name == "move") {
			t.Errorf("the order of a %s: got %q, %v", name, key, single)
		}
	}
}
