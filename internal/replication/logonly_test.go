package replication

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A longReplay is a group whose member c holds only the log. That log is of several slices, and its replay blocks twice:
// in the first slice until resume is called, and in the last until finish is.
type longReplay struct {
	*cluster
	a, b, late     *Group
	begun          atomic.Bool
	resume, finish func()
}

func newLongReplay(t *testing.T) *longReplay {
	t.Parallel()
	const first, last = 1, 8
	c := &longReplay{cluster: newCluster(t, 3, longBeat, func(c *cluster) { c.logOnly = "c" })}
	c.found(1, allKeys, "abc")
	for key := byte(first); key <= last; key++ {
		c.putLong(key, strings.Repeat("x", 100<<10))
	}
	c.awaitLeader(1, "a")
	c.eventually("all sleep", c.asleep)
	c.a, c.b, c.late = c.replica("a", 1).handle, c.replica("b", 1).handle, c.replica("c", 1).handle

	resumed, finished := make(chan struct{}), make(chan struct{})
	c.resume, c.finish = sync.OnceFunc(func() { close(resumed) }), sync.OnceFunc(func() { close(finished) })
	t.Cleanup(c.resume)
	t.Cleanup(c.finish)
	c.process("c").beforeApply.Store(new(func(command []byte) {
		switch command[1] {
		case first:
			c.begun.Store(true)
			<-resumed
		case last:
			<-finished
		}
	}))
	return c
}

func (c *longReplay) fill() { c.late.Fill(func([]byte) error { return nil }) }

// propose starts a write, and waits until it is in the mailbox of the late replica, which must be held or blocked.
func (c *longReplay) propose(key byte, value string) <-chan error {
	c.t.Helper()
	command := putCommand(key, value)
	outcome := proposeAside(c.a, command)
	c.awaitLetter(c.late, "the write arrives", func(m *raftpb.Message) bool {
		return slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return bytes.HasSuffix(e.Data, command) })
	})
	return outcome
}

func (c *longReplay) awaitCommit(what string, outcome <-chan error) {
	c.t.Helper()
	c.eventually(what, func() bool { return len(outcome) > 0 })
	c.check(<-outcome)
}

func TestWritesAreAcknowledgedDuringAReplay(t *testing.T) {
	c := newLongReplay(t)
	c.hold(c.b) // so that every write needs the late replica

	// The replay begins with no known leader, and its first message tells of a later commit.
	releaseLate := c.hold(c.late)
	outcome := c.propose(20, "before")
	releaseA := c.hold(c.a)
	releaseLate()
	c.awaitLetter(c.a, "it is acknowledged", func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp })
	releaseLate = c.hold(c.late)
	takeLetters(c.late) // any heartbeat, which would name the leader
	releaseA()
	c.awaitCommit("the first write commits", outcome)

	outcome = c.propose(21, "at the start")
	c.fill()
	releaseLate()
	c.awaitCommit("a write commits before the replay's first slice ends", outcome)

	c.eventually("the replay begins", c.begun.Load)
	outcome = c.propose(22, "during")
	c.resume()
	c.awaitCommit("a write commits before the replay's last slice ends", outcome)

	c.finish()
	c.awaitValue("c", 1, 22, "during")
}

func TestAVoteIsGivenDuringAReplay(t *testing.T) {
	c := newLongReplay(t)
	c.hold(c.a)
	c.fill()
	c.eventually("the replay begins", c.begun.Load)
	c.b.call(func() {
		r := c.b.replica
		r.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.leader), To: new(r.id), Term: new(r.term)})
	})
	c.hold(c.b)
	c.awaitLetter(c.late, "b asks for a vote", func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVote })
	c.resume()
	c.awaitLetter(c.b, "the vote is given before the replay's last slice ends", func(m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgVoteResp && !m.GetReject()
	})
}

// To show its tail, it would read the rest of its log again for each slice.
func TestAReplayShowsNoTailForLeaderlessReads(t *testing.T) {
	c := newLongReplay(t)
	c.fill()
	c.eventually("the replay begins", c.begun.Load)
	c.late.mu.Lock()
	defer c.late.mu.Unlock()
	if tail := c.late.confirming.tail; tail != nil {
		t.Errorf("it shows the entries from %d to %d", tail.applied, tail.end.index)
	}
}

// Each of these comes in the replay's first slice. A write that needs the replica follows, while the last is blocked.
func TestNothingFinishesAReplayInOnePiece(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(*replica){
		"an old order to take over": func(r *replica) {
			r.admit(&wire.Envelope{}, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
		},
		"a snapshot": func(r *replica) { r.offer(&arrival{header: &wire.SnapshotHeader{Fills: true}}) },
		"an emptied member's commit": func(r *replica) {
			r.learnCommit(&wire.Envelope{Emptied: true, Commit: r.log.last().index + 100})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLongReplay(t)
			c.fill()
			c.eventually("the replay begins", c.begun.Load)
			c.hold(c.b)
			c.late.post(func() { happen(c.late.replica) })
			outcome := c.propose(22, "during")
			c.resume()
			c.awaitCommit("a write commits before the replay's last slice ends", outcome)
		})
	}
}

func TestAFullDiskReplaysInSlices(t *testing.T) {
	c := newLongReplay(t)
	c.hold(c.b)
	c.process("c").full.Store(true)
	c.late.host.full.Store(true)
	c.fill()
	c.eventually("the replay begins", c.begun.Load)
	outcome := c.propose(22, "during")
	c.resume()
	c.awaitCommit("a write commits before the replay's last slice ends", outcome)
}

func TestTheLeadIsHandedOverOnlyAfterAReplay(t *testing.T) {
	c := newLongReplay(t)
	c.fill()
	c.eventually("the replay begins", c.begun.Load)
	outcome := c.propose(22, "during")
	c.resume()
	c.awaitCommit("a write commits", outcome)
	c.edit(1, func(w *Want) { w.Leader = c.late.Replica() })
	var next uint64
	c.eventually("a knows that c has its data, and should lead", func() (known bool) {
		c.a.call(func() {
			if r := c.a.replica; r.leadership != nil {
				known, next = !r.leadership.of(c.late.Replica()).logOnly && r.preferred() == c.late.Replica(), r.nextLeader()
			}
		})
		return known
	})
	if next != raft.None {
		t.Error("a would hand over in the middle of the replay")
	}
	c.finish()
	c.awaitLeader(1, "c")
}

func TestACheckpointBesideAFillRecordsNothingThatIsStillToBeReplayed(t *testing.T) {
	c := newLongReplay(t)
	recorded := make(chan uint64, 1)
	c.late.Fill(func([]byte) error {
		c.late.host.checkpoint([]*Group{c.late})
		c.late.post(func() { recorded <- c.late.replica.log.record.Applied })
		return nil
	})
	c.eventually("the replay begins", c.begun.Load)
	stall := &c.process("c").dataStall
	stall.Lock() // so that no later checkpoint ends
	c.resume()
	c.finish()
	index := <-recorded
	stall.Unlock()
	if index != origin.index {
		t.Errorf("entry %d is recorded as durable, though nothing was synced since the replay began", index)
	}
}
