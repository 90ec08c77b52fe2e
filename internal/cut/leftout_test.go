package cut_test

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
	if summary := c.run("backup", "--to", c.UploadURL("part")); !strings.Contains(summary, "1 of 1; 1 more left out") {
		t.Errorf("the backup ends with\n%s", summary)
	}
	if _, stderr, status := c.try("verify"); status != 0 || !strings.Contains(stderr, "not restored: 1") {
		t.Errorf("verify exited with %d and said %q", status, stderr)
	}
}
