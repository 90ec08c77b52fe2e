package load

import (
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// Whether the store is the limit is one fact about the whole job, so the leading coordinator decides whether replicas share
// downloads, from what all nodes receive. A node shares by itself only while the store refuses it, or cannot be reached.

// refusalMemory is how long a node goes on sharing after the store has begun to serve it freely again.
const refusalMemory = 3 * time.Second

// sharing is how a job stands with that decision on this node.
type sharing struct {
	ordered pb.Sharing    // never undecided once the job has an order
	refused time.Duration // what is left of refusalMemory
	// unaided says that the order wants the store kept busy, and that the node had nothing to read. It then reads any file.
	unaided bool

	micros, waitingMicros int64 // as in pb.Intake
}

// follow takes the leader's order. A new leader, or one of an earlier release, leaves the last verdict as it is.
func (s *sharing) follow(order pb.Sharing) {
	if order == pb.Sharing_SHARING_UNDECIDED {
		if order = pb.Sharing_SHARING_OFF; s.ordered.HasVerdict() {
			order = pb.Sharing_SHARING_ON
		}
	}
	s.ordered, s.unaided = order, s.unaided && order == s.ordered
}

// tick notes what happened in a tick, and what held the job up.
func (s *sharing) tick(t sample, limit pb.JobReport_Limit) {
	if s.refused = max(s.refused-t.Time, 0); t.Throttled || t.Failing {
		s.refused = refusalMemory
	}
	// A node that is behind its peers has no files of its own, and a paused job would take that for a slow store.
	ownLimit := limit == pb.JobReport_DISK || limit == pb.JobReport_PROCESSOR
	if !t.Hungry && (s.ordered == pb.Sharing_SHARING_LOOSELY || s.ordered == pb.Sharing_SHARING_PAUSED && !ownLimit) {
		s.unaided = true
	}
	if s.micros += t.Time.Microseconds(); t.Hungry && (limit == pb.JobReport_LINK || limit == pb.JobReport_STORE) {
		s.waitingMicros += t.Time.Microseconds()
	}
}

// intake returns what the leader decides by, or nil if the job does not follow its decision now.
func (j *job) intake() *pb.Intake {
	s := j.sharing
	if j.order.Source != api.Source_SOURCE_AUTO || s.refused > 0 {
		return nil
	}
	return &pb.Intake{Sharing: s.ordered, StoreBytes: j.ticked.store, PeerBytes: j.ticked.peers, Micros: s.micros, WaitingMicros: s.waitingMicros}
}

// mode returns whether a running job shares downloads.
func (j *job) mode() pb.Sharing {
	switch source := j.order.Source; {
	case source == api.Source_SOURCE_STORE && !j.stranded: // a stranded node would hold up the whole job
		return pb.Sharing_SHARING_OFF
	case source != api.Source_SOURCE_AUTO || j.sharing.refused > 0:
		return pb.Sharing_SHARING_ON
	}
	return j.sharing.ordered
}

// copiesFromPeers reports whether the job copies the files that peers have.
func (j *job) copiesFromPeers() bool { return j.runs() && j.mode().Copies() }

// storeLimits reports whether the job shares downloads, and not only for a trial.
func (j *job) storeLimits() bool { return j.runs() && j.mode().HasVerdict() }

// shares reports whether the job's replicas divide the reading of the store among them.
func (j *job) shares() bool {
	return (j.copiesFromPeers() || j.storeLimits()) && (!j.sharing.unaided || j.mode() != j.sharing.ordered)
}

// sparesStore reports whether late replicas of sealed shards are better sent as snapshots. That is never undone, so it takes
// the word of the operator or of the store itself, a gain that leaves the leader no doubt, or a long crawl.
func (j *job) sparesStore() bool {
	if j.runs() && j.crawl.lasts() && j.order.Source != api.Source_SOURCE_STORE {
		return true
	}
	return j.storeLimits() && (j.order.Source == api.Source_SOURCE_PEERS || j.throttle.Rate() > 0 || j.mode() == pb.Sharing_SHARING_FULLY)
}
