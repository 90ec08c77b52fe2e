package whole

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	coordinators = 3
	zones        = 3
)

// A Cluster is three coordinators and some nodes, named and spread over three zones as by `longshore up`.
type Cluster struct {
	*World
	Name     string
	Dir      string // the operator's cluster folder, which also holds the logs and the disks of stopped machines
	Operator *Host  // where commands and clients run
	Admin    api.AdminClient
	// Exited is told of a process that ends by itself. At first it fails the test.
	Exited func(*Machine, error)
	// MayBeDamaged lets every process log damage that no fault explains.
	MayBeDamaged bool

	excuses damage.Excuses

	mu       sync.Mutex
	machines Machines
	held     map[*Machine]bool // by a fault, which alone may stop or start them
}

// NewCluster starts and founds a cluster.
func (w *World) NewCluster(name string, nodes int) *Cluster {
	w.Helper()
	c := w.NewStoppedCluster(name, nodes)
	c.Machines().Each((*Machine).Start)
	c.Run("nodes", "--wait", fmt.Sprint(nodes))
	c.Run("bootstrap")
	return c
}

// NewStoppedCluster makes a cluster's machines and credentials, and starts nothing.
func (w *World) NewStoppedCluster(name string, nodes int) *Cluster {
	w.Helper()
	c := &Cluster{World: w, Name: name, Dir: filepath.Join(w.Dir, name), Operator: w.Network.NewHost(), held: map[*Machine]bool{}}
	c.Exited = func(m *Machine, err error) {
		c.Errorf("at %v, %s of %s exited by itself: %v", w.Record.Now(), m, name, err)
	}
	var addresses []string
	for range coordinators {
		addresses = append(addresses, c.add(local.Coordinator).Address())
	}
	for range nodes {
		c.AddNode()
	}
	w.Must(trust.Init(c.Dir, addresses))
	w.Must(trust.Issue(c.Dir, trust.Node, c.machines[0].Credentials))
	folder, err := trust.Load(c.Dir)
	w.Must(err)
	c.Admin = api.NewAdminClient(rpc.NewLeader(rpc.NewPool(folder, c.Operator.NewProgram().Dial), addresses))
	w.clusters = append(w.clusters, c)
	return c
}

// AddNode adds a machine in the next zone, and does not start it.
func (c *Cluster) AddNode() *Machine { return c.add(local.Node) }

func (c *Cluster) add(role string) *Machine {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := len(c.machines.withRole(role))
	m := &Machine{
		Host: c.Network.NewHost(), Name: fmt.Sprint(role, "-", index+1), Role: role, Zone: fmt.Sprint("zone-", index%zones+1),
		Credentials: filepath.Join(c.Dir, "credentials"), cluster: c, size: diskSize,
	}
	m.Data, m.LogFile, m.changed.L = filepath.Join(c.Dir, m.Name), filepath.Join(c.Dir, m.Name+".log"), &m.mu
	c.machines = append(c.machines, m)
	return m
}

// Machines is a list of machines.
type Machines []*Machine

// Where returns those that match.
func (all Machines) Where(match func(*Machine) bool) Machines {
	return slices.DeleteFunc(slices.Clone(all), func(m *Machine) bool { return !match(m) })
}

func (all Machines) withRole(role string) Machines {
	return all.Where(func(m *Machine) bool { return m.Role == role })
}

// Without returns those that are not among others.
func (all Machines) Without(others Machines) Machines {
	return all.Where(func(m *Machine) bool { return !slices.Contains(others, m) })
}

// Each calls do for all at once, and waits for them.
func (all Machines) Each(do func(*Machine)) {
	var calls sync.WaitGroup
	for _, m := range all {
		calls.Go(func() { do(m) })
	}
	calls.Wait()
}

// Hosts returns their hosts.
func (all Machines) Hosts() (hosts []*Host) {
	for _, m := range all {
		hosts = append(hosts, m.Host)
	}
	return hosts
}

// Machines returns the coordinators, then the nodes.
func (c *Cluster) Machines() Machines {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.machines)
}

// Nodes returns the nodes.
func (c *Cluster) Nodes() Machines { return c.Machines().withRole(local.Node) }

// Coordinators returns the coordinators.
func (c *Cluster) Coordinators() Machines { return c.Machines().withRole(local.Coordinator) }

