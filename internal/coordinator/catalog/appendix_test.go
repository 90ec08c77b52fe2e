package catalog

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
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

// readOldCheckpoint reads the records as a checkpoint of revision 9, by a release with the given cluster version.
func readOldCheckpoint(t *testing.T, version uint32, table *pb.TableRecord, shards ...*pb.Shard) *Catalog {
	records := []*pb.Record{
		{Kind: &pb.Record_Header{Header: &pb.Header{Version: version, Revision: 9}}},
		{Kind: &pb.Record_Node{Node: &pb.NodeRecord{Name: "n"}}},
		{Kind: &pb.Record_Table{Table: table}},
	}
	for _, s := range shards {
		records = append(records, &pb.Record{Kind: &pb.Record_Shard{Shard: s}})
	}
	var checkpoint bytes.Buffer
	for _, record := range append(records, &pb.Record{Kind: &pb.Record_End{End: true}}) {
		if _, err := protodelim.MarshalTo(&checkpoint, record); err != nil {
			t.Fatal(err)
		}
	}
	c, err := Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// presumedGen returns the recovered_gen of a shard at gen 8, whose founders have been edited, in a checkpoint of the fourth release.
func presumedGen(t *testing.T, edit func(i int, r *pb.Replica)) uint64 {
	s := &pb.Shard{Id: 1, Gen: 8, Published: true}
	for i := range Copies {
		s.Replicas = append(s.Replicas, &pb.Replica{Id: uint64(i + 1), Node: "n", Incarnation: 1})
		edit(i, s.Replicas[i])
	}
	return readOldCheckpoint(t, 4, &pb.TableRecord{Id: 1}, s).Shard(1).RecoveredGen
}

func TestAShardThatTheFourthReleaseMayHaveRecoveredCountsAsRecovered(t *testing.T) {
	for joiners, want := range []uint64{0, 0, 8, 8} {
		if got := presumedGen(t, func(i int, r *pb.Replica) { r.Joiner = i < joiners }); got != want {
			t.Errorf("with %d joiners, it was recovered at gen %d", joiners, got)
		}
	}
	if presumedGen(t, func(_ int, r *pb.Replica) { r.Incarnation = 0 }) != 8 {
		t.Error("a split hides a recovery")
	}
}

// The left shard of a merge keeps its founders, whatever became of the right one.
func TestAnyCheckpointOfAnEarlierReleaseMayHideARecovery(t *testing.T) {
	for _, version := range []uint32{0, 4} {
		if c := readOldCheckpoint(t, version, &pb.TableRecord{Id: 1}); c.RecoveredGen() != 9 || c.DoneGensFrom() != 9 {
			t.Errorf("at version %d, the last recovery is at gen %d, and records are complete from %d", version, c.RecoveredGen(), c.DoneGensFrom())
		}
	}
}

func TestAShardThatHasDoneItsPartOfAnOldRenameIsGuarded(t *testing.T) {
	shards := []*pb.Shard{
		{Gen: 5, Settled: true},
		{Gen: 8}, // it has begun to move since
		{Gen: 5, Fences: []*pb.Fence{{Table: 1, Version: 1}}},
		{Gen: 8, Survivor: &pb.Survivor{}},
	}
	for i, s := range shards {
		s.Id, s.Start, s.End, s.Published = uint64(i+1), keys.Encode(1, []byte{byte(i)}), keys.Encode(1, []byte{byte(i + 1)}), true
	}
	c := readOldCheckpoint(t, 4, &pb.TableRecord{Id: 1, State: pb.TableRecord_RENAMING, Version: 1, Fences: 1}, shards...)
	for i, want := range []uint64{5, 5, 0, 0} {
		if s := c.Shard(uint64(i + 1)); s.DoneGen != want {
			t.Errorf("want the done_gen %d in %v", want, s)
		}
	}
}
