package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestPauseAndResume(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		restore := o.startHeld(s)
		o.run("job", "pause", "j")
		o.kill()
		o.finishHeld()
		o.up(3)

		// Another whole job gives the paused one every chance to go on.
		o.restore(o.importData("tiny", tiny).url)
		if j := o.job("j"); !pausedFor("job resume")(j) || j.TablesDone == j.Tables || !restore.running() {
			o.Fatalf("the paused job is %+v", j)
		}
		o.run("job", "resume", "j")
		o.succeeds(restore)
		o.fail("job", "pause", "j").says("succeeded")
		o.fail("job", "cancel", "j").says("succeeded")
		o.checkShape()
		o.checkData(s.add("", tiny))
	})
}

func TestCancelKeepsOnlyReportedTables(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4)
		restore := o.startHeld(s)
		before := o.tablesIn("ready")
		o.kill("node-4") // it misses the cancel
		o.run("job", "cancel", "j")
		j := decodeOne[job](restore.exits(1).says("cancelled"))
		o.up(4)
		o.finishHeld()
		o.run("job", "cancel", "j")
		o.fail("job", "resume", "j").says("cancelled")

		kept := o.tablesIn("ready")
		if j.State != "cancelled" || len(kept) != j.TablesDone || len(kept) < len(before) || slices.Contains(kept, s.largest()) {
			o.Fatalf("%d tables were ready, %d are, and the job is %+v", len(before), len(kept), j)
		}
		o.checkTotals(s.only(kept...))
		o.fail("get", s.largest(), "k").says("no such table")
		o.awaitWhole()
		o.awaitDisk(3*o.storedBytes(s, kept...)*11/10, nodeNames(4)...)
		o.checkData(s.only(kept...))

		var rest []string
		for _, name := range kept {
			rest = append(rest, "--exclude", name)
		}
		o.restore(s.url, rest...)
		o.checkShape()
		o.checkData(s.contents)
	})
}

func TestFailedJobsLeaveNoBytes(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(3)
		o.edit(s.path(s.lastFile()), flipABit)
		o.fail("restore", s.url, "--id", "j", "--tables", s.largest())
		for range 2 {
			o.run("job", "resume", "j")
			o.fail("job", "wait", "j")
		}
		o.awaitDisk(3*o.storedBytes(s, s.largest()), nodeNames(3)...)
		o.run("job", "cancel", "j")
		if tables, shards := o.tables(), o.shards(); len(tables)+len(shards) > 0 {
			o.Errorf("the tables %v and shards %v are left", tables, shards)
		}
		o.awaitDisk(0, nodeNames(3)...)
	})
}

func TestANinthJobWaitsItsTurn(t *testing.T) {
	simulate(t, func(o *operator) {
		held, free := o.importData("held", tiny), o.importData("free", tiny)
		o.up(4)
		o.store.hold(held.key(held.lastFile()))
		want := contents{}.add("ninth/", tiny)
		for i := range 8 {
			id := fmt.Sprint("job", i)
			o.run("restore", held.url, "--id", id, "--prefix", id+"/", "--detach")
			want.add(id+"/", tiny)
		}
		o.fail("restore", free.url, "--prefix", "job3/").says("taken")
		ninth := o.startRestore(free.url, "--id", "ninth", "--prefix", "ninth/")
		o.awaitJob("ninth", pausedFor("8 running jobs"))
		o.store.release()
		o.succeeds(ninth)
		for i := range 8 {
			o.wait(fmt.Sprint("job", i))
		}
		o.checkShape()
		o.checkData(want)
	})
}

func TestRivalJobsNeverShareAName(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		var rivals []*command
		var backups []sample
		for i := range 4 {
			backups = append(backups, o.importData(fmt.Sprint(i), contents{"shared": {"from": fmt.Sprint(i)}, fmt.Sprint("own", i): {}}))
		}
		for _, s := range backups {
			rivals = append(rivals, o.startRestore(s.url))
		}
		winner := slices.IndexFunc(rivals, func(c *command) bool { return c.status() == 0 })
		for i, c := range rivals {
			if i != winner {
				c.exits(1).says(`"shared"`)
			}
		}
		o.must(unless(winner >= 0, "every job was refused"))
		o.checkData(backups[winner].contents)
	})
}

func TestSteeringAJob(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		restore := o.startRestore(s.url, "--id", "j", "--rate-limit", "10kB/s", "--first", s.names()[0]) // would take hours
		o.awaitJob("j", func(j job) bool { return j.BytesDone > 0 })
		o.fail("job", "first", "j", "nothing*").says("nothing*")
		o.run("job", "first", "j", s.largest())
		o.kill(o.leadingCoordinator())
		o.run("job", "limit", "j", "0")
		o.succeeds(restore)
		o.checkData(s.contents)
	})
}

func TestCancelAtAnyMoment(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(4)
		o.store.SetCaps(20*mib, 0)
		o.store.hold(s.key(s.lastFile()))
		for i := range int64(6) {
			id := fmt.Sprint("job", i)
			o.run("restore", s.url, "--id", id, "--prefix", id+"/", "--detach")
			o.awaitJob(id, func(j job) bool { return j.BytesDone >= j.Bytes*i/10 })
			o.run("job", "cancel", id)
			if i%3 == 2 { // before it has cleaned up
				o.kill(o.leadingCoordinator(), "node-1")
				o.up(4)
			}
		}
		o.awaitWhole()
		want, stored := contents{}, int64(0)
		for _, t := range o.tables() {
			_, name, _ := strings.Cut(t.Name, "/")
			want[t.Name], stored = s.contents[name], stored+o.storedBytes(s, name)
		}
		o.checkTotals(want)
		o.checkData(want)
		o.awaitDisk(3*stored*3/2, nodeNames(4)...)
	})
}
