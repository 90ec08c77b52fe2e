package catalog

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// maxRecord bounds a checkpoint's records. The largest is a job that claims its names, at 8 bytes each.
const maxRecord = 1 << 30

// guardGensVersion is the cluster version that added recovered_gen, done_gen, done_gens_from and Command.fence_again.
const guardGensVersion = 5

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
//
// The gens that guard against old disks are kept from the start of an upgrade, but the fourth release refuses a record with
// a field that it does not know. So until the upgrade is finished, such a record is written twice: without those
// fields, and then whole in an appendix, which follows the point at which that release stops reading.
func (c *Catalog) Capture() func(io.Writer) error {
	records := c.headerRecords()
	header, hasAppendix := proto.CloneOf(c.header), c.Version() < guardGensVersion
	for _, n := range c.Nodes() {
		records = append(records, &pb.Record{Kind: &pb.Record_Node{Node: proto.CloneOf(n)}})
	}
	for _, job := range c.Jobs() {
		records = append(records, &pb.Record{Kind: &pb.Record_Job{Job: proto.CloneOf(job)}})
	}
	abandoned, unreported := maps.Clone(c.abandoned), c.unreported.Clone()
	tables, shards := c.tables.Clone(), c.shards.Clone()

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
		unreported.Ascend(func(u *pb.Unreported) bool { return write(&pb.Record{Kind: &pb.Record_Unreported{Unreported: u}}) })
		tables.Ascend(func(t *pb.TableRecord) bool { return write(&pb.Record{Kind: &pb.Record_Table{Table: t}}) })
		var appendix []*pb.Shard
		shards.Ascend(func(s *pb.Shard) bool {
			if hasAppendix && (s.RecoveredGen != 0 || s.DoneGen != 0) {
				appendix, s = append(appendix, s), proto.CloneOf(s)
				s.RecoveredGen, s.DoneGen = 0, 0
			}
			return write(&pb.Record{Kind: &pb.Record_Shard{Shard: s}})
		})
		if hasAppendix {
			write(&pb.Record{Kind: &pb.Record_End{End: false}})
			write(&pb.Record{Kind: &pb.Record_Header{Header: header}})
			for _, s := range appendix {
				write(&pb.Record{Kind: &pb.Record_Shard{Shard: s}})
			}
		}
		if !write(&pb.Record{Kind: &pb.Record_End{End: true}}) {
			return err
		}
		return w.Flush()
	}
}

// headerRecords returns a copy of the header, followed by any marks that it may not hold yet: see [marksVersion].
func (c *Catalog) headerRecords() []*pb.Record {
	h := proto.CloneOf(c.header)
	records := []*pb.Record{{Kind: &pb.Record_Header{Header: h}}}
	if h.Version < guardGensVersion {
		h.RecoveredGen, h.DoneGensFrom = 0, 0
	}
	if h.Version < marksVersion {
		for _, mark := range h.ReplacementMarks {
			records = append(records, &pb.Record{Kind: &pb.Record_AbandonedTable{AbandonedTable: &pb.TableRecord{Id: mark}}})
		}
		h.ReplacementMarks = nil
	}
	return records
}

// Read returns the catalog that a capture wrote.
func Read(from io.Reader) (*Catalog, error) {
	c, r := New(), bufio.NewReader(from)
	for inAppendix := false; ; {
		var record pb.Record
		err := protodelim.UnmarshalOptions{MaxSize: maxRecord}.UnmarshalFrom(r, &record)
		if err == nil {
			err = version.CheckKnown(&record)
		}
		if err != nil {
			return nil, fmt.Errorf("reading the catalog's checkpoint: %w", err)
		}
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
		case *pb.Record_Shard:
			c.putShard(k.Shard)
		case *pb.Record_End:
			if !k.End {
				inAppendix = true
				continue
			}
			if !inAppendix && c.Version() < guardGensVersion {
				c.header.DoneGensFrom = c.header.Revision
				c.presumeRenamesDone()
				c.presumeRecoveries()
			}
			return c, nil
		default:
			return nil, fmt.Errorf("the catalog's checkpoint has a record from a newer version: %v", &record)
		}
	}
}
