package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheCatalogIsRebuiltFromOneSurvivor(t *testing.T) {
	o := newOperator(t)
	s := o.restored(4, small)
	o.kill("coordinator-3") // the survivor, which misses what follows
	o.run("table", "create", "forgotten")
	o.run("put", "forgotten", "k", "v")
	o.restore(s.url, "--prefix", "forgotten/")
	forgotten := contents{"forgotten": {"k": "v"}}.add("forgotten/", s.contents)
	o.overwrite(s, "new")
	survivor := filepath.Join(o.dir, "coordinator-3")
	o.fail("recover", "--yes", "--catalog", filepath.Join(o.dir, "coordinator-1"))
	o.run("down", "--dir", o.dir)
	o.wipe("coordinator-1")
	o.wipe("coordinator-2")
	stuck := o.start("up", "--dir", o.dir, "--timeout", "1h")
	o.eventually(func() error {
		said := stuck.stderr.String()
		return unless(strings.Contains(said, "coordinator-1 and coordinator-2 have no working copy"), "up has said %q", said)
	})
	o.must(stuck.cmd.Process.Signal(os.Interrupt))
	stuck.exits(1).says("not ready", "recover")
	o.run("down", "--dir", o.dir)
	for _, flag := range []string{"--yes", "--dry-run"} {
		o.fail("recover", flag, "--catalog", filepath.Join(o.dir, "node-1"))
		o.fail("recover", flag, "--catalog", filepath.Join(o.work, "mistyped"))
	}
	o.run("recover", "--dry-run", "--catalog", survivor)
	o.run("recover", "--yes", "--catalog", survivor).says("may lose")

	o.up(4)
	o.awaitWhole()
	o.checkData(s.add("", o.awaitRecovered(forgotten)))
	// Nothing of a forgotten table may show through a new one.
	o.run("table", "create", "forgotten")
	s.contents["forgotten"] = map[string]string{}
	other := o.importData("other", tiny)
	o.restore(other.url, "--prefix", "forgotten/")
	o.checkData(s.add("forgotten/", tiny))
}

// TestARebuildFromAStaleSurvivor checks what `recover --catalog` warns of. A table that the survivor
// has old news of may be unreadable, but is never wrong, and can be dropped and restored again.
func TestARebuildFromAStaleSurvivor(t *testing.T) {
	for name, change := range map[string]func(*operator, sample){
		"a drop":   func(o *operator, s sample) { o.run("table", "drop", s.largest()) },
		"a rename": func(o *operator, s sample) { o.run("table", "rename", s.largest(), "renamed") },
		"a merge":  func(o *operator, _ sample) { o.restore(o.importData("tiny", tiny).url) },
		"a move":   func(o *operator, _ sample) { o.run("node", "drain", "node-1") },
		"a split": func(o *operator, s sample) {
			before, stop := len(o.shards()), o.keepBusy(s.contents, 32<<10, s.names()[0])
			o.eventually(func() error { return unless(len(o.shards()) > before, "no shard has split") })
			stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			s := o.generate("b", small)
			o.up(4)
			o.restore(s.url, "--shard-size", "2MiB")
			o.kill("coordinator-3")
			original := contents{}.add("", s.contents)
			o.overwrite(s, "new")
			change(o, s)
			o.run("down", "--dir", o.dir)
			o.wipe("coordinator-1")
			o.wipe("coordinator-2")
			o.run("recover", "--yes", "--catalog", filepath.Join(o.dir, "coordinator-3"))
			o.up(4)

			reads := map[string]*command{}
			for _, name := range s.names() {
				reads[name] = o.start("scan", name)
			}
			var again []string
			for _, name := range s.names() {
				if reads[name].status() == 0 {
					o.checkExport(s.only(name), "--tables", name)
					continue
				}
				t.Logf("%s: %s", name, &reads[name].stderr)
				again, s.contents[name] = append(again, "--tables", name), original[name]
			}
			for i := 1; i < len(again); i += 2 {
				o.run("table", "drop", again[i])
			}
			if again != nil {
				o.restore(s.url, again...)
			}
			o.overwrite(s, fmt.Sprint("after ", name))
			o.awaitWhole()
			if name == "a merge" {
				s.add("", o.awaitRecovered(tiny))
			}
			o.checkData(s.contents)
		})
	}
}

// What is left of the split shard is small, and ends before its record does.
func TestAMissedSplitHarmsNoNeighbour(t *testing.T) {
	o := newOperator(t)
	bulk := func() map[string]string {
		pairs := map[string]string{}
		for i := range 80 {
			pairs[fmt.Sprint("key-", i)] = noise(uint64(i), 24<<10)
		}
		return pairs
	}
	first, second := o.importData("a", contents{"neighbour": bulk()}), o.importData("b", contents{"bit": {"k": "v"}, "growing": bulk()})
	o.up(3)
	o.restore(first.url, "--shard-size", "3MiB")
	o.restore(second.url, "--shard-size", "3MiB")
	o.kill("coordinator-3")
	before, stop := len(o.shards()), o.keepBusy(second.contents, 32<<10, "growing")
	o.eventually(func() error { return unless(len(o.shards()) > before, "no shard has split") })
	stop()
	o.run("down", "--dir", o.dir)
	o.wipe("coordinator-1")
	o.wipe("coordinator-2")
	o.run("recover", "--yes", "--catalog", filepath.Join(o.dir, "coordinator-3"))
	o.up(3)

	o.run("table", "drop", "growing")
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the shards are %+v", o.shards()) })
	o.checkData(first.add("", second.only("bit")))
}
