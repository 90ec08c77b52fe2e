package restore

import (
	"time"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// Rates are taken over as long as the job has left, but at least leastSpan, and a node's over nodeSpan.
	leastSpan = 8 * time.Second
	nodeSpan  = 4 * time.Second

	// Replicas count as sharing once peers bring sharingShare of what the store does.
	sharingShare = 0.5
	// Followers are trusted to gain on their leaders, but only at catchUp times their present rate.
	catchUp = 1.25
	// copyTail is the seconds from the leaders' last byte until their followers have it too.
	copyTail = 0.5
	// staleness is the mean age, in seconds, of what a node last said that it had fetched.
	staleness = 0.25
	// leastTail is the seconds by which the last node may always end after the others.
	leastTail = 0.6

	// The store's request rate is the limit once it refuses throttledShare as many as it answers.
	throttledShare = 0.02
	// Larger files then raise the bytes a second, but only until some other limit, which is not
	// known. They are trusted to rise by mostGain.
	mostGain = 4
)

// timeLeft returns the seconds that a loading job has left, or -1. It divides what is left of the
// resource that limits the job by the rate at which the job gets it.
func timeLeft(v *health.View, job *pb.JobRecord) float64 {
	flow := v.Flow(job.Number)
	rates, known := v.Rates(job.Number, 0)
	if !known || !v.Informed() {
		return timeLeftAtMeanRate(v, job)
	}
	// The further off the end, the longer the past that predicts it, so that hours do not jump about.
	span := min(float64(flow.Left)/(rates.Store+rates.Peers), pb.Seconds(job.PlannedMs, v.Now.UnixMilli())/2)
	rates, _ = v.Rates(job.Number, max(leastSpan, time.Duration(span*float64(time.Second))))

	left, files := float64(flow.Left)/(rates.Store+rates.Peers), flow.FilesLeft
	sharing := rates.Peers > sharingShare*rates.Store && rates.Store > 0
	if sharing {
		left, files = max(float64(flow.LedLeft)/rates.Store+copyTail, left/catchUp), flow.LedFilesLeft
	}
	switch {
	case rates.Answered > 0 && rates.Throttled > throttledShare*rates.Answered:
		return max(float64(files)/rates.Answered+copyTail, left/mostGain)
	case sharing:
		return left
	}
	return lastNode(v, job, left)
}

// lastNode returns when the last node will end, given when they would as one pool. Work moves to
// whichever node will finish it soonest, but only in whole shards.
func lastNode(v *health.View, job *pb.JobRecord, pool float64) float64 {
	var latest, total, nodes float64
	for _, n := range v.Usable() {
		status := v.Status(n.Name)
		if rate, known := status.RateOver(nodeSpan); known && rate > 0 && status.Left[job.Number] > 0 {
			latest, total, nodes = max(latest, float64(status.Left[job.Number])/rate), total+rate, nodes+1
		}
	}
	if nodes == 0 {
		return pool
	}
	shard := float64(job.Bytes) / float64(job.Shards) / (total / nodes)
	end := max(pool, min(latest-staleness, pool+max(shard/2, leastTail)))
	// A slow node keeps what no other would finish sooner, and so may end up to a shard after them.
	kept := end
	for _, name := range job.ExemptNodes {
		status := v.Status(name)
		if rate, current := status.Rate(); current && rate > 0 {
			if own := float64(status.Left[job.Number])/rate - staleness; own < end+shard+margin {
				kept = max(kept, own)
			}
		}
	}
	return kept
}

// timeLeftAtMeanRate is for a leader that has not measured rates yet. The nodes that it has heard
// from stand in for the others.
func timeLeftAtMeanRate(v *health.View, job *pb.JobRecord) float64 {
	left, heard := float64(v.Flow(job.Number).Left), v.Usable()
	if !v.Informed() && len(heard) > 0 {
		var theirs int64
		for _, n := range heard {
			theirs += v.Status(n.Name).Left[job.Number]
		}
		left = min(left, float64(theirs)*float64(len(heard)+len(v.Absent()))/float64(len(heard)))
	}
	done, elapsed := catalog.Copies*float64(job.Bytes)-left, pb.Seconds(job.PlannedMs, v.Now.UnixMilli())
	if job.BytesSealed == 0 || done <= 0 || elapsed < nodeSpan.Seconds() {
		return -1
	}
	return left / done * elapsed
}
