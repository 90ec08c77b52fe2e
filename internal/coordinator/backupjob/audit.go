package backupjob

import (
	"bytes"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A write that no replica has noted is in no slice, and no total misses it. So a standing backup also compares one shard after
// another with its points, whether or not it has been written.

const (
	// AuditPeriod is the longest that the audit takes to go through all shards. At 250 MB a shard, that is under 1% of the disks' time.
	AuditPeriod = 7 * 24 * time.Hour
	// auditStep is the longest time from one shard to the next.
	auditStep = 10 * time.Minute
)

// DueAudits returns the shards that a point is to compare, and where the audit then stands. last is nil before the job's first.
// After an outage it does not make up for more than one interval or step.
func DueAudits(layout *catalog.Catalog, shards int, last *pb.Audit, every time.Duration, now time.Time) (due []*pb.Shard, next *pb.Audit) {
	step := min(AuditPeriod/time.Duration(max(shards, 1)), auditStep)
	at := time.UnixMilli(last.GetDueMs())
	if last == nil || at.Sub(now) > auditStep { // or the clock has been set back
		at = now.Add(step)
	} else if earliest := now.Add(-max(every, auditStep)); at.Before(earliest) {
		at = earliest
	}
	key := last.GetKey()
	for _, from := range [][]byte{key, nil} {
		for s := range layout.ShardsFrom(from) {
			if at.After(now) || len(due) > 0 && bytes.Equal(s.Start, due[0].Start) {
				return due, &pb.Audit{Key: s.Start, DueMs: max(at.UnixMilli(), now.UnixMilli())}
			}
			due, at = append(due, s), at.Add(step)
		}
	}
	return due, &pb.Audit{DueMs: at.UnixMilli()}
}
