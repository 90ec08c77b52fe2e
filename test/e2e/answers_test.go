package e2e

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// jobTable is what `job tables --json` prints.
type jobTable struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	ClusterName string `json:"cluster_name"`
	Checksum    string `json:"checksum"`
	OpenedMs    int64  `json:"opened_unix_ms"`
	Reason      string `json:"reason"`
}

func (o *operator) jobTables(id string, flags ...string) []jobTable {
	o.Helper()
	return decode[jobTable](o.run(append([]string{"job", "tables", id, "--json"}, flags...)...))
}

// adminAPI connects as a program would.
func (o *operator) adminAPI() api.AdminClient {
	o.Helper()
	folder, err := trust.Load(o.dir)
	o.must(err)
	pool := rpc.NewPool(folder, o.dial)
	o.Cleanup(func() { pool.Close() })
	return api.NewAdminClient(rpc.NewLeader(pool, folder.Coordinators))
}

func TestARunningJobIsAttachedToOnlyAfterComparingBackups(t *testing.T) {
	simulate(t, func(o *operator) {
		s, other := o.importData("b", tiny), o.importData("other", contents{"orders": {"1": "newer"}})
		o.up(3)
		o.store.hold(s.key(s.lastFile()))
		o.run("restore", s.url, "--id", "j", "--detach")
		newer, err := os.ReadFile(other.path(backup.RootName))
		o.must(err)
		putBack := o.edit(s.path(backup.RootName), func([]byte) []byte { return newer })
		o.store.SetFaults(emulator.Faults{Denied: true})
		o.fail("restore", s.url, "--detach").says("cannot tell", "job wait j")
		o.store.SetFaults(emulator.Faults{})
		o.fail("restore", s.url, "--detach").says("another backup")
		putBack()
		o.run("restore", s.url, "--detach").says("Attached to job j")
	})
}

// The second call stands for a first try that was held up, and arrives once the cause of the refusal has gone.
func TestARefusedCommandNeverTakesEffect(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tiny)
		o.up(3)
		o.run("table", "create", "users")
		admin := o.adminAPI()
		restore := &api.RestoreRequest{Url: s.url, Token: rand.Uint64()}
		drop := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Name: "later", Token: rand.Uint64()}
		tryAll := func() {
			if _, err := admin.Restore(o.ctx, restore); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
				o.Errorf("the restore gave %v", err)
			}
			if _, err := admin.ChangeTable(o.ctx, drop); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
				o.Errorf("the drop gave %v", err)
			}
		}
		tryAll()
		o.run("table", "rename", "users", "later")
		o.kill(o.leadingCoordinator())
		tryAll()
		if jobs, ready := o.jobs(), o.tablesIn("ready"); len(jobs) > 0 || !slices.Equal(ready, []string{"later"}) {
			o.Errorf("the jobs are %v and the tables %v", jobs, ready)
		}
	})
}

func TestARepeatedRestoreSaysWhatIsSoNow(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tiny)
		o.up(3)
		began := time.Now()
		o.restore(s.url, "--id", "monday")
		o.run("restore", s.url, "--id", "monday").says("restored nothing")
		o.run("table", "rename", "users", "old/users")
		o.fail("restore", s.url, "--id", "monday").says("renamed", "--id")
		o.run("table", "create", "users")
		o.fail("restore", s.url, "--id", "monday").says("renamed", "--id")

		listed, tables := o.jobTables("monday"), o.tables()
		i := slices.IndexFunc(tables, func(t table) bool { return t.Name == "old/users" })
		if got := listed[2]; len(listed) != 3 || got.Name != "users" || got.State != "restored" || got.ClusterName != "old/users" ||
			got.Checksum != tables[i].Checksum || got.OpenedMs < began.UnixMilli() {
			o.Errorf("the job's tables are %+v", listed)
		}
		o.run("table", "drop", "users")
		o.run("table", "rename", "old/users", "users")
		o.run("restore", s.url, "--id", "monday").says("restored nothing")
	})
}

func TestACancelledJobStillListsItsFailedTables(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(3)
		o.edit(s.path(s.lastFile()), flipABit)
		o.fail("restore", s.url, "--id", "j")
		o.run("job", "cancel", "j").says("job tables j --failed")
		o.kill()
		o.up(3)
		failed := o.jobTables("j", "--failed")
		if len(failed) != 1 || failed[0].Name != s.largest() || failed[0].ClusterName != "" || failed[0].Reason == "" {
			o.Errorf("the failed tables are %+v", failed)
		}
		o.run("table", "create", s.largest())
	})
}

func TestAnExactNameIsNeverTakenForAPattern(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", contents{"sales[eu]": {"k": "v"}, "salese": {"k": "v"}, "other": {"k": "v"}})
		o.up(3)
		for _, flag := range []string{"--tables", "--exclude", "--first"} {
			o.fail("restore", s.url, flag, "sales[eu]").says("ambiguous", `sales\[eu\]`)
		}
		o.restore(s.url, "--exclude", `sales\[eu\]`)
		if ready := o.tablesIn("ready"); !slices.Equal(ready, []string{"other", "salese"}) {
			o.Errorf("the tables are %v", ready)
		}
		o.run("table", "create", "sales[eu]")
		for _, command := range [][]string{{"tables"}, {"verify"}, {"export"}, {"inspect", s.url}, {"backup", "--to", o.store.url("copy")}} {
			o.fail(append(command, "--tables", "sales[eu]")...).says("ambiguous")
		}
	})
}

func TestTheReportNamesTheBackupAndWhatWasLeftOut(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", contents{"acme/orders": {"1": "a"}, "acme/secrets": {"1": "b"}, "globex/orders": {"1": "c"}})
		o.up(3)
		text, asJSON := filepath.Join(o.work, "report.txt"), filepath.Join(o.work, "report.json")
		o.restore(s.url, "--id", "monday", "--tables", "acme/*", "--exclude", "*secrets", "--report", text)
		o.kill(o.leadingCoordinator())
		o.run("job", "wait", "monday", "--report", asJSON)

		root, err := os.ReadFile(s.path(backup.RootName))
		o.must(err)
		digest := fmt.Sprintf("%x", sha256.Sum256(root))
		for path, facts := range map[string][]string{
			text:   {digest, "Started", "Ended", "--tables 'acme/*' --exclude '*secrets'", "2 of the backup's 3 tables", `"acme/secrets"`},
			asJSON: {digest, `"backup_tables":3`, `"not_selected":1`, `"excluded_names":["acme/secrets"]`},
		} {
			report, err := os.ReadFile(path)
			o.must(err)
			for _, fact := range facts {
				if !strings.Contains(string(report), fact) {
					o.Errorf("%s is not in the report:\n%s", fact, report)
				}
			}
		}
	})
}

func TestADropThatIsRefusedForADownShardDropsNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		o.refuseADrop(6)
	})
}

func TestADropThatIsRefusedForMostNodesDropsNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		o.refuseADrop(3)
	})
}

func (o *operator) refuseADrop(nodes int) {
	o.up(nodes)
	o.restore(o.importData("b", tiny).url)
	o.kill(o.shards()[0].Replicas[:2]...)
	o.eventually(func() error {
		listing := o.start("tables", "--json")
		listing.status() // which is 1 if too few nodes are left to confirm the list
		return unless(strings.Count(listing.stdout.String(), `"unavailable"`) == len(tiny), "%s", listing)
	})
	o.fail("table", "drop", "users").says("nothing was changed")
	o.up(nodes)
	o.eventually(func() error { return unless(len(o.tablesIn("ready")) == len(tiny), "the tables are %v", o.tables()) })
	o.checkData(tiny)
}
