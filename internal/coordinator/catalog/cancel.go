package catalog

import (
	"bytes"
	"iter"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A cancel keeps a restore's published tables and removes the rest. No shard holds data of both kinds, because a shard's
// tables are published together. The failed ones are remembered, since the operator must restore them from elsewhere.
//
// A large job is removed in pieces, one for each repeat of the command: first its shards, and then its tables. Until the
// last piece it is held, and nothing of it is added, sealed or published, so the outcome is as if all had gone at once.

// cancelRecords is how many shards and tables one piece looks at.
const cancelRecords = 4096

// cancel removes the next piece of a restore, or with inPieces false all that is left. It ends the job after the last.
func (c *Catalog) cancel(job *pb.JobRecord, inPieces bool) {
	if Rewinding(job) && !c.cancelRewind(job) {
		return
	}
	if job.Cancelling == nil {
		job.Held, job.Cancelling = true, &pb.Cancelling{NextKey: JobSpan(job).Start, NextTable: job.FirstTable}
	}
	for !c.cancelPiece(job) {
		if inPieces && job.State == pb.JobRecord_RUNNING { // the leader follows no other job, and a failed one has little to remove
			return
		}
	}
	if Replaces(job) {
		c.cancelSwaps(job)
	} else {
		c.keepUnreported(job)
	}
	job.Claims, job.Cancelling = nil, nil
	c.end(job, pb.JobRecord_CANCELLED)
}

func (c *Catalog) cancelPiece(job *pb.JobRecord) (last bool) {
	at, end := job.Cancelling, c.laterSpan(job).End
	var shards []*pb.Shard
	if bytes.Compare(at.NextKey, end) < 0 {
		shards = firstOf(c.ShardsIn(keys.Span{Start: at.NextKey, End: end}), cancelRecords)
	}
	for _, s := range shards {
		if at.NextKey = s.End; s.Job == job.Number && !s.Published {
			c.unseal(job, s)
			c.deleteShard(s.Id)
		}
	}
	room := cancelRecords - len(shards)
	if room == 0 {
		return false
	}
	tables, part := firstOf(c.tables.from(at.NextTable), room), c.openedPart(job)
	for _, t := range tables {
		if at.NextTable = t.Id + 1; t.Job == job.Number && unpublished(t) {
			c.deleteTable(t)
			c.noteUnopened(part, t)
			if t.State == pb.TableRecord_FAILED {
				c.abandoned[t.Job] = append(c.abandoned[t.Job], t)
			}
		}
	}
	return len(tables) < room
}

// firstOf returns the first count values, or all if there are fewer. count must be positive.
func firstOf[T any](values iter.Seq[T], count int) (first []T) {
	for value := range values {
		if first = append(first, value); len(first) == count {
			break
		}
	}
	return first
}
