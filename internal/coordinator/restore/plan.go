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

// Nodes describes the [Takers] to the planner, with the room that they have for a request. Of those under
// maintenance it takes only one, since they may all be stopped together. It also names the active nodes that it leaves out.
func Nodes(v *health.View, r *api.RestoreRequest) (_ []plan.Node, absent []string) {
	absent, maintained := v.Absent(), 0
	usable := slices.DeleteFunc(Takers(v, r), func(n *pb.NodeRecord) bool {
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
		if slices.Contains(absent, n.Name) { // it comes last, and its room is not known
			nodes[i].Free = nodes[0].Free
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

// Planner returns the plan.Version for a new job. At version 5 none suits both earlier releases, so it goes by the newest
// version of each coordinator. The sixth release comes first, since it cancels another's plan, which the fifth only pauses.
func Planner(clusterVersion uint32, coordinators func() []uint32) uint32 {
	const sixthRelease = 6
	if clusterVersion < sixthRelease && !slices.Contains(coordinators(), sixthRelease) {
		return plan.FifthReleasesVersion
	}
	return plan.Version
}

// NewJob returns the coarse plan: all that a later leader needs, with the
// manifest, to make the same split again.
func NewJob(r *api.RestoreRequest, digest []byte, nodes int, split plan.Split) *pb.JobRecord {
	job := &pb.JobRecord{
		Id: r.Id, Request: r, RateLimit: r.RateLimit, Prefer: r.Prefer, Digest: digest,
		Planner: split.Version, ShardSize: split.ShardSize, PlannedNodes: int32(nodes), Shards: int64(len(split.Shards)),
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
	if job.Planner != split.Version || job.ShardSize != split.ShardSize || job.Shards != int64(len(split.Shards)) {
		return fmt.Errorf("another version began this job's plan; cancel the job and start it again")
	}
	return nil
}

// Outdated reports whether a planner from before the fifth release's began a job, and did not write all its tables. [CheckSplit] will never let it
// go on. Until it ends it holds names that it will never restore: every name, if it has no hashes.
func Outdated(job *pb.JobRecord) bool {
	return job.Planner < plan.FifthReleasesVersion && job.TablesWritten < job.Tables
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

// PlanBatches yields the log entries that write the rest of a job's plan: its tables, and the shards in rest as placed on nodes.
// With overlap, each shard comes as soon as its tables have, so that nodes can begin. Otherwise all tables come first.
func PlanBatches(job *pb.JobRecord, tables []backup.Table, rest []plan.Shard, nodes []plan.Node, placement plan.Placement, overlap bool) iter.Seq[[]*pb.Command] {
	return func(yield func([]*pb.Command) bool) {
		late, written := plan.ChooseLate(rest, nodes, placement, job.ReadyCopies()), int(job.TablesWritten)
		next := 0
		due := func() bool {
			return next < len(rest) && rest[next].FirstTable+rest[next].Tables <= written && (overlap || written == len(tables))
		}
		for written < len(tables) || next < len(rest) {
			var batch []*pb.Command
			if !due() {
				chunk := tables[written:min(written+batchRecords, len(tables))]
				batch, written = append(batch, addTables(job, written, chunk)), written+len(chunk)
			}
			add := &pb.AddShards{Job: job.Number, Position: job.ShardsWritten + int64(next)}
			for size := 0; due() && len(add.Shards) < batchRecords && size < batchBytes; next++ {
				s := newShard(job, rest[next])
				s.Late = late[next]
				for _, node := range placement.Replicas[next][:catalog.CopiesOf(job)] {
					s.Nodes = append(s.Nodes, nodes[node].Name)
				}
				add.Shards = append(add.Shards, s)
				size += len(s.Start) + len(s.End)
			}
			if len(add.Shards) > 0 {
				batch = append(batch, &pb.Command{Kind: &pb.Command_AddShards{AddShards: add}})
			}
			if !yield(batch) {
				return
			}
		}
	}
}

func addTables(job *pb.JobRecord, position int, tables []backup.Table) *pb.Command {
	add := &pb.AddTables{Job: job.Number, Position: int64(position)}
	for _, t := range tables {
		record := &pb.TableRecord{
			Name: job.Request.Prefix + t.Name, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum,
			StoredBytes: t.StoredBytes, FirstFile: t.FirstFile, Files: t.Files,
		}
		if job.Standby != 0 {
			record.SourceId = t.SourceID
		}
		if t.Slices.Count > 0 {
			record.SlicedAs = t.Name
		}
		add.Tables = append(add.Tables, record)
	}
	return &pb.Command{Kind: &pb.Command_AddTables{AddTables: add}}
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
