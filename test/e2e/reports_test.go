package e2e

import (
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

var lastBackupMetric = regexp.MustCompile(`(?m)^longshore_cluster_last_backup_timestamp_seconds (\S+)$`)

// checkLastBackupTime checks the metric behind the alert for old backups.
func (o *operator) checkLastBackupTime(unixMs int64) {
	o.Helper()
	found := lastBackupMetric.FindStringSubmatch(o.clusterMetrics())
	o.must(unless(found != nil, "the metrics lack the time of the last backup, so the alert cannot fire"))
	if seconds, err := strconv.ParseFloat(found[1], 64); err != nil || int64(seconds) != unixMs/1000 {
		o.Errorf("the last backup is from %s, want %d", found[1], unixMs/1000)
	}
}

// awaitSaying waits until a running command has put text on stderr.
func (c *command) awaitSaying(text string) {
	c.o.Helper()
	c.o.eventually(func() error {
		if !c.running() {
			c.o.Fatalf("want it to wait, and say %q, but %s", text, c)
		}
		return unless(strings.Contains(c.stderr.String(), text), "it says %s", &c.stderr)
	})
}

func TestSomeTablesNeverPassForAll(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.restore(o.importData("b", contents{"aa": {"k": "v"}, "bb": {"k": "v"}, "cc": {"k": noise(1, mib)}}).url)
		o.checkLastBackupTime(0)
		all, one := filepath.Join(o.work, "all"), filepath.Join(o.work, "one")
		whole := decodeOne[struct {
			Started int64 `json:"started_unix_ms"`
			AsOf    int64 `json:"as_of_unix_ms"`
			Ended   int64 `json:"ended_unix_ms"`
		}](o.run("backup", "--to", all, "--tables", "*", "--rate-limit", "400kB/s", "--json"))
		if whole.AsOf < whole.Started || whole.AsOf >= whole.Ended {
			o.Errorf("the backup's times are %+v", whole)
		}
		o.run("backup", "--to", one, "--tables", "a*").shows("--tables 'a*'", "2 of the cluster's 3 tables")
		o.checkLastBackupTime(whole.AsOf)
		o.awaitProblems().shows(all)

		check := o.run("inspect", all, "--check", "--tables", "a*")
		check.shows("2 of the backup's 3 tables")
		if strings.Contains(check.stdout.String(), "every data file") {
			o.Errorf("a check of one table claims too much: %s", check)
		}
	})
}

func TestAWaitNamesTheWrongCertificate(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		folder, err := trust.Load(o.dir)
		o.must(err)
		o.run("init", "--dir", "other", "--coordinators", strings.Join(folder.Coordinators, ","))
		endless := o.start("--cluster", "other", "table", "wait", "t")
		o.fail("--cluster", "other", "table", "wait", "t", "--timeout", "5s").says("certificate")
		endless.awaitSaying("certificate")
	})
}

func TestARestoreCountsOnSpaceThatIsComingBack(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		setRoom := o.upCramped(3, 1<<30, nodeNames(3)...)
		o.restore(s.url)
		o.run("backup", "--to", filepath.Join(o.work, "k"), "--id", "nightly", "--rate-limit", "100kB/s", "--detach")
		o.awaitJob("nightly", func(j job) bool { return j.Phase == "copy" }) // the nodes have taken the snapshot
		setRoom(20 * mib)
		o.eventually(func() error {
			dry := o.start("restore", s.url, "--prefix", "again-", "--dry-run")
			return unless(dry.status() == 1, "%s", dry)
		})
		o.run("table", "drop", s.largest(), "--yes")
		o.fail("restore", s.url, "--prefix", "again-").says("dropped", "nightly")

		o.run("job", "cancel", "nightly")
		again := o.startRestore(s.url, "--prefix", "again-")
		if o.poll(2*time.Second, func() error { return unless(!again.running(), "it waits") }) == nil {
			o.Fatalf("the restore did not wait for the space: %s", again)
		}
		setRoom(1 << 30)
		o.succeeds(again)
	})
}

func TestTheLastNodeWithABackupsSnapshotIsNotSafeToStop(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.restore(o.generate("b", medium).url)
		o.run("backup", "--to", filepath.Join(o.work, "k"), "--id", "nightly", "--rate-limit", "100kB/s", "--detach")
		o.awaitJob("nightly", func(j job) bool { return j.Phase == "copy" })
		for _, node := range nodeNames(2) {
			o.kill(node)
			o.up(3)
		}
		last := o.start("node", "maintain", "node-3")
		last.awaitSaying("nightly")
		o.run("job", "limit", "nightly", "0")
		o.wait("nightly")
		last.exits(0)
	})
}
