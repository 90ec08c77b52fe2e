package replication

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// After a restart each replica needs an answer from each other member (recovery.go), and nearly all of those equal what the
// replica would answer itself. So a host asks a peer once for a settlement: a digest of its answer about each group that they share.
// A replica whose own answer has the same digest knows the peer's answer, and any other asks for it.
//
// A settlement is as good as the answers that it stands for, so the rules of recovery are the same:
//  1. It is made only when they could be: once the peer has durably met this run, and so refuses all earlier ones.
//  2. It names this run of the host, and serves only replicas that have been silent since that began.

// settlement is what a host has of a peer's. It is guarded by the peer's lock.
type settlement struct {
	asked   bool              // since envelopes were last lost
	digests map[uint64]uint64 // by group, until it is used; nil until the settlement has come
}

func digestOf(answer *wire.Answer) uint64 {
	sum := sha256.Sum256(encode(answer))
	return binary.BigEndian.Uint64(sum[:])
}

// settledAnswer returns a node's answer if its settlement shows it, or whether that settlement has yet to come.
func (r *replica) settledAnswer(node string) (_ *wire.Answer, pending bool) {
	p := r.peers[node]
	if !r.settles || p == nil || p.local() {
		return nil, false
	}
	digest, found, pending := p.takeDigest(r.log.group)
	if !found {
		return nil, pending
	}
	if own := r.g.answer(); own != nil && digestOf(own) == digest {
		return own, false
	}
	return nil, false
}

// takeDigest removes a group's digest from the peer's settlement. If that has yet to come, it asks for it.
func (p *peer) takeDigest(group uint64) (digest uint64, found, pending bool) {
	p.mu.Lock()
	s := &p.settlement
	digest, found = s.digests[group]
	delete(s.digests, group)
	pending = s.digests == nil && p.read.Load() != noReceipts // a release without receipts makes no settlements either
	ask := pending && !s.asked
	s.asked = true
	p.mu.Unlock()
	if ask {
		p.send(&wire.Envelope{Kind: wire.Envelope_SETTLE, Run: p.host.incarnation})
	}
	return digest, found, pending
}

// answerAll sends a peer its settlement. The peer asks about any group that is left out.
func (h *Host) answerAll(from *peer, question *wire.Envelope) {
	ready, unaccounted := from.mayBeAnswered()
	if !ready {
		return
	}
	s := &wire.Settlement{Unaccounted: unaccounted}
	from.mu.Lock()
	for g := range from.watchers {
		s.Groups = append(s.Groups, g.group)
	}
	from.mu.Unlock()
	slices.Sort(s.Groups)
	for _, group := range s.Groups {
		s.Digests = append(s.Digests, digestOf(h.answerAbout(group)))
	}
	reply := &wire.Envelope{Kind: wire.Envelope_SETTLED, Run: question.Run, Settlement: s}
	if !from.send(reply) {
		s.Groups, s.Digests = nil, nil // a full queue refuses bulk, and tells nobody
		from.send(reply)
	}
}

// takeSettlement keeps the first settlement that the peer has made for this run.
func (p *peer) takeSettlement(e *wire.Envelope) {
	s := e.Settlement
	if e.Run != p.host.incarnation || len(s.GetGroups()) != len(s.GetDigests()) {
		return
	}
	if s.GetUnaccounted() {
		p.host.DistrustWitnesses()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.settlement.digests != nil {
		return
	}
	p.settlement.digests = make(map[uint64]uint64, len(s.GetGroups()))
	for i, group := range s.GetGroups() {
		p.settlement.digests[group] = s.Digests[i]
	}
	p.wakeWatchersLocked()
}
