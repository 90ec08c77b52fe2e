package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/process/local"
)

// These are the objects that --json prints.
type (
	job struct {
		ID         string  `json:"id"`
		State      string  `json:"state"`
		Reason     string  `json:"reason"`
		Phase      string  `json:"phase"`
		Tables     int     `json:"tables"`
		TablesDone int     `json:"tables_done"`
		Bytes      int64   `json:"bytes"`
		BytesDone  int64   `json:"bytes_done"`
		Seconds    float64 `json:"seconds"`
		Late       int     `json:"late_replicas"`
	}
	table struct {
		Name     string `json:"name"`
		State    string `json:"state"`
		Keys     uint64 `json:"keys"`
		Bytes    uint64 `json:"bytes"`
		Checksum string `json:"checksum"`
	}
	shard struct {
		ID           uint64   `json:"id"`
		State        string   `json:"state"`
		StoredBytes  int64    `json:"stored_bytes"`
		LogicalBytes int64    `json:"logical_bytes"`
		Replicas     []string `json:"replicas"`
		Leader       string   `json:"leader"`
		Note         string   `json:"note"`
	}
	member struct {
		Name    string `json:"name"`
		Role    string `json:"role"`
		Zone    string `json:"zone"`
		Address string `json:"address"`
		State   string `json:"state"`
		Live    bool   `json:"live"`
		Leader  bool   `json:"leader"`
	}
	plan struct {
		Tables          int     `json:"tables"`
		Files           int64   `json:"files"`
		Shards          int     `json:"shards"`
		SmallShards     int     `json:"small_shards"`
		ReplicaSkew     float64 `json:"replica_skew"`
		LeaderSkew      float64 `json:"leader_skew"`
		ByteSkew        float64 `json:"byte_skew"`
		DiskNeeded      int64   `json:"disk_needed"`
		DiskFree        int64   `json:"disk_free"`
		ExpectedSeconds float64 `json:"expected_seconds"`
	}
)

func (o *operator) jobs() []job       { o.Helper(); return decode[job](o.run("jobs", "--json")) }
func (o *operator) tables() []table   { o.Helper(); return decode[table](o.run("tables", "--json")) }
func (o *operator) shards() []shard   { o.Helper(); return decode[shard](o.run("shards", "--json")) }
func (o *operator) members() []member { o.Helper(); return decode[member](o.run("nodes", "--json")) }

func (o *operator) job(id string) job {
	o.Helper()
	return decodeOne[job](o.run("job", "show", id, "--json"))
}

// tablesIn returns the names of the tables in a state.
func (o *operator) tablesIn(state string) (names []string) {
	o.Helper()
	for _, t := range o.tables() {
		if t.State == state {
			names = append(names, t.Name)
		}
	}
	return names
}

func (o *operator) leadingCoordinator() (name string) {
	o.Helper()
	o.eventually(func() error {
		leaders := slices.DeleteFunc(o.members(), func(m member) bool { return !m.Leader })
		if len(leaders) != 1 || leaders[0].Role != "coordinator" {
			return fmt.Errorf("the leaders are %v", leaders)
		}
		name = leaders[0].Name
		return nil
	})
	return name
}

// up starts what is not running of a cluster of so many nodes.
func (o *operator) up(nodes int, flags ...string) {
	o.Helper()
	if o.simulated != nil {
		if o.dir != o.simulated.Dir() {
			o.simulated = newSimulatedCluster(o.simulated.World, filepath.Base(o.dir))
		}
		o.simulated.grow(nodes, flags...)
		o.must(o.simulated.up(o.ctx, nodes))
		return
	}
	o.run(append([]string{"up", "--dir", o.dir, "--nodes", strconv.Itoa(nodes)}, flags...)...)
}

// processes is the means to signal the cluster's processes, and to start one alone, as local.Cluster has them.
type processes interface {
	Processes() []local.Process
	Coordinators() []local.Process
	Nodes() []local.Process
	DataDir(name string) string
	LogFile(name string) string
	Pid(name string) (int, error)
	Start(name string) error
	Stop(ctx context.Context, name string) error
	Kill(name string) error
	Pause(name string) error
	Resume(name string) error
	Up(context.Context) error
	Down(context.Context) error
}

func (o *operator) processes() processes {
	o.Helper()
	if o.simulated != nil {
		return o.simulated
	}
	cluster, err := local.Open(o.dir, local.Options{Binary: binary})
	o.must(err)
	return cluster
}

