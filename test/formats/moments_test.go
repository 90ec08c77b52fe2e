package formats

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// A stopped cluster holds these records only by luck. So each set here is a made-up state, a log entry, and the state that the product made of those.

// The catalog's entry moves a replica that is to lead, splits a shard for load, ends a rollback's check, and begins a forced recovery that meets a promotion.
func TestASavedEntryOfTheCatalogGivesItsSavedCheckpoint(t *testing.T) {
	const moved, split, standby, checked, unchecked = 1, 2, 1, 2, 3
	read := func(dir, name string) *catalog.Catalog {
		return value(catalog.Read(bytes.NewReader(value(os.ReadFile(filepath.Join(dir, name))))))
	}
	replay := func(dir string) *catalog.Catalog {
		c, batch := read(dir, "before"), new(pb.Batch)
		value(0, version.Decode(value(os.ReadFile(filepath.Join(dir, "entry"))), batch))
		for _, err := range c.Apply(c.Revision()+1, batch) {
			value(0, err)
		}
		return c
	}
	checkNewAndSaved(t, "catalog-entry", func(dir string) {
		records := []*pb.Record{{Kind: &pb.Record_Header{Header: &pb.Header{Cluster: 1, Lineage: 1, Revision: 10, Version: 6, LastShard: split, LastJob: unchecked, LastReplica: 6}}}}
		for _, name := range newNodes {
			records = append(records, &pb.Record{Kind: &pb.Record_Node{Node: &pb.NodeRecord{Name: name}}})
		}
		for _, job := range []*pb.JobRecord{
			{Number: standby, Id: "standby", Following: &pb.Following{Stage: pb.Following_OPENING}},
			{Number: checked, Id: "checked", Rewind: &pb.Rewind{Tables: 1, TablesDone: 1, EndedMs: 1}},
			{Number: unchecked, Id: "unchecked", Rewind: &pb.Rewind{Tables: 1, TablesDone: 1, EndedMs: 1}},
		} {
			job.State, job.Request = pb.JobRecord_RUNNING, &api.RestoreRequest{Url: urlOf(job.Id)}
			records = append(records, &pb.Record{Kind: &pb.Record_Job{Job: job}})
		}
		for _, id := range []uint64{moved, split} {
			span := keys.TableSpan(id)
			s := &pb.Shard{Id: id, Start: span.Start, End: span.End, State: pb.Shard_SEALED, Published: true, Settled: true, Leader: 3 * id}
			for i, name := range newNodes[:3] {
				s.Replicas = append(s.Replicas, &pb.Replica{Id: 3*id - uint64(i), Node: name})
			}
			records = append(records, &pb.Record{Kind: &pb.Record_Shard{Shard: s}})
		}
		var before, after bytes.Buffer
		for _, record := range append(records, &pb.Record{Kind: &pb.Record_End{End: true}}) {
			value(protodelim.MarshalTo(&before, record))
		}
		value(0, os.WriteFile(filepath.Join(dir, "before"), before.Bytes(), 0o600))
		value(0, os.WriteFile(filepath.Join(dir, "entry"), value(proto.Marshal(&pb.Batch{UnixMs: 2, Commands: []*pb.Command{
			{Kind: &pb.Command_Move{Move: &pb.Move{At: &pb.ShardAt{Shard: moved}, Replica: 1, To: "node-4", Leads: true}}},
			{Kind: &pb.Command_BeginSplit{BeginSplit: &pb.BeginSplit{At: &pb.ShardAt{Shard: split}, Key: keys.Encode(split, []byte("k")), ForLoad: true}}},
			{Kind: &pb.Command_StepRewind{StepRewind: &pb.StepRewind{Job: checked, Step: &pb.StepRewind_Checked{Checked: true}}}},
			{Kind: &pb.Command_BeginLineage{BeginLineage: &pb.BeginLineage{Id: 2, Forced: true, CopyRevision: 10}}},
		}})), 0o600))
		value(0, replay(dir).Capture()(&after))
		value(0, os.WriteFile(filepath.Join(dir, "after"), after.Bytes(), 0o600))
	}, func(dir string) {
		for name, c := range map[string]*catalog.Catalog{"replayed": replay(dir), "saved": read(dir, "after")} {
			if s := c.Shard(moved); s.Member(s.Leader).GetNode() != "node-4" {
				t.Errorf("the %s catalog has the moved shard as %v", name, s)
			}
			if s := c.Shard(split); !s.Split.GetForLoad() {
				t.Errorf("the %s catalog has the splitting shard as %v", name, s)
			}
			if !c.Job(standby).Following.MaybeWritten || c.Job(checked).State != pb.JobRecord_SUCCEEDED || catalog.Unchecked(c.Job(checked)) || !catalog.Unchecked(c.Job(unchecked)) {
				t.Errorf("the %s catalog has the jobs %v", name, c.Jobs())
			}
		}
	})
}

// The shard's entry is a standby's patch, which puts one key and deletes another.
func TestASavedPatchInAShardsLogGivesItsSavedState(t *testing.T) {
	const table, patch = 1, 7
	empty := &shard.State{Span: keys.TableSpan(table)}
	writes := []keys.Write{{Key: keys.Encode(table, []byte("a")), Value: []byte("put")}, {Key: keys.Encode(table, []byte("b")), Delete: true}}
	checkNewAndSaved(t, "shard-entry", func(dir string) {
		batch := shard.Batch{Writes: writes, Version: patch, Fence: true, Patch: true}
		value(0, os.WriteFile(filepath.Join(dir, "entry"), value(proto.Marshal(batch.Command())), 0o600))
		value(0, os.WriteFile(filepath.Join(dir, "after"), empty.After(batch).Marshal(), 0o600))
	}, func(dir string) {
		batch, _ := shard.BatchOf(value(shard.DecodeCommand(value(os.ReadFile(filepath.Join(dir, "entry"))))))
		if !reflect.DeepEqual(batch.Writes, writes) {
			t.Fatalf("the entry has %+v", batch)
		}
		for _, state := range []*shard.State{empty.After(batch), value(shard.Unmarshal(value(os.ReadFile(filepath.Join(dir, "after")))))} {
			if !state.Patched(table, patch-1) || state.Patched(table, patch) || state.Admit(writes[0].Key, patch-1) == nil {
				t.Errorf("the state is %+v", state)
			}
		}
	})
}
