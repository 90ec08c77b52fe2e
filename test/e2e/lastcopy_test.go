package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/gen"
)

// oneFile is a backup that becomes one shard, of which only a small part is ever cached.
var oneFile = gen.Config{Tables: 1, Files: 1, Bytes: 4 * mib, Seed: 5}

func (o *operator) followers() []string {
	o.Helper()
	s := o.shards()[0]
	return slices.DeleteFunc(s.Replicas, func(name string) bool { return name == s.Leader })
}

// Nobody reads the followers' files, and both are damaged. Only the background check can find
// that, and the shard must keep its majority while they are replaced.
func TestDamageThatNobodyReadsIsRepaired(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, oneFile)
	followers := o.followers()
	var damaged []string
	for _, name := range followers {
		o.damageDisk(name, "packs/*.pack", flipABit)
		packs, err := filepath.Glob(filepath.Join(o.dir, name, "packs/*.pack"))
		o.must(err)
		damaged = append(damaged, packs...)
	}
	o.up(3)
	o.eventually(func() error {
		left := slices.ContainsFunc(damaged, func(path string) bool { _, err := os.Stat(path); return err == nil })
		return unless(!left, "a damaged file is still there")
	})
	o.awaitWhole()

	other := slices.DeleteFunc(nodeNames(3), func(name string) bool { return slices.Contains(followers, name) })[0]
	o.kill(other)
	o.wipe(other)
	o.up(3)
	o.awaitWhole()
	o.checkData(s.contents)
}

func TestVerifyReportsDamageThatIsRepairedMeanwhile(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, oneFile)
	follower := o.followers()[0]
	packs, err := filepath.Glob(filepath.Join(o.dir, follower, "packs/*.pack"))
	o.must(err)
	file, err := os.OpenFile(packs[0], os.O_WRONLY, 0)
	o.must(err)
	_, err = file.WriteAt([]byte("damage"), mib)
	o.must(err)
	o.must(file.Close())

	verify := o.run("verify").says("Damaged copies", "repaired")
	if !strings.Contains(verify.stdout.String(), "on "+follower) {
		t.Errorf("the damaged replica is not named: %s", verify)
	}
	o.checkData(s.contents)
}

func TestAShardIsRebuiltFromItsLastCopy(t *testing.T) { newOperator(t).rebuildFromLastCopy(9) }

// Each of six nodes keeps the catalog, so that waits for the last copy's node too.
func TestAShardOnThreeOfTheCatalogsKeepersIsRebuiltFromItsLastCopy(t *testing.T) {
	simulate(t, func(o *operator) {
		o.rebuildFromLastCopy(6)
	})
}

func (o *operator) rebuildFromLastCopy(nodes int) {
	t, s := o.T, o.restored(nodes, medium)
	o.overwrite(s, "written after the restore")
	o.run("verify") // every replica has the writes
	_, others := o.keepers()
	place := max(0, slices.IndexFunc(o.shards(), func(s shard) bool { return len(others) > 0 && slices.Contains(s.Replicas, others[0]) }))
	first := o.shards()[place]
	id := fmt.Sprint(first.ID)
	o.fail("recover", "--shard", id, "--yes").says("has not lost its majority")
	o.fail("recover", "--shard", "all", "--yes").says("no shard has lost")

	// One machine is gone and one has lost its disk. The third restarts, and so waits for them.
	gone, emptied, last := first.Replicas[0], first.Replicas[1], first.Replicas[2]
	o.kill(first.Replicas...)
	o.wipe(emptied)
	o.must(o.processes().Start(emptied))
	giveUp := func() error {
		return unless(o.start("recover", "--gone", gone, "--yes").status() == 0, "%s is live", gone)
	}
	if len(others) == 0 {
		o.fail("recover", "--shard", id, "--yes").says(last, "start them")
		o.launch(last)
		o.eventually(giveUp)
	} else {
		o.eventually(giveUp)
		o.eventually(func() error {
			note := o.shards()[place].Note
			return unless(strings.Contains(note, "start "+last), "the note is %q", note)
		})
		o.fail("recover", "--shard", id, "--yes").says("start " + last)
		o.launch(last)
	}
	o.eventually(func() error {
		return unless(o.start("recover", "--shard", id, "--dry-run").status() == 0, "no copy yet")
	})
	for _, shard := range o.shards() {
		if strings.Contains(shard.Note, "drop") {
			t.Fatalf("a drop is advised while a copy exists: %+v", shard)
		}
	}
	o.start("recover", "--shard", "all").exits(2).says("--yes")
	if state := o.shards()[place].State; state != "unavailable" {
		t.Fatalf("with no consent, the shard became %s", state)
	}

	o.run("recover", "--shard", "all", "--yes").says("may lose", "Shard "+id, last)
	o.checkExport(s.contents)
	o.awaitWhole()
	o.overwrite(s, "written after the recovery")
	o.kill(last)
	o.checkExport(s.contents)
}

func TestTablesShowOnlyWhatIsSo(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		o.run("table", "create", "made")
		o.run("put", "made", "k", "v")
		if row := strings.Fields(strings.Split(o.run("tables").stdout.String(), "\n")[1]); !slices.Equal(row, []string{"made", "ready", "-", "-", "-"}) {
			o.Errorf("a table that holds a key is shown as %q", row)
		}
		o.run("tables", "--json").shows(`{"name":"made","id":1,"stored_id":1,"version":0,"state":"ready","keys":null,"bytes":null,"checksum":null,"cluster":"`)

		o.run("restore", s.url, "--rate-limit", "10kB/s", "--detach")
		for _, n := range decode[struct {
			Role    string `json:"role"`
			Stored  int64  `json:"stored_bytes"`
			Planned int64  `json:"planned_bytes"`
		}](o.run("nodes", "--json")) {
			if n.Role == "node" && n.Stored >= n.Planned/2 {
				o.Errorf("a node that has hardly begun to load is %+v", n)
			}
		}
	})
}
