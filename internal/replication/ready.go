package replication

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file drives the Raft library. The library expects regular heartbeats to make up for
// whatever a follower missed or ignored. Here needsNudge must name each such case instead.

// raftConfig describes a node that is ticked only to make a leader send heartbeats, and so
// never times out by itself.
func (r *replica) raftConfig() *raft.Config {
	applyAtOnce := uint64(4 << 20)
	if r.replaying() {
		applyAtOnce = r.host.replaySlice
	}
	return &raft.Config{
		ID: r.id, Storage: r.log, Applied: r.log.applied, Logger: raftLogger{},
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: applyAtOnce, MaxUncommittedEntriesSize: 64 << 20,
		MaxInflightMsgs: 64, MaxInflightBytes: 8 << 20,
		// reconfigure allows one change at a time. The library's check also counts a change that it
		// dropped, and then silently turns the next try into an empty entry.
		DisableConfChangeValidation: true,
	}
}

// startNode makes a follower from what is stored.
func (r *replica) startNode() {
	node, err := raft.NewRawNode(r.raftConfig())
	must(err)
	r.node, r.term = node, r.log.hard.term
	r.observe()
}

// flush stores, sends and applies what the Raft node has ready, and reports whether
// it had anything.
func (r *replica) flush() bool {
	if r.node == nil || !r.node.HasReady() {
		return false
	}
	defer r.applying.release()
	if next := r.log.applied + 1; next <= r.node.BasicStatus().GetCommit() {
		r.awaitTurnFor(next) // before Ready reads it
	}
	ready := r.node.Ready()
	r.trackProposals(ready.Entries)
	for _, entry := range ready.Entries {
		if isConfig(entry) {
			_, roster := decodeMove(entry)
			must(r.host.runs.learn(roster))
		}
	}
	hard := r.log.hard
	if ready.HardState != nil {
		hard = hardState{ready.GetTerm(), ready.GetVote(), ready.GetCommit()}
		r.noteAhead(hard.commit)
	}
	var unreachable []uint64
	if r.leadership != nil && len(ready.Entries) > 0 && hard.term == r.log.hard.term {
		unreachable = r.sendBeforeSync(ready, hard.commit)
		ready.Messages = nil
	}
	switch {
	case !raft.IsEmptySnap(ready.Snapshot):
		r.log.reading.release()
		r.applying.release()
		r.install(ready.Snapshot.Metadata, hard)
	case ready.MustSync:
		r.write(pebble.Sync, func(b *pebble.Batch) {
			r.log.append(b, ready.Entries, r.host.config.piecesOf)
			r.log.hard = hard
			r.log.putHard(b)
		})
		r.host.noteAppended(ready.Entries)
	default:
		r.log.hard = hard
	}
	r.unsynced = position{}
	r.publish()
	r.g.noteProgress(r.log.hard.commit, r.log.applied)
	unreachable = append(unreachable, r.sendAll(ready.Messages, ready.CommittedEntries...)...)
	clear(ready.Messages) // frees their entries
	if r.leadership == nil && len(ready.CommittedEntries) > 0 {
		r.reviewTail() // the log may have grown, and applying may never return
	}
	r.log.reading.release()
	r.applyAll(ready.CommittedEntries)
	r.g.noteProgress(r.log.hard.commit, r.log.applied)
	r.node.Advance(ready)
	for _, id := range unreachable {
		r.node.ReportUnreachable(id)
	}
	r.observe()
	return true
}

// sendBeforeSync sends a leader's messages, so that its followers sync their new entries while it does.
//
// A follower may acknowledge those entries, lose its disk and ask this host for its position, all before
// the sync ends. So that position includes them first. The leader counts no acknowledgement until its own
// sync has ended, so it holds whatever it commits.
func (r *replica) sendBeforeSync(ready raft.Ready, commit uint64) (unreachable []uint64) {
	last := ready.Entries[len(ready.Entries)-1]
	r.unsynced = position{last.GetTerm(), last.GetIndex()}
	r.publish()
	r.g.noteProgress(commit, r.log.applied)
	unreachable = r.sendAll(ready.Messages)
	clear(ready.Messages) // frees their entries
	r.log.reading.release()
	return unreachable
}

// flushAll flushes until nothing is left but the rest of a replay, which only rounds go on with. The first flush
// has stored and sent all that the messages so far call for.
func (r *replica) flushAll() {
	for r.flush() && !r.replaying() {
	}
}

// observe notices a change of role, term or leader. It follows every call that can make one.
func (r *replica) observe() {
	role, term, leader := raft.StateFollower, r.log.hard.term, raft.None
	if r.node != nil {
		status := r.node.BasicStatus()
		role, term, leader = status.RaftState, status.GetTerm(), status.Lead
	}
	newRole, newTerm, newLeader := role != r.role, term != r.term, leader != r.leader
	r.role, r.term, r.leader = role, term, leader
	if newRole || newTerm {
		r.resetGate()
	}
	if r.leadership != nil && (role != raft.StateLeader || newTerm) {
		r.endLeadership()
	}
	if r.leadership == nil && role == raft.StateLeader {
		r.beginLeadership()
	}
	if newLeader && leader != raft.None && r.peers[r.nodes[leader]] == nil {
		r.watchPeers()
	}
	if newTerm && leader == raft.None && r.node != nil {
		// An election is under way, and needs time for its syncs.
		r.electAlarm.due, r.electAlarm.queued = r.host.env.now().Add(r.backoff(max(r.electAlarm.rings, 1)+1)), false
	}
}

// raftLogger turns the library's panics into faults. Its chatter is dropped, since
// thousands of groups would drown the log.
type raftLogger struct{}

func (raftLogger) Debug(...any)                   {}
func (raftLogger) Debugf(string, ...any)          {}
func (raftLogger) Info(...any)                    {}
func (raftLogger) Infof(string, ...any)           {}
func (raftLogger) Warning(...any)                 {}
func (raftLogger) Warningf(string, ...any)        {}
func (raftLogger) Error(...any)                   {}
func (raftLogger) Errorf(string, ...any)          {}
func (l raftLogger) Fatal(v ...any)               { l.Panic(v...) }
func (l raftLogger) Fatalf(text string, v ...any) { l.Panicf(text, v...) }
func (l raftLogger) Panic(v ...any)               { l.Panicf("%s", fmt.Sprint(v...)) }
func (raftLogger) Panicf(text string, v ...any)   { must(fmt.Errorf("raft: "+text, v...)) }

func isConfig(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
