package health

import (
	"time"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A rebuilt catalog discards a restored shard whose disks all say that it is unpublished, and nodes hear of a publishing
// only after the catalog has stored it. Until most replicas have stored it too, a shard is publishing, and the leader
// tells nobody that its tables are ready. A new leader counts every published shard of a running job so, until it has heard.

// PublishingTime is how long a shard may be publishing before its tables count as unavailable.
const PublishingTime = 3 * time.Second

// inheritPublishing is for a shard that a new leader finds.
func (v *View) inheritPublishing(s *pb.Shard) {
	if job := v.Job(s.Job); job != nil && job.State == pb.JobRecord_RUNNING && s.Published && s.Unconfirmed == nil {
		v.publishing[s.Id] = v.grace
	}
}

// followPublishing is for a change to a shard's record.
func (v *View) followPublishing(before, after *pb.Shard) {
	switch {
	case after == nil:
		delete(v.publishing, before.Id)
	case before != nil && !before.Published && after.Published && after.Job != 0:
		v.publishing[after.Id] = v.Now
		v.notePublished(after)
	}
}

// notePublished ends a shard's publishing once most replicas have stored it, or one has and no other is known not to.
func (v *View) notePublished(s *pb.Shard) {
	if _, publishing := v.publishing[s.Id]; !publishing {
		return
	}
	stored, unaware := 0, 0
	for _, r := range s.Members() {
		switch report := v.lastReport(s, r); {
		case report.GetUnpublished():
			unaware++
		case report != nil && (report.State == pb.ReplicaReport_RUNNING || report.State == pb.ReplicaReport_RECOVERING):
			stored++
		}
	}
	if stored > catalog.Copies/2 || stored > 0 && unaware == 0 {
		delete(v.publishing, s.Id)
	}
}

// PublishingCount returns a number that falls whenever a report ends a shard's publishing.
func (v *View) PublishingCount() int { return len(v.publishing) }

// Publishing reports whether a shard is publishing, and whether it has been for longer than PublishingTime. A lost one is not.
func (v *View) Publishing(shard uint64) (publishing, overdue bool) {
	since, publishing := v.publishing[shard]
	publishing = publishing && v.Shard(shard) != nil && !v.Lost(v.Shard(shard))
	return publishing, publishing && v.Now.Sub(since) > PublishingTime
}

// PublishingShards returns the ids of all the shards that are publishing.
func (v *View) PublishingShards() (shards []uint64) {
	for id := range v.publishing {
		if publishing, _ := v.Publishing(id); publishing {
			shards = append(shards, id)
		}
	}
	return shards
}

// PublishingIn returns the ids of the shards that are publishing and have keys of span.
func (v *View) PublishingIn(span keys.Span) (shards []uint64) {
	if len(v.publishing) > 0 {
		for s := range v.ShardsIn(span) {
			if publishing, _ := v.Publishing(s.Id); publishing {
				shards = append(shards, s.Id)
			}
		}
	}
	return shards
}
