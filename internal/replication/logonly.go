package replication

import "slices"

// This file is about a first member that starts before it has its data. See "Members that hold only
// the log" in doc.go.
//
// Such a replica applies changes of members, since the library will not campaign otherwise, and skips
// commands. Its stored applied index stays at the origin, so its log stays whole.

const (
	// logOnlyDelay is how many beats later than the others such a replica stands for election.
	logOnlyDelay = 3 * campaignGap
	// Its log is long once it passes longestWholeLog bytes, or is among the longest of a host on which all such logs
	// together pass allWholeLogs. Its owner should then fill it soon. At half as much again it also asks for a snapshot.
	longestWholeLog = 16 << 20
	allWholeLogs    = 512 << 20
	// At fullLogRatio times that, it is sent no more commands that grow until it has its data: see full.go.
	fullLogRatio = 4
	// replaySlice is how many bytes of its log it applies between messages once it has its data. Its group may need its
	// acknowledgements meanwhile.
	replaySlice = 128 << 10
)

// Fill gives a replica that holds only the log its data, without blocking. It calls attach, which
// must give the machine the data and State that the other founders began with, and then applies the log. It
// does nothing if the replica has data already, as it has after a snapshot. After an error it goes on without data.
func (g *Group) Fill(attach func(state []byte) error) {
	g.postQuietly(func() { g.replica.fill(attach) })
}

// ReopenLogOnly starts a stored replica whose Checkpointer has lost its checkpoint. It holds only the log for this
// run, unless it is sent a snapshot. The owner should replace it once the group can spare its vote.
func (h *Host) ReopenLogOnly(group, replica uint64, m Machine) (*Group, error) {
	return h.reopen(name{group, replica}, launch{machine: m, stored: true, noCheckpoint: true})
}

func (r *replica) logOnly() bool { return r.log.record.LogOnly }

func (r *replica) fill(attach func(state []byte) error) {
	if !r.active() || !r.logOnly() || r.log.dataless() {
		return
	}
	r.flushAll()
	r.log.reading.release()
	if err := attach(r.log.record.State); err != nil {
		r.logger().Debug("cannot attach the data yet", "error", err)
		return
	}
	if r.staging != nil {
		r.staging.abandon()
	}
	r.replayFrom(r.log.record.Applied, r.log.record.State, nil)
}

// replayFrom stores that the machine has the data as of a committed entry, and has it given the later ones. staged may be nil.
func (r *replica) replayFrom(index uint64, state []byte, staged Staged) {
	r.syncData()
	record := r.log.record
	r.replayEnd, record.Dataless = r.log.applied, false
	record.LogOnly, record.Applied, record.State, r.log.applied, r.log.restated = false, index, state, index, restated{}
	r.g.noteProgress(r.log.hard.commit, index)
	r.storeFilled(staged)
	// After a snapshot the log is cut even if nothing is left to apply. Otherwise only a command has it cut, as on the other founders.
	if staged != nil {
		r.host.checkpoints.note(r, 0)
	}
	if r.node != nil {
		r.startNode() // which is given the committed entries again
		r.helloAll()
	}
	r.publish()
}

// replaying reports whether the replica is applying entries that it had skipped.
func (r *replica) replaying() bool { return r.log.applied < r.replayEnd }

// wantsSnapshot reports whether the replica asks its leader for a snapshot as its data.
func (r *replica) wantsSnapshot() bool {
	return r.logOnly() && (r.overlongLog || r.log.dataless() || r.want != nil && r.want.Snapshot)
}

// sendWantedSnapshots answers the members that have asked. One that is not filled by that asks again.
func (r *replica) sendWantedSnapshots() {
	for _, s := range r.roster().Seats {
		if f := r.leadership.of(s.Id); f.wantsSnapshot && r.live(s.Id) && !r.logOnly() {
			r.beginSnapshot(s.Id)
		}
	}
}

// fillFrom takes the data of a snapshot that the Raft node has ignored, because the log reaches past it. The log
// stays as it is, so a crash here leaves a member that holds only the log, as before.
func (r *replica) fillFrom(a *arrival) {
	index, staged := a.message.GetSnapshot().GetMetadata().GetIndex(), a.staged
	r.flushAll()
	if !a.header.Fills || !r.logOnly() || index > r.log.hard.commit || index < r.log.record.BaseIndex {
		return
	}
	r.log.reading.release()
	a.staged, a.failure = nil, staged.Install(index)
	if a.failure == nil {
		r.replayFrom(index, a.header.State, staged)
	} else if durable, ok := staged.(DurableStaged); ok {
		durable.Discard()
	}
}

// limitWholeLogs marks the members that hold only the log, if their logs are long, too long or full: each by itself,
// or all together for the given bytes.
func limitWholeLogs(groups []*Group, most int64) {
	groups, sizes := wholeLogs(groups)
	most = min(most, allWholeLogs)
	long, tooLong := min(longestWholeLog, fairLimit(sizes, most)), min(longestWholeLog*3/2, fairLimit(sizes, most*3/2))
	limit := min(longestWholeLog*fullLogRatio, fairLimit(sizes, most*fullLogRatio))
	for i, g := range groups {
		if sizes[i] > long {
			g.post(func() {
				r := g.replica
				r.longLog, r.overlongLog = true, r.overlongLog || sizes[i] > tooLong
				r.logFull = r.logFull || sizes[i] > limit
				if r.overlongLog {
					r.tellLeader()
				}
			})
		}
	}
}

// wholeLogs returns the groups that hold only the log, and the bytes of each one's entries.
func wholeLogs(groups []*Group) ([]*Group, []int64) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *Group) bool { return !g.Status().LogOnly })
	sizes, _ := logSizes(groups)
	return groups, sizes
}

// WholeLogBytes returns the size of all the logs of the members that hold only the log, and that of the longest.
func (h *Host) WholeLogBytes() (total, longest int64) {
	_, sizes := wholeLogs(h.replicas())
	for _, size := range sizes {
		total, longest = total+size, max(longest, size)
	}
	return total, longest
}
