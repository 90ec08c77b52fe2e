package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNothingIsWrittenBeneathABareMountPoint(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	o.run("backup", "--repo", "main")
	lines := o.writeLines(contents{"t": {"k": "v"}})
	for name, command := range map[string][]string{
		"import": {"import", lines, "--to"}, "single": {"backup", "--to"}, "points": {"backup", "--repo"}, "copy": {"backups", "copy", "main"},
	} {
		share := filepath.Join(o.work, name)
		o.must(os.Mkdir(share, 0o700))
		for _, to := range []string{share, share + "/monday", "file://" + share + "/a/b", name, name + "/monday", name + "/a/b"} {
			o.fail(append(command, to)...).says("seems not to be mounted", share)
		}
		for _, to := range []string{"monday\r", o.store.url("a%01b")} {
			if c := o.start(append(command, to)...); c.status() == 0 {
				t.Error(c)
			} else {
				c.says("control character")
			}
		}
		o.must(os.Remove(share)) // nothing was made

		o.must(os.Mkdir(share, 0o700))
		o.must(os.WriteFile(filepath.Join(share, ".keep"), nil, 0o600))
		o.run(append(command, share)...)
		o.run("inspect", share, "--check")
		o.run(append(command, name+"-new/monday")...)
	}
}

func TestACancelledBackupToAFolderCanBeRepeated(t *testing.T) {
	simulate(t, func(o *operator) {
		o.restored(3, small)
		to := filepath.Join(o.work, "monday")
		o.run("backup", "--to", to, "--id", "first", "--rate-limit", "1kB/s", "--detach")
		o.run("job", "cancel", "first")
		o.run("backup", "--to", to)
	})
}
