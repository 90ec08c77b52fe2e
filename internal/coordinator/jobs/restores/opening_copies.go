package restores

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// A patch is written once two replicas have it. So before a promotion ends, each of its shards commits a mark, and a replica that
// reaches the mark has the point. That reads no pair. The job records the nodes of the other replicas, and does not wait for them.

const (
	// markTime is how long a promotion asks, and marksPerNode how many shards at once for each node.
	markTime     = 5 * time.Second
	marksPerNode = 32
)

// nodesBehind returns the nodes with a replica of the opened tables that has not shown that it has the point.
func (f *follower) nodesBehind(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, markTime)
	defer cancel()
	behind := map[string]bool{}
	left := f.openedParts(keys.TablesSpan(0, f.job.Following.LastTable+1))
	for len(left) > 0 && ctx.Err() == nil {
		asked, answers := left, f.commitMarks(ctx, left)
		left = nil
		for i, answer := range answers {
			if answer == nil { // its leader or its bounds may have changed
				left = append(left, f.openedParts(asked[i].Span)...)
				continue
			}
			for _, member := range asked[i].Shard.Members() {
				if !slices.ContainsFunc(answer.Replicas, func(r *pb.ReplicaSums) bool { return r.Node == member.Node && r.Error == "" }) {
					behind[member.Node] = true
				}
			}
		}
		if len(left) > 0 {
			parallel.Sleep(ctx, openingPoll)
		}
	}
	for _, part := range left {
		for _, member := range part.Shard.Members() {
			behind[member.Node] = true
		}
	}
	return slices.Sorted(maps.Keys(behind))
}

func (f *follower) openedParts(span keys.Span) []*restore.Reading {
	return slices.Collect(restore.Readings(f.Layout(), span, func(t *pb.TableRecord) bool { return t.Job == f.job.Number && t.State != pb.TableRecord_DROPPING }))
}

// commitMarks has each part's replicas sum none of its keys. An answer is nil if its shard has given none.
func (f *follower) commitMarks(ctx context.Context, parts []*restore.Reading) []*pb.ChecksumResponse {
	answers := make([]*pb.ChecksumResponse, len(parts))
	var calls parallel.Group
	calls.SetLimit(marksPerNode * max(len(jobs.Get(f, (*health.View).Usable)), 1))
	for i, part := range parts {
		calls.Go(func() error {
			answers[i], _ = f.checksum(ctx, part.Shard, &pb.ChecksumRequest{Shard: part.Shard.Id, Start: part.Span.Start, End: part.Span.Start})
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return answers
}
