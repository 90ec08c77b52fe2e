package e2e

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

var fewTables = gen.Config{Tables: 4, Files: 12, Bytes: 6 * mib, Seed: 4}

func TestFullDisksRefusePutsAndNothingElse(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", fewTables)
		setRoom := o.upCramped(3, 1<<30, nodeNames(3)...)
		o.restore(s.url)
		o.run("table", "create", "t")
		o.run("put", "t", "old", "v")

		setRoom(40 * mib) // 96% full
		c := o.client()
		o.eventually(func() error {
			err := c.Put(o.ctx, "t", []byte("k"), nil)
			return unless(errors.Is(err, client.ErrDiskFull), "a put gives %v", err)
		})
		o.fail("put", "t", "refused", "v").says("disk full", "node-", "drop tables")
		o.fail("get", "t", "refused").says("no such key")
		o.run("delete", "t", "old")
		o.fail("get", "t", "old").says("no such key")
		o.checkExport(s.only(s.names()[0]), "--tables", s.names()[0])
		for _, table := range s.names() {
			o.run("table", "drop", table)
		}
		o.awaitDisk(0, nodeNames(3)...)

		setRoom(1 << 30)
		o.eventually(func() error { return c.Put(o.ctx, "t", []byte("k"), nil) })
	})
}

func TestOneFullDiskRefusesNoPut(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", fewTables)
		setRoom := o.upCramped(3, 1<<30, "node-1")
		o.restore(s.url)
		setRoom(40 * mib)
		for _, value := range []string{"first", "second", "third"} {
			o.overwrite(s, value)
		}
		setRoom(1 << 30)
		o.awaitRepair()
		o.checkData(s.contents)
	})
}

func TestWhatWasSetAsideIsKeptOnlyWhileItMayBeNeeded(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, fewTables)
	setAside := func(name string) bool {
		folders, err := filepath.Glob(filepath.Join(o.dir, name, "damaged-*"))
		o.must(err)
		return len(folders) > 0
	}
	damage := func(names ...string) {
		for _, name := range names {
			o.damageDisk(name, "log/MANIFEST-*", cutInHalf)
		}
		o.up(3)
	}
	damage("node-1", "coordinator-1")
	o.awaitRepair()
	o.eventually(func() error {
		return unless(!setAside("node-1") && !setAside("coordinator-1"), "damaged data is still there")
	})
	o.checkData(s.contents)

	damage("node-1", "node-2")
	o.eventually(func() error {
		return unless(len(o.tablesIn("unavailable")) == len(s.names()), "the tables are not lost")
	})
	if !setAside("node-1") || !setAside("node-2") {
		t.Error("damaged data was deleted although its shards have no majority")
	}
}

func TestDataAndBackupsAreClosedToOtherUsers(t *testing.T) {
	o := newOperator(t)
	o.restored(3, fewTables)
	backup := filepath.Join(o.work, "backup")
	o.run("backup", "--to", backup)
	o.stopCluster()
	for _, root := range []string{backup, filepath.Join(o.dir, "node-1"), filepath.Join(o.dir, "coordinator-1")} {
		o.must(filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has mode %o", path, info.Mode().Perm())
			}
			return err
		}))
	}
}

// The documented service unit does not restart a process that exits with status 2, as a Go program does when it crashes.
func TestACrashIsNotTakenForBadUsage(t *testing.T) {
	o := newOperator(t)
	fifo := filepath.Join(o.work, "input")
	o.must(syscall.Mkfifo(fifo, 0o600))
	importing := o.start("import", fifo, "--to", filepath.Join(o.work, "backup"))
	input, err := os.OpenFile(fifo, os.O_WRONLY, 0) // returns once the command runs
	o.must(err)
	defer input.Close()
	o.must(importing.cmd.Process.Signal(syscall.SIGSEGV))
	if status := importing.status(); status >= 0 || !strings.Contains(importing.String(), "SIGSEGV") {
		t.Errorf("a crash ended with status %d, and not by a signal: %s", status, importing)
	}
}
