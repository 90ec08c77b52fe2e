package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/client"
)

var (
	catalogSeeds     = flag.Uint64("catalog-seeds", 2, "how many histories TestCatalogFaults runs")
	firstCatalogSeed = flag.Uint64("first-catalog-seed", 1, "the first one's seed")
)

// Around each kind of change, coordinators lose their disks, go back to old ones or are cloned, and processes
// start in random order. No look-up may be wrong meanwhile, and one unforced recovery must bring everything back.
func TestCatalogFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstCatalogSeed; seed < *firstCatalogSeed+*catalogSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &catalogHistory{operator: newOperator(t), random: rand.New(rand.NewPCG(seed, 0)), want: contents{}, snapshots: map[string][]string{}}
			h.play()
		})
	}
}

type catalogHistory struct {
	*operator
	random    *rand.Rand
	nodes     int
	want      contents
	snapshots map[string][]string // by coordinator
}

// A catalogChange is a command, and what it does to the model.
type catalogChange struct {
	command []string
	removes string   // a table's name
	adds    contents // tables
	// isDone reports whether the cluster shows the change. If it is nil, the list of tables tells.
	isDone func() bool
}

func (h *catalogHistory) changes() []catalogChange {
	s := h.importData("b", tenants(), "--file-size", "256KiB")
	succeeded := func(id string) func() bool {
		return func() bool {
			return slices.ContainsFunc(h.jobs(), func(j job) bool { return j.ID == id && j.State == "succeeded" })
		}
	}
	return []catalogChange{
		{command: []string{"table", "create", "created"}, adds: contents{"created": {}}},
		{command: []string{"table", "drop", "dropped"}, removes: "dropped"},
		{command: []string{"table", "rename", "before", "after"}, removes: "before", adds: contents{"after": h.want["before"]}},
		{command: []string{"restore", s.url, "--id", "r", "--group-by", "/", "--shard-size", "2MiB"}, adds: s.contents, isDone: succeeded("r")},
		{command: []string{"backup", "--to", h.store.url("copy"), "--id", "b"}, isDone: succeeded("b")},
		{command: []string{"node", "drain", "node-1"}, isDone: func() bool {
			return !slices.ContainsFunc(h.members(), func(m member) bool { return m.Name == "node-1" && m.State == "active" })
		}},
	}
}

func (h *catalogHistory) play() {
	h.nodes = 10 + h.random.IntN(2) // so that no coordinator has to be a keeper
	h.up(h.nodes)
	for _, table := range []string{"steady", "dropped", "before"} {
		h.createWithValue(h.want, table)
	}
	changes := h.changes()
	for _, i := range h.random.Perm(len(changes)) {
		h.interrupt(changes[i])
	}
	h.checkData(h.want)
	h.run("inspect", h.store.url("copy"), "--check")
}

func (h *catalogHistory) interrupt(change catalogChange) {
	h.Logf("around %q", change.command)
	delete(h.want, change.removes)
	command := h.start(change.command...)
	select {
	case <-command.done:
	case <-time.After(time.Duration(20<<h.random.IntN(7)) * time.Millisecond):
	}
	h.strike()
	h.run("recover", "--catalog")

	maps.Copy(h.want, change.adds)
	isDone := change.isDone
	if isDone == nil {
		isDone = func() bool {
			return slices.EqualFunc(h.tables(), h.want.names(), func(t table, name string) bool { return t.Name == name })
		}
	}
	h.up(h.nodes)
	if command.status() == 0 && !isDone() {
		h.Fatalf("an acknowledged change was undone: %s", command)
	}
	h.eventually(func() error {
		if isDone() {
			return nil
		}
		return fmt.Errorf("%s", h.start(change.command...))
	})
	h.checkExport(h.want)
	c := h.client()
	for _, table := range h.want.names() {
		h.must(h.write(c, h.want[table], table, "k", fmt.Sprint(table, h.random.Int())))
	}
}

