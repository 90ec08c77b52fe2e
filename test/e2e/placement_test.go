package e2e

import (
	"strings"
	"testing"
)

func TestAnEmergencyRestoreMayUseTheReserve(t *testing.T) {
	const gib = 1 << 30
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		setRoom := o.upCramped(3, gib, nodeNames(3)...)
		restore := o.startHeld(s)
		setRoom(gib * 13 / 100)
		o.finishHeld()
		o.awaitJob("j", pausedFor("--emergency"))
		o.fail("restore", s.url, "--prefix", "again/").says("disks are too small", "--emergency")

		o.run("restore", s.url, "--id", "j", "--emergency")
		o.succeeds(restore)
		o.checkData(s.contents)
		o.fail("restore", s.url, "--prefix", "again/").says("disks are too small")
		o.restore(s.url, "--prefix", "again/", "--emergency")
	})
}

func TestDoubledUpShardsAreShown(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4, "--zones", "2")
		o.run("restore", s.url).shows("more than one replica in a zone")
		for _, shard := range o.shards() {
			if !strings.Contains(shard.Note, "more than one replica in a zone") {
				o.Errorf("with two zones, shard %d has the note %q", shard.ID, shard.Note)
			}
		}
	})
}
