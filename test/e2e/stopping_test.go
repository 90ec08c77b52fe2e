package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

// upWitnessed starts six nodes in one zone, which all witness each other, with one shard. It returns the nodes that hold it and the others.
func (o *operator) upWitnessed() (members, idle []string) {
	o.Helper()
	o.up(6, "--zones", "1")
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.eventually(func() error { return o.witnessed(cluster, p) })
	}
	o.run("table", "create", "t") // the members' reports on it also name their witnesses
	members = o.shards()[0].Replicas
	for _, p := range cluster.Processes() {
		if strings.HasPrefix(p.Name, "node-") && !slices.Contains(members, p.Name) {
			idle = append(idle, p.Name)
		}
	}
	return members, idle
}

// warns waits until a command says that its node must not be stopped yet because of another, and fails if it ends first.
func (c *command) warns(other string) {
	c.o.Helper()
	warned := func() bool {
		_, warning, _ := strings.Cut(c.stderr.String(), "Do not stop")
		return strings.Contains(warning, other)
	}
	c.o.eventually(func() error { return unless(warned() || !c.running(), "it says %s", &c.stderr) })
	if !warned() {
		c.o.Fatalf("it did not wait for %s: %s", other, c)
	}
}

func TestMaintenanceLeavesEnoughWitnesses(t *testing.T) {
	simulate(t, func(o *operator) {
		members, idle := o.upWitnessed()
		for _, name := range []string{members[0], idle[0]} {
			o.run("node", "maintain", name)
			o.kill(name)
		}
		o.run("put", "t", "k", "v", "--timeout", testTimeout.String()) // needs the witnesses of the other two members
		third := o.start("node", "maintain", idle[1])
		third.warns(idle[0])
		o.must(o.processes().Start(idle[0]))
		o.run("node", "maintain", idle[0], "--end")
		third.exits(0)
	})
}

func TestADrainWaitsForAnAbsentNodeThatItWitnesses(t *testing.T) {
	simulate(t, func(o *operator) {
		members, idle := o.upWitnessed()
		o.kill(members[0])
		o.run("put", "t", "k", "v", "--timeout", testTimeout.String())
		drain := o.start("node", "drain", idle[0])
		drain.warns(members[0])
		o.must(o.processes().Start(members[0]))
		drain.exits(0)
	})
}

func TestStatusAsksForARemovedCoordinatorsSuccessor(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("node", "remove", "coordinator-3")
		o.awaitProblems("too_few_coordinators").exits(1)
	})
}

func TestALowLimitOnOpenFilesIsRefused(t *testing.T) {
	o := newOperator(t)
	script := `ulimit -n 27 && exec "$0" serve node --cluster "$1" --data "$1" --advertise 127.0.0.1:1`
	output, err := exec.CommandContext(o.ctx, "sh", "-c", script, binary, t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "limit on open files is 27") {
		t.Errorf("it ended with %v: %s", err, output)
	}
}

func TestADrainIsRefusedIfMaintenanceCountsOnItsWitness(t *testing.T) {
	simulate(t, func(o *operator) {
		members, idle := o.upWitnessed()
		o.run("node", "maintain", members[0])
		o.run("node", "maintain", idle[0])
		o.fail("node", "drain", idle[1]).says(members[0], idle[0], "end that maintenance")
		o.run("node", "maintain", idle[0], "--end")
		o.run("node", "drain", idle[1])
	})
}

func TestCheckingMaintenanceChangesNothingAndIsNotAudited(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		admin := o.adminAPI()
		check := func(action api.ChangeNodeRequest_Action) error {
			_, err := admin.ChangeNode(o.ctx, &api.ChangeNodeRequest{Action: action, Name: "node-1", MaintenanceMs: time.Hour.Milliseconds(), CheckOnly: true})
			return err
		}
		if err := check(api.ChangeNodeRequest_ACTION_MAINTAIN); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
			o.Errorf("checking a node that is not under maintenance gave %v", err)
		}
		if err := check(api.ChangeNodeRequest_ACTION_DRAIN); api.ReasonOf(err) != api.Reason_REASON_INVALID {
			o.Errorf("a drain that would not be audited gave %v", err)
		}
		o.run("node", "maintain", "node-1")
		o.must(check(api.ChangeNodeRequest_ACTION_MAINTAIN))

		var logs []byte
		for _, name := range allCoordinators {
			text, err := os.ReadFile(o.processes().LogFile(name))
			o.must(err)
			logs = append(logs, text...)
		}
		announced, checked := bytes.Contains(logs, []byte("ACTION_MAINTAIN")), bytes.Contains(logs, []byte("check_only"))
		if !announced || checked {
			o.Errorf("the announcement was logged: %v; a check was logged: %v", announced, checked)
		}
	})
}

func TestMaintenanceWaitsForAPlanThatIsBeingWritten(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", gen.TinyTables(60_000, 1))
	o.up(3)
	admin := o.adminAPI()
	o.startRestore(s.url, "--id", "j")
	for listed := false; !listed; time.Sleep(time.Millisecond) {
		reply, err := admin.ListJobs(o.ctx, &api.ListJobsRequest{})
		o.must(err)
		listed = len(reply.Jobs) > 0
	}
	_, err := admin.ChangeNode(o.ctx, &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_MAINTAIN, Name: "node-1", MaintenanceMs: time.Hour.Milliseconds()})
	o.must(err)
	reply, err := admin.ListNodes(o.ctx, &api.ListNodesRequest{})
	o.must(err)
	if !slices.ContainsFunc(reply.Nodes, func(n *api.Node) bool { return n.Replicas > 0 }) {
		t.Error("the node was judged before the job's shards were recorded")
	}
}
