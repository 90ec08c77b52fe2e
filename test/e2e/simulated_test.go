package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/cli"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/test/whole"
)

const clusterVariable = "LONGSHORE_CLUSTER"

// simulate makes t parallel, and runs a test on the simulated clock of package whole, where a busy machine cannot fail it.
//
// Use newOperator instead if the test needs what only real processes have: signals and pauses, environment variables,
// other releases, `up`, `down` or `serve`, mounts, memory limits, or the time that work takes.
func simulate(t *testing.T, test func(*operator)) {
	t.Helper()
	whole.Run(t, func(w *whole.World) {
		c := newSimulatedCluster(w, "cluster")
		o := &operator{T: w.T, ctx: context.Background(), work: w.Dir, dir: c.Dir(), simulated: c, dial: c.Operator.NewProgram().Dial}
		o.must(errors.Join(os.Chdir(o.work), os.Setenv(clusterVariable, o.dir))) // the test has its process to itself
		o.store = o.newStore()
		test(o)
	})
}

// needsSlowDisks skips a simulated test in a build whose disks cannot make a write wait.
func (o *operator) needsSlowDisks() {
	if o.simulated != nil && !whole.SlowDisks {
		o.Skip("needs the flags of test/whole/slowdisks.sh")
	}
}

// startSimulated runs a command in the test's own process.
func (o *operator) startSimulated(ctx context.Context, c *command) {
	o.Helper()
	if o.program != "" || len(o.env) > 0 || slices.Contains([]string{"up", "down", "serve", "demo", "ui"}, c.args[0]) {
		o.Fatalf("%q needs real processes: use newOperator", c.args)
	}
	args, program := c.args, o.simulated.Operator.NewProgram()
	if o.dir != os.Getenv(clusterVariable) && !slices.Contains(args, "--cluster") {
		args = slices.Concat([]string{"--cluster", o.dir}, args)
	}
	ctx, c.interrupt = context.WithCancel(cli.WithDial(ctx, program.Dial))
	c.kill = func() { program.End(); c.interrupt() }
	go func() {
		defer close(c.done)
		defer program.End()
		c.exitStatus = cli.Run(ctx, args, strings.NewReader(""), &c.stdout, &c.stderr)
	}()
}

// simulatedCluster stands in for `up` and local.Cluster.
type simulatedCluster struct {
	*whole.Cluster
	zones int
}

func newSimulatedCluster(w *whole.World, name string) *simulatedCluster {
	c := &simulatedCluster{Cluster: w.NewStoppedCluster(name, 0), zones: 1}
	c.Exited, c.MayBeDamaged = func(*whole.Machine, error) {}, true // as with real processes, the test judges these
	return c
}

// grow adds nodes as `up` does with the same flags, and starts nothing.
func (c *simulatedCluster) grow(nodes int, args ...string) {
	flags := flag.NewFlagSet("the simulated up", flag.ContinueOnError)
	flags.IntVar(&c.zones, "zones", c.zones, "")
	c.Must(flags.Parse(args))
	added := whole.Machines{}
	if len(c.Cluster.Nodes()) == 0 {
		added = c.Cluster.Coordinators()
	}
	for len(c.Cluster.Nodes()) < nodes {
		added = append(added, c.AddNode())
	}
	for _, m := range added {
		peers := c.Machines().Where(func(peer *whole.Machine) bool { return peer.Role == m.Role })
		m.Zone = fmt.Sprint("zone-", slices.Index(peers, m)%c.zones+1)
	}
}

// up starts the coordinators and so many nodes, founds a new cluster, and returns once all are live that were not retired.
func (c *simulatedCluster) up(ctx context.Context, nodes int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	machines := append(c.Cluster.Coordinators(), c.Cluster.Nodes()[:nodes]...)
	for again := true; again; again = err != nil && parallel.Sleep(ctx, 100*time.Millisecond) {
		machines.Each((*whole.Machine).Start)
		time.Sleep(50 * time.Millisecond) // a leader that has just ended may still list them as live
		err = c.checkUp(ctx, machines)
	}
	return err
}

func (c *simulatedCluster) checkUp(ctx context.Context, machines whole.Machines) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	listed, err := c.Admin.ListNodes(ctx, &api.ListNodesRequest{})
	for _, m := range machines {
		if !slices.ContainsFunc(listed.GetNodes(), func(n *api.Node) bool { return n.Name == m.Name && (n.Live || n.State == api.NodeGone) }) {
			return errors.Join(fmt.Errorf("%s is not live", m), err)
		}
	}
	if listed.Founded() || len(c.Cluster.Nodes()) < 2 {
		return nil
	}
	return c.Cluster.Start("bootstrap").Err()
}

func describe(machines whole.Machines) (list []local.Process) {
	for _, m := range machines {
		list = append(list, local.Process{Name: m.Name, Role: m.Role, Zone: m.Zone, Listen: m.Address(), Advertise: m.Address()})
	}
	return list
}

func (c *simulatedCluster) Dir() string                   { return c.Cluster.Dir }
func (c *simulatedCluster) Up(ctx context.Context) error  { return c.up(ctx, len(c.Nodes())) }
func (c *simulatedCluster) Processes() []local.Process    { return describe(c.Machines()) }
func (c *simulatedCluster) Coordinators() []local.Process { return describe(c.Cluster.Coordinators()) }
func (c *simulatedCluster) Nodes() []local.Process        { return describe(c.Cluster.Nodes()) }
func (c *simulatedCluster) DataDir(name string) string    { return filepath.Join(c.Dir(), name) }
func (c *simulatedCluster) LogFile(name string) string    { return c.Machine(name).LogFile }
func (c *simulatedCluster) Start(name string) error       { c.Machine(name).Start(); return nil }
func (c *simulatedCluster) Kill(name string) error        { c.Machine(name).Kill(); return nil }
func (c *simulatedCluster) Pause(name string) error       { c.Machine(name).Pause(); return nil }
func (c *simulatedCluster) Resume(name string) error      { c.Machine(name).Resume(); return nil }

func (c *simulatedCluster) Stop(_ context.Context, name string) error {
	c.Machine(name).Stop()
	return nil
}

func (c *simulatedCluster) Down(context.Context) error {
	c.Cluster.Coordinators().Each((*whole.Machine).Stop)
	c.Cluster.Nodes().Each((*whole.Machine).Stop)
	return nil
}

// Pid only tells whether a process runs. Its number is too large to be that of a real one.
func (c *simulatedCluster) Pid(name string) (int, error) {
	if m := c.Machine(name); m != nil && m.Running() {
		return 1 << 30, nil
	}
	return 0, nil
}