// kill ends processes as kill -9 does; with no names, all of them. They stop at the same moment.
func (o *operator) kill(names ...string) {
	o.Helper()
	cluster := o.processes()
	if len(names) == 0 {
		for _, p := range cluster.Processes() {
			names = append(names, p.Name)
		}
	}
	for _, name := range names {
		_ = cluster.Pause(name) // it may not be running
	}
	for _, name := range names {
		o.must(cluster.Kill(name))
	}
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*"msg":"recovered from a panic)(?s:.*)`)

// stopCluster kills the cluster, if there is one, and fails the test if any process ever crashed.
func (o *operator) stopCluster() {
	cluster, err := local.Existing(o.dir)
	if err != nil {
		return
	}
	if o.Failed() {
		o.explainFailure(cluster)
	}
	o.kill()
	for _, p := range cluster.Processes() {
		log, _ := os.ReadFile(cluster.LogFile(p.Name)) // it may never have started
		if found := crash.Find(log); found != nil {
			o.Errorf("%s crashed: %.4000s", p.Name, found)
		}
	}
}

func (o *operator) client() *client.Client {
	o.Helper()
	c, err := client.Open(o.dir, client.WithTimeout(testTimeout), client.WithDialer(o.dial))
	o.must(err)
	o.Cleanup(func() { o.must(c.Close()) })
	return c
}

// restore runs a restore that must succeed.
func (o *operator) restore(url string, flags ...string) job {
	o.Helper()
	return o.succeeds(o.startRestore(url, flags...))
}

func (o *operator) startRestore(url string, flags ...string) *command {
	o.Helper()
	return o.start(append([]string{"restore", url, "--json"}, flags...)...)
}

// wait follows a job that must succeed.
func (o *operator) wait(id string) job {
	o.Helper()
	return o.succeeds(o.start("job", "wait", id, "--json"))
}

func (o *operator) succeeds(c *command) job {
	o.Helper()
	j := decodeOne[job](c.exits(0))
	if j.State != "succeeded" || j.Reason != "" || j.TablesDone != j.Tables || j.BytesDone != j.Bytes || j.Seconds <= 0 {
		o.Fatalf("a job that succeeded is described as %+v", j)
	}
	o.exempt = append(o.exempt, decodeOne[struct {
		Nodes []string `json:"exempt_nodes"`
	}](c).Nodes...)
	return j
}

// awaitJob waits until a job exists and is as wanted.
func (o *operator) awaitJob(id string, wanted func(job) bool) (found job) {
	o.Helper()
	o.eventually(func() error {
		jobs := o.jobs()
		i := slices.IndexFunc(jobs, func(j job) bool { return j.ID == id })
		if i < 0 {
			return fmt.Errorf("there is no job %s", id)
		}
		found = jobs[i]
		if !wanted(found) && found.State != "running" && found.State != "paused" {
			o.Fatalf("the job has ended: %+v", found)
		}
		return unless(wanted(found), "the job is %+v", found)
	})
	return found
}

func partlyDone(j job) bool { return j.TablesDone > 0 && j.TablesDone < j.Tables }

func pausedFor(reason string) func(job) bool {
	return func(j job) bool { return j.State == "paused" && strings.Contains(j.Reason, reason) }
}

// shape returns where the shards are. A node counts as live if its process is.
func (o *operator) shape() (shape rig.Shape) {
	o.Helper()
	for _, s := range o.shards() {
		shape.Shards = append(shape.Shards, &api.Shard{
			Id: s.ID, State: s.State, StoredBytes: s.StoredBytes, LogicalBytes: s.LogicalBytes, Replicas: s.Replicas, Leader: s.Leader,
		})
	}
	cluster := o.processes()
	for _, m := range o.members() {
		if pid, _ := cluster.Pid(m.Name); m.Role == "node" && m.State == "active" && pid != 0 {
			shape.Live = append(shape.Live, m.Name)
		}
	}
	return shape
}

// inShape checks that every shard serves from three live nodes, and P4 and P5.
func (o *operator) inShape(exempt ...string) error {
	o.Helper()
	shape := o.shape()
	if err := shape.CheckBalanced(exempt...); err != nil {
		return err
	}
	return shape.CheckCompact(int64(len(o.tables())))
}

// checkShape checks what a job's success promises at once. A node that the job named as exempt, as one
// that is slow on a busy machine may be, must get its share afterwards.
func (o *operator) checkShape() {
	o.Helper()
	exempt := o.exempt
	o.exempt = nil
	o.must(o.inShape(exempt...))
	if len(exempt) > 0 {
		o.awaitShape()
	}
}

func (o *operator) awaitShape() {
	o.Helper()
	o.eventually(func() error { return o.inShape() })
}

// files returns the size of each file that a process keeps, by path.
func (o *operator) files(name string) map[string]int64 {
	disk, sizes := vfs.Default, map[string]int64{}
	if o.simulated != nil {
		disk = o.simulated.Machine(name).Disk()
	}
	for pending := []string{filepath.Join(o.dir, name)}; len(pending) > 0; pending = pending[1:] {
		entries, _ := disk.List(pending[0]) // files come and go under the walk
		for _, entry := range entries {
			path := filepath.Join(pending[0], entry)
			if info, err := disk.Stat(path); err == nil && info.IsDir() {
				pending = append(pending, path)
			} else if err == nil {
				sizes[path] = info.Size()
			}
		}
	}
	return sizes
}
