package formats

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/version"
)

// This file finds out which fields a stopped cluster's logs and checkpoints hold.

// The fields that wrap a compressed entry.
var compressions = map[protowire.Number]string{9998: "Zstandard", 9997: "S2"}

// What a new set must hold of formats 6 and 7, by where it is. Only a saved one needs those of fullFields.
var (
	everyFields = map[string]string{
		"the catalog's log": "Zstandard Command.note_locks Command.open_standby StepStandby.close_patch ApplyPoint.files StepRewind.open StepRewind.commit " +
			"RestoreRequest.start Taken.previous Taken.revision StepRewind.checked",
		"the checkpoint": "NodeRecord.mount_point Header.original_locks Header.freezes Following.files TableRecord.standby TableRecord.rewinding Switch.commit",
		"a shard's log":  "S2",
	}
	fullFields = map[string]string{
		"the catalog's log": "BackupRequest.keep Command.note_prune Commit.audit Commit.left_out StepBackup.end_aside",
		"the checkpoint":    "Standing.last_prune Standing.baseline Shard.load_edge",
	}
)

// checkFields fails if the folders lack some of the wanted fields.
func (c *cluster) checkFields(wanted map[string]string) {
	found := map[string]fields{"the catalog's log": c.catalogLogFields(coordinators[0]), "the checkpoint": c.checkpointFields(coordinators[0]), "a shard's log": {}}
	for _, name := range c.nodes {
		for _, entry := range c.logEntries(name) {
			found["a shard's log"].addEntry(entry, new(pb.ShardCommand))
		}
	}
	for place, names := range wanted {
		for name := range strings.FieldsSeq(names) {
			if !found[place][name] {
				c.Errorf("%s has no %s", place, name)
			}
		}
	}
}

// fields is a set of names such as Shard.load_edge.
type fields map[string]bool

func (f fields) add(m proto.Message) {
	_ = protorange.Range(m.ProtoReflect(), func(at protopath.Values) error {
		if field := at.Index(-1).Step.FieldDescriptor(); field != nil {
			f[string(field.Parent().Name()+"."+field.Name())] = true
		}
		return nil
	})
}

// addEntry adds the fields and the compression of a log entry, if it is an m.
func (f fields) addEntry(entry []byte, m proto.Message) {
	if version.Decode(entry, m) == nil {
		number, _, _ := protowire.ConsumeTag(entry)
		f[compressions[number]] = true
		f.add(m)
	}
}

// logEntries returns the commands in a process's logs that are not stored in pieces.
func (c *cluster) logEntries(name string) (entries [][]byte) {
	const kindAt, keyLength, typeAt = 17, 26, 8 // see replication/store.go
	for key, value := range c.logRecords(name, nil) {
		if len(key) == keyLength && key[kindAt] == 'e' && value[typeAt] == 0 {
			entries = append(entries, []byte(value[typeAt+1:]))
		}
	}
	return entries
}

func (c *cluster) catalogLogFields(coordinator string) fields {
	f, step := fields{}, new(keeperpb.Step)
	for _, entry := range c.logEntries(coordinator) {
		if len(entry) > 2 && version.Decode(entry[2:], step) == nil { // after a byte of raftgroup's and one of keptlog's
			for _, record := range step.Records {
				for _, batch := range record.Entries {
					f.addEntry(batch, new(pb.Batch))
				}
			}
		}
	}
	return f
}

func (c *cluster) checkpointFields(coordinator string) fields {
	f := fields{}
	for _, file := range c.each(c.dir, coordinator, engine.CheckpointDir, "*.zst") {
		records := bufio.NewReader(bytes.NewReader(value(zstd.DecodeTo(nil, file))))
		c.must(protodelim.UnmarshalFrom(records, new(emptypb.Empty))) // the roster
		value(records.Discard(1))                                     // keptlog's marker
		c.must(protodelim.UnmarshalFrom(records, new(keeperpb.Preamble)))
		for record := new(pb.Record); ; f.add(record) {
			if err := protodelim.UnmarshalFrom(records, record); errors.Is(err, io.EOF) {
				break
			} else {
				c.must(err)
			}
		}
	}
	return f
}
