package formats

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// Most records of cluster version 7 come only from faults, so this set is made up: a checkpoint and a log entry that have each of them.
func TestTheSavedRecordsOfVersion7KeepTheirMeaning(t *testing.T) {
	const standing, standby, restore, rollback, token = 1, 2, 3, 4, 9
	node := &pb.NodeRecord{Name: "node-1", Disk: 1, MountPoint: "/data"}
	refusals := []*pb.Refusal{{Reason: api.Reason_REASON_REFUSED, NameTaken: true}, {Reason: api.Reason_REASON_GAVE_UP}}
	newest := &pb.AddedPoint{Id: "b", Origin: "a", Lacks: &api.MissingTables{Count: 1, Names: []string{"late"}}}
	compared := &pb.Progress_Range{Start: []byte("a"), End: []byte("b"), Node: "node-1", Held: 3, Result: &pb.Compared{}, Read: true}
	progress := &pb.Progress{
		Tables: []*pb.Progress_Table{{Id: 1, Ranges: []*pb.Progress_Range{compared}, Files: []uint32{0}}},
		Files:  []*pb.PatchFile{{Nodes: []string{"node-1"}}}, Withdrawn: []uint64{2},
	}
	encoded := value(proto.Marshal(progress))
	jobs := []*pb.JobRecord{
		{Number: standing, Id: "standing", Backup: &pb.BackupRecord{
			Request: &api.BackupRequest{Url: urlOf("main")}, Damage: "an object is missing", Origin: "a", Standing: &pb.Standing{Newest: newest},
		}},
		{Number: standby, Id: "standby", Request: &api.RestoreRequest{Url: urlOf("main")}, Following: &pb.Following{
			NodesBehind: []string{"node-1"}, FromCopy: true, AwaitsFreeze: true, ReadBack: &pb.ReadBack{BeganMs: 2, LastBeganMs: 1},
		}},
		{
			Number: restore, Id: "restore", State: pb.JobRecord_CANCELLED, Request: &api.RestoreRequest{Url: urlOf("main")},
			Rot: &pb.Rot{Urls: []string{urlOf("main")}, Point: "a", Revision: 5},
		},
		{Number: rollback, Id: "rollback", Request: &api.RestoreRequest{Url: urlOf("main")}, Rewind: &pb.Rewind{Progress: [][]byte{encoded}}},
	}
	entry := &pb.Batch{Commands: []*pb.Command{
		{Kind: &pb.Command_NoteMountPoint{NoteMountPoint: &pb.NodeRecord{Name: "node-1", Disk: 1, MountPoint: "/volume"}}},
		{Kind: &pb.Command_NoteDamage{NoteDamage: &pb.NoteDamage{Jobs: []uint64{standing}, Damage: "another is missing"}}},
		{Kind: &pb.Command_NotePrune{NotePrune: &pb.NotePrune{Job: standing, Prune: &api.Prune{}, Damaged: "b"}}},
		// The commands from here on are only read.
		{Kind: &pb.Command_StepBackup{StepBackup: &pb.StepBackup{Mended: true, Step: &pb.StepBackup_Commit_{Commit: &pb.StepBackup_Commit{Origin: "a"}}}}},
		{Kind: &pb.Command_StepStandby{StepStandby: &pb.StepStandby{NodesBehind: []string{"node-1"}}}},
		{Kind: &pb.Command_NoteRot{NoteRot: &pb.NoteRot{Job: restore, Urls: []string{urlOf("main")}, Point: "a"}}},
		{Kind: &pb.Command_StepStandby{StepStandby: &pb.StepStandby{Step: &pb.StepStandby_Control{
			Control: &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_PROMOTE, FromCopy: true, Frozen: true},
		}}}},
		{Kind: &pb.Command_ExchangeLate{ExchangeLate: &pb.ExchangeLate{Postponed: 1, Advanced: 2, Absent: true}}},
		{Kind: &pb.Command_StepRewind{StepRewind: &pb.StepRewind{Job: rollback, Step: &pb.StepRewind_NoteProgress{NoteProgress: encoded}}}},
		{Kind: &pb.Command_StepRewind{StepRewind: &pb.StepRewind{Job: rollback, Step: &pb.StepRewind_OpenGroups{
			OpenGroups: &pb.StepRewind_Groups{Tables: []uint64{1}, Groups: 1, Writes: 2, WriteBytes: 3},
		}}}},
	}}
	checkNewAndSaved(t, "catalog-records", func(dir string) {
		header := &pb.Header{Cluster: 1, Lineage: 1, Revision: 10, Version: 7, LastJob: rollback, LastTable: 2}
		for i, refusal := range refusals {
			header.Answers = append(header.Answers, &pb.Answer{Token: token + uint64(i), Refusal: refusal})
		}
		records := []*pb.Record{{Kind: &pb.Record_Header{Header: header}}, {Kind: &pb.Record_Node{Node: node}}}
		for _, job := range jobs {
			records = append(records, &pb.Record{Kind: &pb.Record_Job{Job: job}})
		}
		var checkpoint bytes.Buffer
		for _, record := range append(records,
			&pb.Record{Kind: &pb.Record_UnopenedName{UnopenedName: &pb.UnopenedName{Name: "left-out", Job: restore, FirstTable: 1}}},
			&pb.Record{Kind: &pb.Record_Table{Table: &pb.TableRecord{Id: 1, Name: "opened", Job: restore, State: pb.TableRecord_READY}}},
			&pb.Record{Kind: &pb.Record_End{End: true}},
		) {
			value(protodelim.MarshalTo(&checkpoint, record))
		}
		value(0, os.WriteFile(filepath.Join(dir, "checkpoint"), checkpoint.Bytes(), 0o600))
		value(0, os.WriteFile(filepath.Join(dir, "entry"), value(proto.Marshal(entry)), 0o600))
	}, func(dir string) {
		c, saved := value(catalog.Read(bytes.NewReader(value(os.ReadFile(filepath.Join(dir, "checkpoint")))))), new(pb.Batch)
		value(0, version.Decode(value(os.ReadFile(filepath.Join(dir, "entry"))), saved))
		sameJobs := slices.EqualFunc(c.Jobs(), jobs, func(a, b *pb.JobRecord) bool { return proto.Equal(a, b) })
		if !sameJobs || !proto.Equal(c.Node("node-1"), node) || !proto.Equal(saved, entry) {
			t.Fatalf("the set has the jobs %v, the node %v and the entry %v", c.Jobs(), c.Node("node-1"), saved)
		}
		if got := new(pb.Progress); version.Decode(c.Job(rollback).Rewind.Progress[0], got) != nil || !proto.Equal(got, progress) {
			t.Errorf("the rollback's progress is %v", got)
		}
		for i, refusal := range refusals {
			if answer := c.Answer(token + uint64(i)); !proto.Equal(answer.GetRefusal(), refusal) {
				t.Errorf("an answer is %v, want %v", answer, refusal)
			}
		}
		c.Apply(11, &pb.Batch{Commands: saved.Commands[:3]})
		backup := c.Job(standing)
		if !c.Unopened("left-out") || c.Node("node-1").MountPoint != "/volume" || backup.Backup.Damage != "another is missing" || backup.Rot.GetPoint() != "b" {
			t.Errorf("after the entry, the node is %v, the backup %v, and the names left out %q", c.Node("node-1"), backup, slices.Collect(c.UnopenedNames()))
		}
	})
}
