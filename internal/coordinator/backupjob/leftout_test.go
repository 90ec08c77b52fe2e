package backupjob_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

func TestTablesThatAreNotRestoredAreNotLeftOutInSilence(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.run("table", "create", "a")
	c.run("put", "a", "key", "value")
	c.run("backup", "--to", c.UploadURL("held"))
	c.Store.SetFaults(emulator.Faults{Match: "held/data/", Archived: true})
	c.run("restore", c.UploadURL("held"), "--prefix", "copy/", "--detach")
	c.refuses(`lack 1 table ("copy/a")`, "backup", "--to", c.UploadURL("part"))
	c.refuses(`table "copy/a" has failed or not finished`, "export")
	if pairs := c.run("export", "--allow-partial"); !strings.Contains(pairs, "value") {
		t.Errorf("a partial export printed %q", pairs)
	}
	if summary := c.run("backup", "--to", c.UploadURL("part"), "--allow-partial"); !strings.Contains(summary, "1 of 1; 1 more left out") {
		t.Errorf("the backup ends with\n%s", summary)
	}
	for _, args := range [][]string{
		{"inspect", c.UploadURL("part")},
		{"restore", c.UploadURL("part"), "--prefix", "again/", "--dry-run"},
		{"restore", c.UploadURL("part"), "--prefix", "again/"},
	} {
		if said := c.run(args...); !strings.Contains(said, `lacks 1 table ("copy/a")`) {
			t.Errorf("%v says\n%s", args, said)
		}
	}
	if _, stderr, status := c.try("verify"); status != 0 || !strings.Contains(stderr, "not restored: 1") {
		t.Errorf("verify exited with %d and said %q", status, stderr)
	}
}
