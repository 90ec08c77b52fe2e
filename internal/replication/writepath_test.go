package replication

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// noteAtGroupWitnesses is a prototype of the write path of the design that was not chosen, in which
// each group has three witnesses. Once a follower holds a write, the leader has two of them sync its
// position. See journal/cluster/one-absent-machine.md.
func (c *cluster) noteAtGroupWitnesses(leader *testMachine, index uint64) {
	replies := make(chan error, 3)
	for _, node := range []string{"d", "e", "f"} {
		request := &wire.NoteRequest{Disk: "group 1", Witness: node, Stamp: &wire.Stamp{Run: leader.handle.Status().Term, Count: index}}
		leader.p.host.env.note(c.resolve(node), request, func(_ *wire.NoteReply, err error) { replies <- err })
	}
	c.check(errors.Join(<-replies, <-replies))
}

// BenchmarkWritePaths gives the median time of one client's writes under each rule for old disks,
// where a sync takes 2 ms.
func BenchmarkWritePaths(b *testing.B) {
	for _, members := range []string{"all present", "one absent"} {
		for _, rule := range []string{"no witnesses", "disk witnesses", "group witnesses"} {
			if rule == "group witnesses" && members == "all present" {
				continue // both designs then wait for the third member, and ask no witness
			}
			b.Run(members+"/"+rule, func(b *testing.B) {
				c := newCluster(b, 6, realBeat, func(c *cluster) { c.syncTime = 2 * time.Millisecond })
				c.found(1, allKeys, "abc")
				if rule == "disk witnesses" {
					c.witnessAll()
				}
				c.awaitLeader(1, "a")
				if members == "one absent" {
					c.powerOff("c")
				}
				leader := c.replica("a", 1)
				var times []time.Duration
				for b.Loop() {
					began := time.Now()
					_, err := leader.handle.Propose(b.Context(), putCommand(1, "value"))
					c.check(err)
					if rule == "group witnesses" {
						c.noteAtGroupWitnesses(leader, uint64(len(times)+1))
					}
					times = append(times, time.Since(began))
				}
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2].Microseconds()), "median-µs")
			})
		}
	}
}