// strike harms the coordinators' disks, and starts everything but perhaps one node again.
func (h *catalogHistory) strike() {
	stopped := slices.Clone(allCoordinators)
	share := h.random.IntN(3)
	for _, n := range h.processes().Nodes() {
		if h.random.IntN(2) < share {
			stopped = append(stopped, n.Name)
		}
	}
	h.kill(stopped...)
	for _, name := range allCoordinators {
		h.snapshots[name] = append(h.snapshots[name], h.snapshot(name))
		switch h.random.IntN(5) {
		case 0, 1:
			h.Logf("%s loses its disk", name)
			h.loseDisks(name)
		case 2, 3:
			h.rollBack(name, h.anySnapshot(name))
		}
	}
	if len(stopped) > len(allCoordinators) && h.random.IntN(2) == 0 {
		stopped = stopped[:len(stopped)-1]
	}
	var starts []func()
	for _, name := range stopped {
		starts = append(starts, func() { h.launch(name) })
	}
	folders := []string{h.dir}
	if h.random.IntN(3) == 0 {
		folder, clones, stopClones := h.clones()
		defer stopClones()
		folders, starts = append(folders, folder), append(starts, clones...)
	}
	stopLookUps := h.keepLookingUp(folders)
	defer stopLookUps()
	for _, i := range h.random.Perm(len(starts)) {
		starts[i]()
		time.Sleep(time.Duration(1<<h.random.IntN(10)) * time.Millisecond)
	}
	time.Sleep(time.Duration(h.random.IntN(3000)) * time.Millisecond)
}

func (h *catalogHistory) anySnapshot(name string) string {
	all := h.snapshots[name]
	i := h.random.IntN(len(all))
	h.Logf("using snapshot %d of %d of %s", i+1, len(all), name)
	return all[i]
}

// clones prepares copies of the coordinators at addresses of their own, with a cluster folder that lists those.
func (h *catalogHistory) clones() (folder string, starts []func(), stop func()) {
	h.Log("the coordinators are cloned")
	folder, err := os.MkdirTemp(h.work, "clones")
	h.must(errors.Join(err, os.CopyFS(folder, os.DirFS(filepath.Join(h.dir, "credentials")))))
	var running []*command
	for _, p := range h.processes().Coordinators() {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		h.must(err)
		address, data := port.Addr().String(), filepath.Join(folder, p.Name)
		h.must(os.CopyFS(data, os.DirFS(h.anySnapshot(p.Name))))
		h.edit(filepath.Join(folder, "cluster.json"), func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(p.Advertise), []byte(address)) })
		starts = append(starts, func() {
			h.must(port.Close())
			running = append(running, h.start("serve", "coordinator", "--cluster", folder, "--data", data,
				"--name", p.Name, "--zone", p.Zone, "--listen", address, "--advertise", address))
		})
	}
	return folder, starts, func() {
		for _, c := range running {
			_ = c.cmd.Process.Kill() // it may have ended
			if c.status(); crash.MatchString(c.stderr.String()) {
				h.Errorf("a clone crashed: %s", crash.FindString(c.stderr.String()))
			}
		}
	}
}

// keepLookingUp checks that each table gives its last value or `unavailable`, through each folder, until stop is called.
func (h *catalogHistory) keepLookingUp(folders []string) (stop func()) {
	var stopped atomic.Bool
	var readers errgroup.Group
	for _, folder := range folders {
		for table, pairs := range h.want {
			readers.Go(func() error {
				for ; !stopped.Load(); time.Sleep(100 * time.Millisecond) {
					if value, err := h.getAfresh(folder, table, "k"); value != pairs["k"] && !errors.Is(err, client.ErrUnavailable) {
						return fmt.Errorf("through %s, %s gave %q and %w, not %q", folder, table, value, err, pairs["k"])
					}
				}
				return nil
			})
		}
	}
	return func() {
		stopped.Store(true)
		h.must(readers.Wait())
	}
}
