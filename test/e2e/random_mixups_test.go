package e2e

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

var (
	mixUpSeeds     = flag.Uint64("mix-up-seeds", 2, "how many histories TestRandomMixUpsLoseNothing runs")
	firstMixUpSeed = flag.Uint64("first-mix-up-seed", 1, "the first one's seed")
)

const (
	mixUpNodes = 6
	// mixUpLength is how long processes get to do harm. A shorter time could only make the test miss some.
	mixUpLength = 4 * time.Second
)

// Clusters start with their folders, names, addresses, mounts and snapshots mixed up. The disks that took part must
// afterwards hold every pair that they held before, and once everything is put right the cluster must serve them all.
func TestRandomMixUpsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstMixUpSeed; seed < *firstMixUpSeed+*mixUpSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &mixUps{operator: newOperator(t), random: rand.New(rand.NewPCG(seed, 0)), want: contents{}}
			m.play()
		})
	}
}

// mixUps is one history. Each process's data folder is a link to a volume, and changing the link has the effect of a mount.
type mixUps struct {
	*operator
	random *rand.Rand
	want   contents

	names        []string // of the processes
	own, foreign volumes  // foreign is of another cluster, with the same names and credentials
	snapshots    []volumes
}

// volumes has a folder for each process's name.
type volumes map[string]string

// A mixUp says how the processes start.
type mixUp struct {
	first, later volumes           // later are mounted under running processes
	addresses    map[string]string // the node whose address a node takes
}

func (m *mixUps) play() {
	m.names = slices.Concat(allCoordinators, nodeNames(mixUpNodes))
	m.foreign = m.newCluster(contents{}, "foreign")
	m.forgetCluster()
	m.own = m.newCluster(m.want, "own")
	for round := range 3 {
		m.saveSnapshots()
		m.createWithValue(m.want, fmt.Sprint("round-", round))
		m.endure(m.drawMistakes())
	}
	m.saveSnapshots()
	for _, name := range m.shards()[0].Replicas {
		m.retry("node", "drain", name)
	}
	m.createWithValue(m.want, "after-the-move")
	m.saveSnapshots()
	m.endure(m.drawSnapshots())
}

// newCluster fills a cluster on new volumes, and stops it.
func (m *mixUps) newCluster(want contents, label string) volumes {
	m.up(mixUpNodes)
	want[label] = map[string]string{"a": noise(m.random.Uint64(), 1000), "z": label}
	m.restore(m.importData(label, want).url)
	m.createWithValue(want, label+"-created")
	m.keepers()
	m.awaitWhole()
	m.kill()
	made := volumes{}
	for _, name := range m.names {
		made[name] = filepath.Join(m.work, label+"-"+name)
		m.must(os.Rename(m.processes().DataDir(name), made[name]))
	}
	return made
}

// newVolume returns a copy of a volume, or an empty one if from is "".
func (m *mixUps) newVolume(label, from string) string {
	dir, err := os.MkdirTemp(m.work, label+"-")
	if m.must(err); from != "" {
		m.must(os.CopyFS(dir, os.DirFS(from)))
		m.must(os.RemoveAll(filepath.Join(dir, "RESERVE"))) // it holds nothing, and is most of the size
	}
	return dir
}

func (m *mixUps) mount(mounted volumes) {
	for name, volume := range mounted {
		dir := m.processes().DataDir(name)
		m.must(errors.Join(os.Symlink(volume, dir+".link"), os.Rename(dir+".link", dir)))
	}
}

func (m *mixUps) saveSnapshots() {
	m.kill()
	saved := volumes{}
	for _, name := range m.names {
		saved[name] = m.newVolume("saved", m.own[name])
	}
	m.snapshots = append(m.snapshots, saved)
	m.putRight()
}

func (m *mixUps) restoredSnapshot(name string, i int) string {
	return m.newVolume(fmt.Sprint("snapshot", i), m.snapshots[i][name])
}

