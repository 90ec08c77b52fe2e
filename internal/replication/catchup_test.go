package replication

import (
	"context"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// hold stops a replica between two rounds, so that its mail gathers, until release is called.
func (c *cluster) hold(g *Group) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	g.post(func() {
		close(held)
		<-released
	})
	<-held
	release = sync.OnceFunc(func() { close(released) })
	c.t.Cleanup(release)
	return release
}

// loseLetters empties a held replica's mailbox, once a letter with entries is in it.
func (c *cluster) loseLetters(g *Group) {
	c.eventually("entries arrive", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		if !slices.ContainsFunc(g.mail.letters, func(l letter) bool { return len(l.message().GetEntries()) > 0 }) {
			return false
		}
		for _, l := range g.mail.letters {
			g.host.inbound.give(l.size())
		}
		g.mail.letters = nil
		return true
	})
}

// A follower ignores the commit index of a probe that starts below its own, and the library
// counts that index as sent. It relies on regular heartbeats to make up for this.
func TestAFollowerLearnsTheCommitIndexOfARepeatedProbe(t *testing.T) {
	c := three(t, 3, realBeat)
	c.eventually("all sleep", c.asleep)
	a, b, late := c.replica("a", 1).handle, c.replica("b", 1).handle, c.replica("c", 1).handle
	probe := func() {
		a.call(func() {
			r := a.replica
			r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: new(r.id), Term: new(r.term)})
		})
		a.call(func() {}) // the round that sends it
	}
	releaseLate := c.hold(late)
	a.call(func() { a.replica.lostTouch(3) })
	c.put(2, "second")
	c.loseLetters(late)

	releaseB := c.hold(b)
	_, before := c.logOf("a", 1)
	go func() { _, _ = a.Propose(context.Background(), putCommand(3, "third")) }()
	c.eventually("a logs the third write", func() bool { _, last := c.logOf("a", 1); return last > before })
	probe() // both writes, with the first committed
	releaseB()
	c.awaitValue("a", 1, 3, "third")
	probe() // both again, with both committed
	releaseLate()
	c.awaitValue("c", 1, 3, "third")
	c.eventually("all sleep again", c.asleep)
}

func (l letter) message() *raftpb.Message {
	m := new(raftpb.Message)
	_ = proto.Unmarshal(l.GetRaft(), m)
	return m
}
