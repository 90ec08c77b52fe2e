package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/tooltest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// shows checks that a command printed each of the texts on stdout.
func (c *command) shows(texts ...string) {
	c.o.Helper()
	for _, text := range texts {
		if !strings.Contains(c.stdout.String(), text) {
			c.o.Errorf("want %q on stdout, but %s", text, c)
		}
	}
}

// awaitProblems waits until `status` lists exactly these kinds of problem, and returns that command.
func (o *operator) awaitProblems(kinds ...string) (last *command) {
	o.Helper()
	slices.Sort(kinds)
	o.eventually(func() error {
		last = o.start("status", "--json")
		last.status()
		var got []string
		for _, p := range decodeOne[struct {
			Problems []struct{ Kind string } `json:"problems"`
		}](last).Problems {
			if p.Kind != "node_hot" || !o.unevenLoad {
				got = append(got, p.Kind)
			}
		}
		slices.Sort(got)
		return unless(slices.Equal(got, kinds), "want the problems %v: %s", kinds, last)
	})
	return last
}

// clusterMetrics returns the leading coordinator's metrics.
func (o *operator) clusterMetrics() string {
	o.Helper()
	return o.metricsOf(func(m member) bool { return m.Leader })
}

// metricsOf returns the metrics of the first process that is wanted.
func (o *operator) metricsOf(wanted func(member) bool) string {
	o.Helper()
	folder, err := trust.Load(o.dir)
	o.must(err)
	pool := rpc.NewPool(folder, o.dial)
	defer pool.Close()
	members := o.members()
	return o.fetch(pool.HTTP(), "https://"+members[slices.IndexFunc(members, wanted)].Address+"/metrics")
}

func (o *operator) checkProblemMetric(kind string, count int) {
	o.Helper()
	want := fmt.Sprintf(`longshore_cluster_problems{kind=%q,needs_operator="true"} %d`+"\n", kind, count)
	if metrics := o.clusterMetrics(); !strings.Contains(metrics, want) {
		o.Errorf("the metrics lack %s%s", want, metrics)
	}
}

func TestStatusNamesEachProblem(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, oneFile)
		o.run("status").shows("3 of 3 live", "1 table in", "Nothing is wrong")
		o.checkProblemMetric("shard_unavailable", 0)
		o.run("backup", "--to", "saved")
		o.run("status").shows("ago: 1 table to file://")

		repair := o.edit(s.path(s.lastFile()), flipABit)
		o.fail("restore", s.url, "--id", "again", "--prefix", "x/")
		o.fail("status").shows("again", "job resume")
		o.checkProblemMetric("job_failed", 1)
		repair()
		o.run("job", "cancel", "again")
		o.awaitProblems().exits(0)

		o.kill("node-1")
		o.awaitProblems("node_away", "too_few_nodes", "shard_short_of_copy").exits(1).shows("node-1")
		o.kill("node-2")
		o.awaitProblems("node_away", "too_few_nodes", "shard_unavailable", "catalog_keepers_away").exits(1)
		o.checkProblemMetric("node_away", 2)
		o.wipe("node-1")
		o.wipe("node-2")
		o.up(3)
		o.awaitProblems("shard_last_copy").exits(1).shows("recover --shard")
		o.run("recover", "--shard", "all", "--yes")
		o.awaitProblems().exits(0)

		o.kill("coordinator-1")
		o.awaitProblems("coordinator_away").exits(1).shows("coordinator-1")
		o.kill("coordinator-2", "coordinator-3")
		o.awaitProblems("no_leader").exits(1)
	})
}

func TestStatusAndRefusalsNameAStandbysHiddenTables(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.createWithValue(contents{}, "orders")
		repo := o.store.url("repo")
		o.run("backup", "--repo", repo)
		o.run("restore", repo, "--follow", "--prefix", "spare/")
		o.fail("export").says("a standby keeps")
		o.fail("backup", "--to", o.store.url("all")).says("a standby keeps")
		o.run("backup", "--repo", o.store.url("other"), "--every", "1h", "--allow-partial")
		o.run("status").shows("partial, as it lacks 1 table")
		o.fail("node", "drain", "ndoe-1").says(`no node "ndoe-1"`)
	})
}

func TestTheAlertRules(t *testing.T) {
	promtool := tooltest.Find(t, "promtool")
	o := newOperator(t)
	if output, err := exec.CommandContext(o.ctx, promtool, "test", "rules", "../../monitoring/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}

	// The rules and the manual must name what a cluster really exports.
	o.restored(3, oneFile)
	o.run("backup", "--to", "saved")
	o.run("backup", "--repo", "points", "--every", "1h")
	o.run("restore", "points", "--follow", "--prefix", "standby/")
	metrics := o.clusterMetrics()
	rules, err := os.ReadFile("../../monitoring/alerts.yml")
	o.must(err)
	for _, name := range regexp.MustCompile(`longshore_\w+|\b(shard|job|node)_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "\n"+name) && !strings.Contains(metrics, `kind="`+name+`"`) {
			t.Errorf("the rules use %s, which is not exported", name)
		}
	}
	for _, kind := range regexp.MustCompile(`cluster_problems\{kind="(\w+)"`).FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(o.manual("monitoring.md"), "`"+kind[1]+"`") {
			t.Errorf("docs/monitoring.md lacks %s", kind[1])
		}
	}
}
