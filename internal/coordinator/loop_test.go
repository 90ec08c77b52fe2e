package coordinator

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// A backup of many tables that has lost its data files makes every shard name thousands of them.
func TestMuchDamageFitsInTheLog(t *testing.T) {
	reasons := map[uint64]string{1: strings.Repeat("x", 200<<10)}
	var commands []*pb.Command
	for shard := range uint64(decide.StepShards) {
		commands = append(commands, &pb.Command{Kind: &pb.Command_Exclude{Exclude: &pb.Exclude{Shard: shard, Reasons: reasons}}})
	}
	list := entries(commands)
	for _, entry := range list {
		if size := proto.Size(&pb.Batch{Commands: entry}); size > replication.MaxCommand {
			t.Fatalf("an entry has %d bytes", size)
		}
	}
	if !slices.Equal(slices.Concat(list...), commands) {
		t.Error("the entries are not the commands in order")
	}
}
