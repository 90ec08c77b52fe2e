package catalog

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/knownbug"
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

// presumedGen returns the recovered_gen of a shard at gen 8, whose founders have been edited, in a checkpoint of the fourth release.
func presumedGen(t *testing.T, edit func(i int, r *pb.Replica)) uint64 {
	s := &pb.Shard{Id: 1, Gen: 8, Published: true}
	for i := range Copies {
		s.Replicas = append(s.Replicas, &pb.Replica{Id: uint64(i + 1), Node: "n", Incarnation: 1})
		edit(i, s.Replicas[i])
	}
	var checkpoint bytes.Buffer
	for _, record := range []*pb.Record{
		{Kind: &pb.Record_Header{Header: &pb.Header{Version: 4, Revision: 9}}},
		{Kind: &pb.Record_Node{Node: &pb.NodeRecord{Name: "n"}}},
		{Kind: &pb.Record_Shard{Shard: s}},
		{Kind: &pb.Record_End{End: true}},
	} {
		if _, err := protodelim.MarshalTo(&checkpoint, record); err != nil {
			t.Fatal(err)
		}
	}
	c, err := Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	return c.Shard(1).RecoveredGen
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
func TestAMergeInTheFourthReleaseHidesNoRecovery(t *testing.T) {
	var err error
	if presumedGen(t, func(int, *pb.Replica) {}) == 0 {
		err = errors.New("its keys count as never recovered")
	}
	knownbug.Expect(t, "A merge under the fourth release can hide a `recover --shard` from before it", "never recovered", err)
}
