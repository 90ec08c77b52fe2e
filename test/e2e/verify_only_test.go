package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type checksummed struct {
	Checksum string `json:"checksum"`
	Digest   string `json:"digest"`
}

func TestVerifyingABackupOutlastsFaultsAndKeepsNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4)
		o.restore(s.url, "--tables", s.largest())
		live, shards := s.only(s.largest()), len(o.shards())

		o.run("restore", s.url, "--verify-only", "--id", "drill", "--rate-limit", "2MB/s", "--detach")
		o.awaitJob("drill", partlyDone)
		o.run("job", "limit", "drill", "10kB/s")
		o.checkData(live)
		o.run("backup", "--to", o.store.url("meanwhile"))
		o.kill(o.leadingCoordinator(), o.shards()[shards].Replicas[0])
		o.run("job", "limit", "drill", "0")
		report := filepath.Join(o.work, "drill.txt")
		done := o.start("job", "wait", "drill", "--json", "--report", report)
		o.succeeds(done)
		want := decodeOne[checksummed](o.run("inspect", s.url, "--json"))
		if got := decodeOne[checksummed](done); got != want {
			o.Errorf("the job found %v in a backup with %v", got, want)
		}
		if text, err := os.ReadFile(report); err != nil || !strings.Contains(string(text), want.Checksum) || !strings.Contains(string(text), "nothing is kept") {
			o.Errorf("the report gave %v and\n%s", err, text)
		}
		o.up(4)
		o.checkData(live)
		if left := o.shards(); len(left) != shards {
			o.Errorf("the shards are %+v", left)
		}
	})
}

func TestVerifyingNamesDamageAndGoesOnFromACopy(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.must(os.CopyFS(filepath.Join(o.store.dir, "copy"), os.DirFS(s.dir)))
		o.up(3)
		small := s.names()[slices.IndexFunc(s.names(), func(name string) bool { return len(s.files[name]) == 1 })]
		o.edit(s.path(s.lastFile()), flipABit)
		o.edit(s.path(s.files[small][0]), flipABit)
		o.fail("restore", s.url, "--verify-only", "--id", "drill").says("2 of 40 tables failed", s.lastFile())
		if failed := o.jobTables("drill", "--failed"); len(failed) != 2 {
			o.Errorf("the failed tables are %+v", failed)
		}
		o.restore(o.store.url("copy")) // the failed job holds no names
		o.run("job", "resume", "drill", "--from", o.store.url("copy"))
		o.wait("drill")
		o.checkData(s.contents)
		o.checkShape()
	})
}
