package e2e

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestCheckARestoreAndSwapItIn(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tiny)
		o.up(3)
		o.run("table", "create", "users")
		o.fail("table", "create", "users").says("users")
		o.run("put", "users", "stray", "old")
		o.run("put", "users", "2", "old")
		o.run("delete", "users", "2") // a marker that must not hide the restored pair
		stale := o.client()
		_, err := stale.Get(o.ctx, "users", []byte("stray"))
		o.must(err)

		o.restore(s.url, "--prefix", "new/")
		o.fail("table", "rename", "new/users", "users").says("users")
		o.fail("table", "rename", "nothing", "other").says("no such table")
		o.fail("table", "drop", "nothing").says("no such table")
		o.run("table", "rename", "users", "old/users")
		o.run("table", "rename", "new/users", "users")
		o.fail("get", "new/users", "2").says("no such table")
		got, err := o.scan(stale, "users")
		o.must(err)
		o.must(compare("users", got, tiny["users"]))
		o.run("get", "old/users", "stray").prints("old\n")

		o.run("table", "drop", "old/users")
		o.run("table", "drop", "new/orders")
		o.run("table", "create", "new/orders")
		o.run("table", "drop", "users")
		o.restore(s.url, "--tables", "users")
		o.awaitShape()
		o.checkData(contents{"users": tiny["users"], "new/orders": {}, "new/empty": {}})
	})
}

func TestATableThatIsBeingRestoredCannotBeChanged(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(3)
		restore := o.startHeld(s)
		o.fail("table", "create", s.largest())
		o.fail("table", "drop", s.largest()).says("being restored")
		o.fail("table", "rename", s.largest(), "other").says("being restored")

		// One that is already reported is the operator's, and the job must not bring it back.
		ready := o.tablesIn("ready")[0]
		o.run("table", "drop", ready)
		delete(s.contents, ready)
		o.kill()
		o.up(3)
		o.finishHeld()
		o.succeeds(restore)
		o.checkData(s.contents)
	})
}

func TestManyCreatedTablesShareAShard(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(4)
		want := contents{}
		for batch := range 5 {
			var commands []*command
			for i := range 8 {
				name := fmt.Sprint("t", batch, i)
				commands, want[name] = append(commands, o.start("table", "create", name)), map[string]string{}
			}
			for _, c := range commands {
				c.exits(0)
			}
		}
		if shards := o.shards(); len(shards) != 1 {
			o.Errorf("the shards are %v, want one", shards)
		}
		o.checkData(want)
	})
}

func TestShardsSplitUnderLoadBesideARestore(t *testing.T) {
	o := newOperator(t)
	want := contents{"a": {"k": "v"}, "b": {"k": "v"}, "c": {}}
	o.up(4)
	o.restore(o.importData("b", want).url, "--shard-size", "2MiB")
	beside := o.generate("beside", small)
	restore := o.startHeld(beside)
	stop := o.keepBusy(want, 32<<10, "a", "b", "c")
	before := len(o.shards()) - 1
	awaitShards := func(least int) {
		least += before
		o.eventually(func() error { return unless(len(o.shards()) >= least, "there are under %d shards", least) })
	}
	awaitShards(2)
	o.kill(o.shards()[0].Replicas[0], o.leadingCoordinator())
	o.up(4)
	awaitShards(4)
	o.finishHeld()
	o.succeeds(restore)
	stop()
	o.awaitWhole()
	o.checkData(want.add("", beside.contents))
}

func TestAnOversizedFileIsSplitAfterItsRestore(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{"t": {}}
		for i := range 1600 {
			want["t"][fmt.Sprint(i)] = noise(uint64(i), 10<<10)
		}
		s := o.importData("b", want, "--file-size", "64MiB")
		o.must(unless(len(s.files["t"]) == 1, "the files are %v", s.files))
		o.up(4)
		o.restore(s.url, "--shard-size", "2MiB")
		for _, s := range o.shards() {
			o.must(unless(s.StoredBytes <= 3*mib, "%+v is too large", s))
		}
		o.checkShape()
		o.checkData(want)
	})
}

func TestAHundredTinyRestores(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		for i := range 100 {
			want[fmt.Sprint("t", i)] = map[string]string{"k": noise(uint64(i), 30<<10)}
		}
		s := o.importData("b", want)
		o.up(5)
		names := want.names()
		for _, name := range names[:10] {
			o.restore(s.url, "--tables", name)
			o.checkShape()
		}
		// Together, the rest take less time and are no easier.
		for batch := range 9 {
			var restores []*command
			for _, name := range names[10*batch+10:][:10] {
				restores = append(restores, o.startRestore(s.url, "--tables", name))
			}
			for _, restore := range restores {
				o.succeeds(restore)
			}
		}
		o.checkShape()
		o.checkData(want)
		o.awaitDisk(3*o.storedBytes(s, names...)*3/2, nodeNames(5)...)
	})
}

func TestDroppingNineTablesInTen(t *testing.T) {
	o := newOperator(t)
	want := contents{}
	for t := range 100 {
		pairs := map[string]string{}
		for i := range 100 {
			pairs[fmt.Sprint(i)] = noise(uint64(100*t+i), 4<<10)
		}
		want[fmt.Sprintf("t%02d", t)] = pairs
	}
	s := o.importData("b", want)
	o.up(5)
	o.restore(s.url)
	stop := o.keepBusy(want, 10, "t00", "t50")
	var kept []string
	for batch := range 10 {
		names := s.names()[10*batch:][:10]
		var drops []*command
		for _, name := range names[1:] {
			drops = append(drops, o.start("table", "drop", name))
		}
		for _, drop := range drops {
			drop.exits(0)
		}
		kept = append(kept, names[0])
	}
	stop()
	o.awaitWhole()
	o.awaitDisk(3*o.storedBytes(s, kept...)*2, nodeNames(5)...)
	o.checkData(want.only(kept...))
}

func TestDroppingEverythingFreesTheDisk(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, gen.Config{Tables: 3, Files: 30, Bytes: 12 * mib, Seed: 5})
		for _, name := range s.names() {
			o.run("table", "drop", name)
		}
		o.awaitDisk(0, nodeNames(3)...)
		o.awaitShape()
		o.restore(s.url)
		o.checkShape()
		o.checkData(s.contents)
	})
}
