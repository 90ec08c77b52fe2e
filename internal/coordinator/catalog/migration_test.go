package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

func headerRecord(h *pb.Header) *pb.Record { return &pb.Record{Kind: &pb.Record_Header{Header: h}} }
func shardRecord(s *pb.Shard) *pb.Record   { return &pb.Record{Kind: &pb.Record_Shard{Shard: s}} }

func readRecords(t *testing.T, records ...*pb.Record) *Catalog {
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

func restart(t *testing.T, c *Catalog) *Catalog {
	var checkpoint bytes.Buffer
	if err := c.Capture()(&checkpoint); err != nil {
		t.Fatal(err)
	}
	read, err := Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func migrateOnce(c *Catalog) {
	c.Apply(c.Revision()+1, &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Migrate{Migrate: true}}}})
}

func TestACheckpointOfTheFifthReleaseFromMidUpgradeReadsWhole(t *testing.T) {
	header := &pb.Header{Version: 4, Revision: 9, RecoveredGen: 6, DoneGensFrom: 3, ReplacementMarks: []uint64{77}}
	s := &pb.Shard{Id: 1, Published: true, DoneGen: 7, RecoveredGen: 6}
	c := readRecords(t, headerRecord(&pb.Header{Version: 4, Revision: 9}), &pb.Record{Kind: &pb.Record_AbandonedTable{AbandonedTable: &pb.TableRecord{Id: 77}}},
		shardRecord(&pb.Shard{Id: 1, Published: true}), &pb.Record{Kind: &pb.Record_End{}}, headerRecord(header), shardRecord(s))
	if !proto.Equal(c.header, header) || !proto.Equal(c.Shard(1), s) || c.ShardCount() != 1 {
		t.Errorf("it reads as %v and %v", c.header, c.Shard(1))
	}
}

func TestOnlyACatalogWithAnOlderCheckpointIsMigratedInService(t *testing.T) {
	for written, due := range map[uint32]bool{0: true, 4: true, 5: false} {
		c := readRecords(t, headerRecord(&pb.Header{Cluster: 1, Version: written, Revision: 9}))
		if c.useVersion(5); c.AwaitsMigration() || c.MigratesInService() || (c.DoneGensFrom() == 9) != due {
			t.Errorf("from version %d, before the upgrade is finished: %v", written, c.header)
		}
		if c.useVersion(version.Migrating); c.MigratesInService() != due {
			t.Errorf("from version %d, once it is: %v", written, c.header)
		}
		if migrateOnce(c); restart(t, c).MigratesInService() {
			t.Errorf("from version %d, the migration never ends", written)
		}
	}
}

func TestTheMigrationFencesEveryPublishedShardAndDropsNothing(t *testing.T) {
	const count, unpublished, splitting = 2*migrationShards + 1, 7, 8
	records := []*pb.Record{headerRecord(&pb.Header{Cluster: 1, Version: 4, Revision: 9})}
	for id := uint64(1); id <= count; id++ {
		span := keys.TablesSpan(2*id, 2) // the second id has no table
		s := &pb.Shard{Id: id, Start: span.Start, End: span.End, Gen: 5, DoneGen: 4, Published: id != unpublished, Settled: id != splitting}
		if id == splitting {
			s.Split = &pb.Split{Key: keys.Encode(2*id, []byte("m"))}
		}
		table := &pb.TableRecord{Id: 2 * id, Name: fmt.Sprint(id), State: pb.TableRecord_READY, Version: id}
		records = append(records, shardRecord(s), &pb.Record{Kind: &pb.Record_Table{Table: table}})
	}
	c, steps := readRecords(t, records...), 0
	for ; c.AwaitsMigration(); steps++ {
		migrateOnce(c)
		c = restart(t, c)
	}
	if steps != 3 || c.Version() != version.Migrating || c.DoneGensFrom() != 10 || c.RecoveredGen() != 10 {
		t.Errorf("after %d steps, the header is %v", steps, c.header)
	}
	for s := range c.ShardsFrom(nil) {
		want := []*pb.Fence{{Table: 2 * s.Id, Version: s.Id, Waived: true}}
		if s.Id == unpublished {
			want = nil
		}
		ordered := s.Gen >= c.DoneGensFrom() && !s.Settled // a split keeps its gen, and its halves get the order
		if !slices.EqualFunc(s.Fences, want, func(a, b *pb.Fence) bool { return proto.Equal(a, b) }) || s.DoneGen != 4 || ordered != (s.Id != unpublished && s.Id != splitting) {
			t.Fatalf("a shard is %v", s)
		}
	}
}

func TestOnlyJobsThatWereForgottenBeforeTheMigrationMayLackMarks(t *testing.T) {
	listed := &pb.Record{Kind: &pb.Record_Job{Job: &pb.JobRecord{Id: "listed", Number: 1, State: pb.JobRecord_SUCCEEDED, Request: &api.RestoreRequest{}}}}
	for lastJob, lacks := range map[uint64]bool{1: false, 2: true} {
		c := readRecords(t, headerRecord(&pb.Header{Cluster: 1, Version: 4, Revision: 9, LastJob: lastJob}), listed)
		before := c.NewIDSuffix()
		migrateOnce(c)
		c.forget(c.Job(1))
		if after := restart(t, c).NewIDSuffix(); after != before || (after != "") != lacks {
			t.Errorf("with one of %d jobs listed, the suffix is %q, and then %q", lastJob, before, after)
		}
	}
	if readRecords(t, headerRecord(&pb.Header{Cluster: 1, Version: 5, Revision: 9, LastJob: 2})).NewIDSuffix() != "" {
		t.Error("a cluster that has always kept marks lacks some")
	}
}
