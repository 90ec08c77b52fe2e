package catalog

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// maxRecord bounds a checkpoint's records. The largest is a job that claims its names, at 8 bytes each.
const maxRecord = 1 << 30

// Decoding is most of the work of reading a checkpoint, so batches of records are decoded side by side.
const (
	batchBytes    = 64 << 10
	batchesAtOnce = 16
)

var errLastRecord = errors.New("the checkpoint's last record")

// recordsGens is the cluster version from which every checkpoint has Shard.done_gen and Shard.recovered_gen.
const recordsGens = 5

// Low estimates of a record's size.
const tableBytes, shardBytes = 32, 128

// Size is a low estimate of the bytes that a capture writes.
func (c *Catalog) Size() int64 {
	return int64(tableBytes*c.tables.Len() + shardBytes*c.shards.Len())
}

// Rewritten is the size, by the measure of Size, of all the shard records that commands have replaced or deleted.
func (c *Catalog) Rewritten() int64 { return shardBytes * c.shardRewrites }

// Capture returns a function that writes the catalog as it is now. Capturing
// copies no table or shard, and the function may run while the catalog changes.
func (c *Catalog) Capture() func(io.Writer) error {
	records := []*pb.Record{{Kind: &pb.Record_Header{Header: proto.CloneOf(c.header)}}}
	for _, n := range c.Nodes() {
		records = append(records, &pb.Record{Kind: &pb.Record_Node{Node: proto.CloneOf(n)}})
	}
	for _, job := range c.Jobs() {
		records = append(records, &pb.Record{Kind: &pb.Record_Job{Job: proto.CloneOf(job)}})
	}
	abandoned, unreported := maps.Clone(c.abandoned), c.unreported.clone()
	tables, shards, unopened := c.tables.clone(), c.shards.clone(), c.unopened.clone()

	return func(to io.Writer) (err error) {
		w := bufio.NewWriter(to)
		write := func(r *pb.Record) bool {
			if err == nil {
				_, err = protodelim.MarshalTo(w, r)
			}
			return err == nil
		}
		for _, r := range records {
			write(r)
		}
		for _, job := range slices.Sorted(maps.Keys(abandoned)) {
			for _, t := range abandoned[job] {
				write(&pb.Record{Kind: &pb.Record_AbandonedTable{AbandonedTable: t}})
			}
		}
		unreported.from(0)(func(u *pb.Unreported) bool { return write(&pb.Record{Kind: &pb.Record_Unreported{Unreported: u}}) })
		unopened.all(func(n *pb.UnopenedName) bool {
			return write(&pb.Record{Kind: &pb.Record_UnopenedName{UnopenedName: n}})
		})
		tables.from(0)(func(t *pb.TableRecord) bool { return write(&pb.Record{Kind: &pb.Record_Table{Table: t}}) })
		shards.from(nil)(func(s *pb.Shard) bool { return write(&pb.Record{Kind: &pb.Record_Shard{Shard: s}}) })
		if !write(&pb.Record{Kind: &pb.Record_End{End: true}}) {
			return err
		}
		return w.Flush()
	}
}

// Read returns the catalog that a capture wrote.
//
// At cluster version 4, the fifth release hid its new fields from the fourth. It wrote each replacement mark as an abandoned
// table of no job, and repeated the header and some shards, whole, in an appendix.
func Read(from io.Reader) (*Catalog, error) {
	c, inAppendix := New(), false
	batches := func(context.Context) iter.Seq2[[][]byte, error] { return readBatches(bufio.NewReader(from)) }
	err := parallel.Pipeline(context.Background(), batchesAtOnce, batches, decodeRecords, func(records []*pb.Record) error {
		for _, record := range records {
			if _, ends := record.Kind.(*pb.Record_End); !ends {
				if err := c.addRecord(record); err != nil {
					return err
				}
			} else if record.GetEnd() {
				return errLastRecord
			} else {
				inAppendix = true
			}
		}
		return nil
	})
	if !errors.Is(err, errLastRecord) {
		return nil, fmt.Errorf("reading the catalog's checkpoint: %w", err)
	}
	if h := c.header; !inAppendix && h.Version < recordsGens && h.Migration == nil {
		h.DoneGensFrom, h.RecoveredGen = h.Revision, h.Revision
	}
	return c, nil
}

// readBatches yields a checkpoint's encoded records. It always ends with an error, which counts only if no last record came before.
func readBatches(r *bufio.Reader) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		for {
			batch, err := readBatch(r)
			if !yield(batch, nil) {
				return
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// readBatch returns about batchBytes of whole records, or those before an error.
func readBatch(r *bufio.Reader) (batch [][]byte, _ error) {
	for room := make([]byte, batchBytes); len(room) > 0; {
		size, err := binary.ReadUvarint(r)
		if err != nil {
			return batch, err
		}
		if size > maxRecord {
			return batch, fmt.Errorf("a record has %d bytes", size)
		}
		if int(size) > len(room) {
			room = make([]byte, size)
		}
		if _, err := io.ReadFull(r, room[:size]); err != nil {
			return batch, err
		}
		batch, room = append(batch, room[:size]), room[max(size, 1):]
	}
	return batch, nil
}

func decodeRecords(batch [][]byte) ([]*pb.Record, error) {
	records := make([]*pb.Record, len(batch))
	for i, encoded := range batch {
		records[i] = new(pb.Record)
		if err := proto.Unmarshal(encoded, records[i]); err != nil {
			return nil, err
		}
		if err := version.CheckKnown(records[i]); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (c *Catalog) addRecord(record *pb.Record) error {
	switch k := record.Kind.(type) {
	case *pb.Record_Header:
		c.header = k.Header
	case *pb.Record_Node:
		c.putNode(k.Node)
	case *pb.Record_Job:
		c.putJob(k.Job)
	case *pb.Record_Table:
		c.addTable(k.Table)
	case *pb.Record_AbandonedTable:
		if t := k.AbandonedTable; t.Job == 0 {
			c.header.ReplacementMarks = append(c.header.ReplacementMarks, t.Id)
		} else {
			c.abandoned[t.Job] = append(c.abandoned[t.Job], t)
		}
	case *pb.Record_Unreported:
		c.addUnreported(k.Unreported)
	case *pb.Record_UnopenedName:
		c.unopened.add(k.UnopenedName)
	case *pb.Record_Shard:
		c.putShard(k.Shard)
	default:
		return fmt.Errorf("it has a record from a newer version: %v", record)
	}
	return nil
}