func (m *mixUps) drawMistakes() mixUp {
	u := mixUp{first: maps.Clone(m.own), later: volumes{}, addresses: map[string]string{}}
	var shifted []string
	for _, name := range m.names {
		switch m.random.IntN(12) {
		case 0:
			u.first[name] = m.newVolume("empty", "")
		case 1:
			u.first[name] = m.newVolume("foreign", m.foreign[name])
		case 2:
			u.first[name] = m.restoredSnapshot(name, m.random.IntN(len(m.snapshots)))
		case 3:
			u.first[name], u.later[name] = m.newVolume("empty", ""), m.own[name]
		case 4:
			u.later[name] = m.newVolume("empty", "")
		case 5, 6, 7:
			shifted = append(shifted, name)
		}
	}
	for i, name := range shifted { // a new machine takes the first name
		if u.first[name] = m.own[shifted[max(i-1, 0)]]; i == 0 {
			u.first[name] = m.newVolume("empty", "")
		}
	}
	if nodes := nodeNames(mixUpNodes); m.random.IntN(2) == 0 {
		for i, j := range m.random.Perm(len(nodes)) {
			u.addresses[nodes[i]] = nodes[j]
		}
	}
	return u
}

// drawSnapshots has the coordinators know of the last move, and most nodes go back to before it.
func (m *mixUps) drawSnapshots() mixUp {
	u := mixUp{first: volumes{}}
	for _, name := range m.names {
		i := len(m.snapshots) - 1
		if !slices.Contains(allCoordinators, name) && m.random.IntN(8) > 0 {
			i--
		}
		u.first[name] = m.restoredSnapshot(name, i)
	}
	return u
}

func (m *mixUps) endure(u mixUp) {
	m.Logf("mixed up: %s", strings.ReplaceAll(fmt.Sprintf("%+v", u), m.work+"/", ""))
	m.kill()
	used := slices.AppendSeq(slices.Collect(maps.Values(u.first)), maps.Values(u.later))
	before := m.pairsOn(used)

	m.mount(u.first)
	listens := map[string]string{}
	for _, p := range m.processes().Nodes() {
		listens[p.Name] = p.Listen
	}
	cluster, err := local.Open(m.dir, local.Options{Binary: binary, Launch: func(p local.Process, cmd *exec.Cmd) {
		if address := listens[u.addresses[p.Name]]; address != "" {
			moveTo(cmd, address)
		}
	}})
	m.must(err)
	for _, i := range m.random.Perm(len(m.names)) {
		m.must(cluster.Start(m.names[i]))
	}
	time.Sleep(mixUpLength / 2)
	m.mount(u.later)
	time.Sleep(mixUpLength / 2)
	for name := range u.later {
		m.must(cluster.Stop(m.ctx, name)) // which is when a process writes most
	}
	m.kill()

	after := m.pairsOn(used)
	for pair := range before {
		if !after[pair] {
			m.Fatalf("no disk has %.80q any longer", pair)
		}
	}
	m.putRight()
	m.checkData(m.want)
}

// pairsOn returns the pairs that any of the volumes holds. No process may have taken its volume for damaged.
func (m *mixUps) pairsOn(used []string) map[[2]string]bool {
	pairs := map[[2]string]bool{}
	for _, volume := range used {
		aside, err := filepath.Glob(filepath.Join(volume, "damaged-*"))
		m.must(errors.Join(err, unless(len(aside) == 0, "a sound disk was set aside: %v", aside)))
		export := m.start("export", "--from-disk", volume, "--allow-partial")
		if export.status() != 0 { // as for a volume with no replicas
			continue
		}
		m.must(jsonl.Read(strings.NewReader(export.stdout.String()), func(r jsonl.Record) error {
			pairs[[2]string{string(r.Key), string(r.Value)}] = true
			return nil
		}))
	}
	return pairs
}

// putRight starts every process on its own volume, and follows the cluster's advice until it is whole.
func (m *mixUps) putRight() {
	m.mount(m.own)
	m.launch(m.names...)
	m.eventually(func() error {
		if catalog := m.start("recover", "--catalog"); catalog.status() != 0 {
			return fmt.Errorf("%s", catalog)
		}
		m.start("recover", "--shard", "all", "--yes").status() // it fails if no shard needs it
		export := m.start("export", "--timeout", "5s")
		return unless(export.status() == 0, "%s", export)
	})
	m.awaitWhole()
}
