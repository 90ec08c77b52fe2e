package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// A job that only verifies is a restore whose shards have one replica, and whose tables have no name in the cluster.
// Where a restore would seal a shard, it deletes the shard, so a node holds only those that it is working on.
// A table's record goes with its last shard. Only those of failed tables stay, until the job is resumed or cancelled.

// Verifies reports whether a job only verifies its backup.
func Verifies(job *pb.JobRecord) bool { return job.GetRequest().GetVerifyOnly() }

// KindOf returns what operators call a job that reads a backup.
func KindOf(job *pb.JobRecord) string {
	if Verifies(job) {
		return "verify"
	} else if job.Following != nil {
		return "standby"
	}
	return "restore"
}

// CopiesOf returns how many replicas each shard of a job has. The job may be nil.
func CopiesOf(job *pb.JobRecord) int {
	if Verifies(job) {
		return 1
	}
	return Copies
}

// finishVerifying deletes a shard that has been read back, and counts the tables that have no other shard left.
func (c *Catalog) finishVerifying(job *pb.JobRecord, s *pb.Shard, readBack *pb.Totals) {
	tables := c.Pending(s)
	c.deleteShard(s.Id)
	if s.Content.Piece {
		t := tables[0]
		if readBack = proto.CloneOf(readBack); t.ReadBack != nil {
			readBack.Add(t.ReadBack)
		}
		for range c.ShardsIn(s.UnitSpan()) {
			c.editTable(t, func(t *pb.TableRecord) { t.ReadBack = readBack })
			return
		}
		if !readBack.Equal(t.Totals()) {
			c.editTable(t, func(t *pb.TableRecord) { t.ReadBack = nil })
			c.failGroups(job, c.Pending(s), map[uint64]string{t.Id: wrongSum})
			return
		}
	}
	for _, t := range tables {
		c.deleteTable(t)
	}
	job.TablesDone += int64(len(tables))
	job.Verified.Add(readBack)
	c.noteProgress(job)
}
