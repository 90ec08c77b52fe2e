package coordinator

import (
	"context"
	"slices"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// publishingNote explains a table that the catalog has reported and its nodes have not: see health.View.Publishing.
const publishingNote = "its nodes have yet to store that it is restored"

// awaitPublished waits until each of these shards has ended its publishing or is overdue, and reports whether all have ended.
func (l *leader) awaitPublished(ctx context.Context, shards []uint64) (all bool, err error) {
	if all = true; len(shards) == 0 {
		return true, nil
	}
	err = l.await(ctx, func() bool {
		if l.ctx.Err() != nil {
			return false // the view no longer follows the catalog
		}
		shards = slices.DeleteFunc(shards, func(id uint64) bool {
			publishing, overdue := l.view.Publishing(id)
			all = all && !overdue
			return !publishing || overdue
		})
		return len(shards) == 0
	})
	return all, err
}

// awaitJobPublished holds back an answer that counts a restore's tables as done, which the caller has already made.
func (l *leader) awaitJobPublished(ctx context.Context, job *pb.JobRecord) error {
	unlock := l.rlock()
	var shards []uint64
	if job.Backup == nil && catalog.Loaded(job) {
		shards = slices.DeleteFunc(l.view.PublishingShards(), func(id uint64) bool { return l.view.Shard(id).GetJob() != job.Number })
	}
	unlock()
	_, err := l.awaitPublished(ctx, shards)
	return err
}