// AllRebooted reports whether every coordinator has lost its power or its disk. Only then may the cluster take itself for a clone.
func (c *Cluster) AllRebooted() bool {
	return len(c.Coordinators().Where(func(m *Machine) bool { return !m.rebooted.Load() })) == 0
}

// Zone returns the machines of zone 1, 2 or 3.
func (c *Cluster) Zone(number int) Machines {
	return c.Machines().Where(func(m *Machine) bool { return m.Zone == fmt.Sprint("zone-", number) })
}

// Machine returns the one with a name, or nil.
func (c *Cluster) Machine(name string) *Machine {
	for _, m := range c.Machines() {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// Leader returns the leading coordinator, or nil if none answers at once.
func (c *Cluster) Leader() *Machine {
	ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond)
	defer cancel()
	reply, _ := c.Admin.ListNodes(ctx, &api.ListNodesRequest{})
	if i := slices.IndexFunc(reply.GetNodes(), (*api.Node).GetLeader); i >= 0 {
		return c.Machine(reply.Nodes[i].Name)
	}
	return nil
}

// AwaitLive returns once the leading coordinator counts every member as live, but for those that are gone.
func (c *Cluster) AwaitLive(ctx context.Context) error {
	return workload.Retry(ctx, func() error {
		reply, err := c.Admin.ListNodes(ctx, &api.ListNodesRequest{})
		for _, member := range reply.GetNodes() {
			if !member.Live && member.State != api.NodeGone {
				return fmt.Errorf("%s is not live", member.Name)
			}
		}
		return err
	})
}

// Client opens a client on the operator's host.
func (c *Cluster) Client(options ...client.Option) *client.Client {
	c.Helper()
	opened, err := client.Open(c.Dir, append(options, client.WithDialer(c.Operator.NewProgram().Dial))...)
	c.Must(err)
	return opened
}

// Holds fails the test unless the tables under a prefix have exactly a dataset's pairs, on every replica.
func (c *Cluster) Holds(data *gen.Dataset, prefix string) {
	c.Helper()
	reader := c.Client(client.WithTimeout(time.Minute))
	defer reader.Close()
	for table := range data.Tables {
		name, count := prefix+data.TableName(table), int64(0)
		for pair, err := range reader.Scan(c.Context(), name, client.Range{}) {
			c.Must(err)
			if key, value := data.Pair(table, min(count, data.Keys(table)-1)); !bytes.Equal(key, pair.Key) || !bytes.Equal(value, pair.Value) {
				c.Fatalf("pair %d of %s, with the key %q, is not the backup's", count, name, pair.Key)
			}
			count++
		}
		if count != data.Keys(table) {
			c.Fatalf("%s has %d pairs of %d", name, count, data.Keys(table))
		}
	}
	c.Within(time.Minute, func() error { return c.Start("verify").Err() }) // a replica may still be on its way
}

// Workload prepares the clients and operator of `lab chaos`, and fills in where they run. Start it as faults begin, and Finish it after them.
func (c *Cluster) Workload(config workload.Config) *workload.Workload {
	c.Helper()
	config.Cluster, config.Store, config.LocalStore = c.Dir, c.Store.URL(""), "file://"+c.Store.Dir
	config.Dial, config.Seed, config.Record, config.Paths = c.Operator.NewProgram().Dial, c.Seed, c.Record, new(workload.Paths)
	load, err := workload.Prepare(c.Context(), config)
	c.Must(err)
	return load
}

// end looks for damage in the logs. After a failure it saves the cluster's own account of itself, and the disks.
func (c *Cluster) end() {
	for _, m := range c.Machines().Where(func(*Machine) bool { return !c.MayBeDamaged }) {
		for _, line := range c.excuses.Unexplained(m.LogFile) {
			c.Errorf("%s of %s found damage that no fault explains: %s", m, c.Name, line)
		}
	}
	if c.Failed() || *keep {
		var account string
		for _, command := range []*Command{c.Start("status"), c.Start("nodes"), c.Start("jobs", "--json"), c.Start("shards")} {
			_, stdout, stderr := command.Wait()
			account += stdout + stderr + "\n"
		}
		c.Logf("%s at the end:\n%.2500s", c.Name, account)
		if err := os.WriteFile(filepath.Join(c.Dir, "status.txt"), []byte(account), 0o600); err != nil {
			c.Error(err)
		}
		c.Machines().Each((*Machine).Kill)
	}
}
