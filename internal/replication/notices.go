package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A write takes four messages until it is committed, and four more after that: a notice of the commit to each follower, and their
// answers. No client waits for those, and on a small machine a packet costs more than all that it carries. So they stay in the peer's
// queue, in order, until a frame leaves anyway. To Raft that looks like a slow network, so none of this affects safety.

// In beats.
const (
	// noticeWait bounds a notice's wait. Until it arrives, the follower could serve that key only with a leader's help.
	noticeWait = 0.2
	// answerWait covers that, and the answer's wait for the next frame of an idle link.
	answerWait = frameEvery + 1
)

// followersMayWait reports whether entries are only a few small puts. Anything else may be a step that other work waits for.
func (r *replica) followersMayWait(committed []*raftpb.Entry) bool {
	size := 0
	for _, e := range committed {
		if size += len(e.Data); size > frameBytes || r.host.config.Grows == nil || !r.grows(e) {
			return false
		}
	}
	return size > 0
}

// isNoticeOrAnswer reports whether a message is an append that only carries the commit index, or accepts one.
func (r *replica) isNoticeOrAnswer(m *raftpb.Message) bool {
	if r.leadership == nil {
		return m.GetType() == raftpb.MsgAppResp && !m.GetReject()
	}
	f := r.leadership.of(m.GetTo())
	return m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 && f.State == tracker.StateReplicate && !f.MsgAppFlowPaused
}

func areNotices(letters []letter) bool {
	return len(letters) > 0 && !slices.ContainsFunc(letters, func(l letter) bool { return !l.Unhurried })
}

// sendUnhurried queues a notice, or the answer to one.
func (r *replica) sendUnhurried(m *raftpb.Message) {
	e, p := r.wrap(m), r.peers[r.nodes[m.GetTo()]]
	e.Unhurried = p != nil && !p.local()
	if r.send(m.GetTo(), e) && e.Unhurried && r.leadership != nil {
		r.leadership.answers = alarm{due: r.host.env.now().Add(r.host.span(answerWait))}
		p.sendSoon()
	}
}

// reviewNotices ends a leader's wait for answers once it has them, or they are late. It nudges no follower for them meanwhile.
func (r *replica) reviewNotices() {
	l := r.leadership
	owes := func(s *wire.Seat) bool { return s.Id != r.id && l.of(s.Id).commit < r.log.hard.commit }
	if !r.host.env.now().Before(l.answers.due) || !slices.ContainsFunc(r.roster().Seats, owes) {
		l.answers = alarm{}
	}
}

// sendSoon has a frame leave within noticeWait.
func (p *peer) sendSoon() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopWait == nil {
		p.stopWait = p.host.env.after(p.host.span(noticeWait), p.wake.Send)
	}
}

// endWaitLocked is called when the queue is taken.
func (p *peer) endWaitLocked() {
	if p.stopWait != nil {
		p.stopWait()
		p.stopWait = nil
	}
}
