package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/process/local"
)

const (
	servedShare = "served_share"
	nodeSockets = "node_sockets"

	// In an overload, a client starts so many requests a second. Each is a put and a get, within one deadline.
	overloadRate     = 10
	overloadDeadline = 5 * time.Second
	// restAfterRestore lets the nodes do what follows a restore while they still have all the cores.
	restAfterRestore = 25 * time.Second
)

// addOverload adds the rows in which a fault gives the nodes far more work than their cores can do at once.
func addOverload(add adder) {
	s := capped(90, 0, gen.Config{Bytes: 40 * mb, Tables: 3000, Files: 30_000, UniformTables: true, UniformFiles: true})
	s.Zones, s.Memory, s.InRAM, s.TinyShards, s.after = 3, 600*mb, true, true, (*run).endureOverload
	for _, s.CrowdCores = range []int{3, 2} {
		add(fmt.Sprint("overload/", s.CrowdCores, "-cores"), fmt.Sprint("90 nodes with 30,000 shards share ", s.CrowdCores, " cores; a zone is cut off, it returns, and everything restarts"),
			s, Goal{Figure: servedShare, Limit: 0.99, AtLeast: true})
	}
}

// endureOverload crowds the nodes onto a few cores, and counts the requests that succeed after each of three faults.
func (r *run) endureOverload() error {
	parallel.Sleep(r.ctx, restAfterRestore)
	if err := r.crowd(r.cores[:r.scenario.CrowdCores], r.cores[r.scenario.CrowdCores:]); err != nil {
		return err
	}
	for _, stage := range []struct {
		name         string
		begin        func() (began time.Time, _ error)
		grace, lasts time.Duration
	}{
		{"quiet", func() (time.Time, error) { return time.Now(), nil }, 5 * time.Second, 15 * time.Second},
		{"cut", func() (time.Time, error) { r.cutZone(); return time.Now(), nil }, 10 * time.Second, 30 * time.Second},
		{"healed", func() (time.Time, error) { r.Network.Heal(); return time.Now(), nil }, 10 * time.Second, 40 * time.Second},
		{"restarted", func() (time.Time, error) { return r.killAndStart(r.Cluster.Processes()) }, 30 * time.Second, time.Minute},
	} {
		r.options.Logf("Beginning the stage %s.", stage.name)
		began, err := stage.begin()
		if err != nil {
			return fmt.Errorf("%s: %w", stage.name, err)
		}
		r.countServed(stage.name, began, stage.grace, stage.lasts)
	}
	// The checks need every shard, and those that nobody has asked for may still be waiting for a core.
	if err := r.crowd(r.cores, r.cores); err != nil {
		return err
	}
	r.note(r.timeUntilAllServe(time.Now()))
	return nil
}

// crowd moves the nodes to some cores, and the coordinators and the lab to others.
func (r *run) crowd(nodes, others []uint64) (err error) {
	r.crowded = nodes
	move := func(pid int, cores []uint64) {
		// Its exit status is also 1 if a thread has ended meanwhile, so a second try must fail too.
		try := func() error {
			return runQuietly(exec.CommandContext(r.ctx, taskset, "--all-tasks", "--pid", "--cpu-list", coreList(cores), strconv.Itoa(pid)))
		}
		if try() != nil {
			err = cmp.Or(err, try())
		}
	}
	for _, pid := range append([]int{os.Getpid()}, r.Relays()...) {
		move(pid, others)
	}
	for _, p := range r.Cluster.Processes() {
		if pid, _ := r.Cluster.Pid(p.Name); pid != 0 && p.Role == local.Node {
			move(pid, nodes)
		} else if pid != 0 {
			move(pid, others)
		}
	}
	return err
}

// launchInCrowd starts a node with one thread for Go, on the cores to which the nodes were last moved.
func (r *run) launchInCrowd(p local.Process, command *exec.Cmd) {
	if r.limitNode(p, command); p.Role == local.Node {
		runOn(r.crowded, command)
		command.Env = append(command.Env, "GOMAXPROCS=1")
	}
}

// cutZone cuts one zone's processes off from the others and from clients.
func (r *run) cutZone() {
	zone := r.process(r.victims[0]).Zone
	away, rest := []links.Host{}, []links.Host{r.Network.Outside()}
	for _, p := range r.Cluster.Processes() {
		if p.Zone == zone {
			away = append(away, r.Host(p.Name))
		} else {
			rest = append(rest, r.Host(p.Name))
		}
	}
	r.Network.Partition(away, rest)
}

// countServed sends requests for any key until a stage ends, and records how many of those after its grace have succeeded.
func (r *run) countServed(stage string, began time.Time, grace, lasts time.Duration) {
	defer r.profileStage(stage, lasts/2)()
	stop, cancel := context.WithDeadline(r.ctx, began.Add(lasts))
	defer cancel()
	var mu sync.Mutex
	var counted, served float64
	var lastFailed time.Duration
	before, from := r.readUsage(), time.Now()
	seen := r.callEvery(stop, time.Second/overloadRate, func(ctx context.Context) error {
		at := time.Since(began)
		wrong, err := r.putAndGet(ctx)
		mu.Lock()
		defer mu.Unlock()
		if r.note(wrong); err != nil {
			lastFailed = max(lastFailed, at)
		}
		if at >= grace {
			if counted++; err == nil {
				served++
			}
		}
		return err
	})
	share, sockets := served/max(counted, 1), r.countSockets()
	cores := between(before, r.readUsage(), r.Cluster.Nodes()).cpu / time.Since(from).Seconds()
	r.options.Logf("In the stage %s, the nodes used %.1f cores, and %.1f%% of the requests succeeded from %v on. %v", stage, cores, 100*share, grace, seen)
	r.set(stage+"_"+servedShare, share)
	r.set(stage+"_last_failure_seconds", lastFailed.Seconds())
	r.set(stage+"_median_seconds", seen.percentile(50).Seconds())
	r.set(stage+"_node_cores", cores)
	r.options.Logf("The median node has %d sockets, and the fullest %d.", sockets[len(sockets)/2], slices.Max(sockets))
	r.setWorst(nodeSockets, float64(slices.Max(sockets)))
	if least, ok := r.Figures[servedShare]; !ok || share < least {
		r.set(servedShare, share)
	}
}

// putAndGet writes a pair of any table again, and reads it.
func (r *run) putAndGet(ctx context.Context) (wrong, err error) {
	ctx, cancel := context.WithTimeout(ctx, overloadDeadline)
	defer cancel()
	w := workload{client: r.Client, dataset: r.backup.Dataset}
	t := rand.IntN(w.dataset.Tables)
	i := rand.Int64N(w.dataset.Keys(t))
	if wrong, err = w.operate(ctx, t, i, true); err != nil {
		return wrong, err
	}
	return w.operate(ctx, t, i, false)
}

// countSockets returns the number of sockets of each node, in ascending order.
func (r *run) countSockets() (counts []int) {
	for _, node := range r.Cluster.Nodes() {
		var targets []string
		pid, _ := r.Cluster.Pid(node.Name)
		if p, err := procfs.NewProc(pid); err == nil {
			targets, _ = p.FileDescriptorTargets()
		}
		counts = append(counts, strings.Count(strings.Join(targets, "\n"), "socket:["))
	}
	slices.Sort(counts)
	return counts
}
