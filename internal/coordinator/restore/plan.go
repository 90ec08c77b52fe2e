package restore

import (
	"fmt"
	"iter"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A batch of the fine plan holds at most this many records, and about this many bytes.
const (
	batchRecords = 4096
	batchBytes   = 1 << 20
)

// Nodes describes the usable nodes to the planner, with the room that they have for a request. Of those under
// maintenance it takes only one, since they may all be stopped together. It also names the active nodes that it leaves out.
func Nodes(v *health.View, r *api.RestoreRequest) (_ []plan.Node, absent []string) {
	absent, maintained := v.Absent(), 0
	usable := slices.DeleteFunc(v.Usable(), func(n *pb.NodeRecord) bool {
		if v.Maintenance(n.Name) == 0 {
			return false
		}
		if maintained++; maintained > 1 {
			absent = append(absent, n.Name)
		}
		return maintained > 1
	})
	nodes := make([]plan.Node, len(usable))
	for i, n := range usable {
		h := v.Holding(n.Name)
		var partners []int
		for j, o := range usable {
			if v.Partners(n.Name, o.Name) {
				partners = append(partners, j)
			}
		}
		nodes[i] = plan.Node{
			Name: n.Name, Zone: n.Zone, Free: balance.Room(v, n.Name, space.ForJob(r.GetEmergency())),
			Replicas: h.Replicas, Leaders: h.Leaders, Bytes: h.Bytes, Partners: partners,
		}
	}
	return nodes, absent
}

// SplitOptions returns the planner's options for a request on so many nodes.
func SplitOptions(r *api.RestoreRequest, nodes int) plan.Options {
	if r.VerifyOnly {
		nodes *= catalog.Copies // so that a node has as many replicas as in a restore
	}
	return plan.Options{ShardSize: r.ShardSize, Nodes: nodes, AllowSmall: r.Policy.GetAllowSmallShards()}
}

// NewJob returns the coarse plan: all that a later leader needs, with the
// manifest, to make the same split again.
func NewJob(r *api.RestoreRequest, digest []byte, nodes int, split plan.Split) *pb.JobRecord {
	job := &pb.JobRecord{
		Id: r.Id, Request: r, RateLimit: r.RateLimit, Prefer: r.Prefer, Digest: digest,
		Planner: plan.Version, ShardSize: split.ShardSize, PlannedNodes: int32(nodes), Shards: int64(len(split.Shards)),
	}
	if r.GroupBy != "" {
		job.Groups = int64(split.Groups)
	}
	for _, tables := range split.Sections {
		job.Sections = append(job.Sections, int64(tables))
		job.Tables += int64(tables)
	}
	for _, s := range split.Shards {
		job.Files += s.Files
		job.Bytes += s.Stored
	}
	return job
}

// CheckSplit refuses a split that is not the one that the job was opened with.
func CheckSplit(job *pb.JobRecord, split plan.Split) error {
	if job.Planner != plan.Version || job.ShardSize != split.ShardSize || job.Shards != int64(len(split.Shards)) {
		return fmt.Errorf("another version began this job's plan; cancel the job and start it again")
	}
	return nil
}

// Outdated reports whether an earlier planner began a job, and did not write all its tables. [CheckSplit] will never let it
// go on, and it has no shards. Until it ends it holds names that it will never restore: every name, if it has no hashes.
func Outdated(job *pb.JobRecord) bool {
	return job.Planner < plan.Version && job.TablesWritten < job.Tables
}

// Cancel returns the commands that cancel the running jobs that are [Outdated], and that remove the next piece of those being cancelled.
func Cancel(v *health.View) (commands []*pb.Command) {
	for _, job := range v.Running() {
		if Outdated(job) || job.Cancelling != nil {
			cancel := &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_CANCEL, InPieces: true}
			commands = append(commands, &pb.Command{Kind: &pb.Command_ControlJob{ControlJob: cancel}})
		}
	}
	return commands
}

// TableBatches yields the commands that write the rest of a job's tables.
func TableBatches(job *pb.JobRecord, tables []backup.Table) iter.Seq[*pb.Command] {
	return func(yield func(*pb.Command) bool) {
		position := job.TablesWritten
		for chunk := range slices.Chunk(tables[position:], batchRecords) {
			add := &pb.AddTables{Job: job.Number, Position: position}
			for _, t := range chunk {
				add.Tables = append(add.Tables, &pb.TableRecord{
					Name: job.Request.Prefix + t.Name, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum,
					StoredBytes: t.StoredBytes, FirstFile: t.FirstFile, Files: t.Files,
				})
				if job.Standby != 0 {
					add.Tables[len(add.Tables)-1].SourceId = t.SourceID
				}
				if t.Slices.Count > 0 {
					add.Tables[len(add.Tables)-1].SlicedAs = t.Name
				}
			}
			position += int64(len(chunk))
			if !yield(&pb.Command{Kind: &pb.Command_AddTables{AddTables: add}}) {
				return
			}
		}
	}
}

// ShardBatches yields the commands that write the rest of a job's shards, as placed on nodes.
func ShardBatches(job *pb.JobRecord, rest []plan.Shard, nodes []plan.Node, placement plan.Placement) iter.Seq[*pb.Command] {
	return func(yield func(*pb.Command) bool) {
		late := plan.ChooseLate(rest, nodes, placement, job.ReadyCopies())
		for i := 0; i < len(rest); {
			add := &pb.AddShards{Job: job.Number, Position: job.ShardsWritten + int64(i)}
			for size := 0; i < len(rest) && len(add.Shards) < batchRecords && size < batchBytes; i++ {
				s := newShard(job, rest[i])
				s.Late = late[i]
				for _, node := range placement.Replicas[i][:catalog.CopiesOf(job)] {
					s.Nodes = append(s.Nodes, nodes[node].Name)
				}
				add.Shards = append(add.Shards, s)
				size += len(s.Start) + len(s.End)
			}
			if !yield(&pb.Command{Kind: &pb.Command_AddShards{AddShards: add}}) {
				return
			}
		}
	}
}

func newShard(job *pb.JobRecord, s plan.Shard) *pb.NewShard {
	first := job.FirstTable + uint64(s.FirstTable)
	shard := &pb.NewShard{
		Start: keys.Encode(first, s.StartKey), End: keys.Encode(first+uint64(s.Tables), nil),
		Content:     &pb.Content{Piece: s.Piece, FirstFile: s.FirstFile, Files: s.Files},
		StoredBytes: s.Stored, LogicalBytes: s.Logical,
	}
	if s.EndKey != nil {
		shard.End = keys.Encode(first, s.EndKey)
	}
	if s.Group.Count > 0 {
		shard.Content.Group = &pb.GroupSpan{FirstTable: job.FirstTable + uint64(s.Group.First), Tables: uint64(s.Group.Count)}
	}
	shard.Content.SetRank(s.Rank)
	return shard
}
