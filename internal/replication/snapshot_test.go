package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// crashInInstall cuts node's power in the install that cause leads to, and returns its disk.
func (c *cluster) crashInInstall(node string, dataSynced bool, cause func()) *vfs.MemFS {
	disks := make(chan *vfs.MemFS, 1)
	hook := func(p *process) {
		c.onInstall.Store(nil)
		p.off.Store(true)
		if dataSynced {
			c.check(p.host.config.SyncData())
		}
		disks <- memdisk.Clone(p.fs, vfs.CrashCloneCfg{})
	}
	c.onInstall.Store(&hook)
	cause()
	c.eventually("an install begins", func() bool { return len(disks) > 0 })
	c.powerOff(node)
	return <-disks
}

// interruptVoter has c miss a write to key 2, and crash while it installs the snapshot that brings it.
func (c *cluster) interruptVoter(dataSynced bool) *vfs.MemFS {
	disk := c.powerOff("c")
	c.put(2, "missed")
	for _, node := range []string{"a", "b"} {
		c.awaitValue(node, 1, 2, "missed")
		r := c.replica(node, 1).handle.replica
		r.g.call(func() {
			r.syncData()
			r.matchedByAll = r.log.applied
			r.recordDurable(r.log.applied)
		})
	}
	return c.crashInInstall("c", dataSynced, func() { c.boot("c", disk) })
}

func TestAJoinerOutlivesACrashInItsInstall(t *testing.T) {
	c := three(t, 4)
	disk := c.crashInInstall("d", false, func() { c.replace(1, 3, "d") })
	stored := c.boot("d", disk).host.Stored()
	if len(stored) != 1 || !stored[0].Empty || rangeOf(stored[0].Installing) != allKeys {
		t.Fatalf("d stores %+v", stored)
	}
	c.eventually("the group is whole", c.whole)
	c.awaitValue("d", 1, 1, "first")
}

func TestAVoterOutlivesACrashInItsInstall(t *testing.T) {
	for step, dataSynced := range map[string]bool{"data lost": false, "data synced": true} {
		for fault, lost := range map[string]string{"the leader remembers it": "", "the leader is lost": "a", "a follower is lost": "b"} {
			t.Run(step+", "+fault, func(t *testing.T) {
				c := three(t, 4)
				disk := c.interruptVoter(dataSynced)
				c.put(3, "later")
				if lost != "" {
					c.powerOff(lost)
					c.edit(1, func(w *Want) { w.Gone = []string{lost} })
					c.replace(1, uint64(lost[0]-'a'+1), "d")
				}
				again := c.crashInInstall("c", dataSynced, func() { c.boot("c", disk) })
				c.boot("c", again)
				c.eventually("the group is whole", c.whole)
				for key, value := range map[byte]string{1: "first", 2: "missed", 3: "later"} {
					c.expect(key, value)
					c.awaitValue("c", 1, key, value)
				}
			})
		}
	}
}

// No witness is left that holds the write, so c's own floor alone protects it.
func TestAnEmptiedVoterDoesNotVoteForLessThanItAcknowledged(t *testing.T) {
	c := three(t, 3)
	old := c.copyDisk("b")
	c.put(1, "second")
	c.awaitValue("c", 1, 1, "second")
	disk := c.interruptVoter(false)
	c.powerOff("a")
	c.powerOff("b")
	c.edit(1, func(w *Want) { w.Gone = []string{"a"} })
	c.boot("b", old)
	c.boot("c", disk)
	c.awaitWaitingFor("b", "c")
	c.always("b and c elect nobody", c.noLeader("b", "c"))
}

func TestRecoveryKeepsAReplicasOwnFloor(t *testing.T) {
	own := position{2, 9}
	c := &recovery{self: Member{1, "a"}, floor: own, answers: map[string]*wire.Answer{"b": {Term: 2, LogTerm: 2, LogIndex: 5}}}
	if v := c.judge(&Want{Gen: 1, Members: membersOn("ab")}, nil); v.admits(position{2, 8}) || !v.admits(own) {
		t.Fatalf("the verdict is %+v", v)
	}
}

func TestAnEmptiedReplicaDoesNotGoBackAcrossAnEffect(t *testing.T) {
	r := &replica{log: &raftLog{record: &wire.Record{Installing: []byte("merged"), FloorTerm: 2, FloorIndex: 9}}}
	for _, test := range []struct {
		index uint64
		state string
		want  bool
	}{{8, "apart", true}, {8, "merged", false}, {9, "merged", false}, {10, "split", false}} {
		a := &arrival{
			header:  &wire.SnapshotHeader{State: []byte(test.state)},
			message: &raftpb.Message{Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &test.index}}},
		}
		if got := r.goesBack(a); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

// A Checkpointer keeps its later checkpoint, so a log that began before it would not lead up to it.
func TestAnEmptiedCheckpointerDoesNotGoBackBeforeItsCheckpoint(t *testing.T) {
	m := new(counter)
	r := &replica{machine: m, log: &raftLog{record: &wire.Record{Installing: []byte{}, FloorTerm: 2, FloorIndex: 9}}}
	for _, test := range []struct {
		checkpoint, index uint64
		want              bool
	}{{0, 8, false}, {8, 8, false}, {8, 7, true}, {9, 8, true}, {9, 9, false}, {9, 10, false}} {
		m.durable.Store(test.checkpoint)
		a := &arrival{
			header:  &wire.SnapshotHeader{},
			message: &raftpb.Message{Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &test.index}}},
		}
		if got := r.goesBack(a); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

// A recovery chooses among copies by LogEnd.
func TestTheEndOfALogLeavesOutEntriesThatItOnlyKnowsItHasLost(t *testing.T) {
	_, a, _, _ := asleepThree(t, manual)
	var summary logSummary
	var last position
	a.call(func() {
		log := a.replica.log
		log.record.FloorTerm, log.record.FloorIndex = 99, 99
		summary, last = a.replica.summary(), log.last()
		log.record.FloorTerm, log.record.FloorIndex = 0, 0
	})
	if term, index := (&Group{summary: summary}).LogEnd(); (position{term, index}) != last {
		t.Errorf("a log that ends at %v is said to end at %d/%d", last, term, index)
	}
}
