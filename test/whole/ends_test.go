package whole_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/test/whole"
)

// An errand brings a cluster from a source's first point to its second, or says what that would take.
type errand struct {
	name string
	// prepare gives the cluster the first point, and change has the source make the second.
	prepare func(s *source, c *whole.Cluster)
	change  func(s *source)
	command func(s *source) []string // whose job, if it has one, is called "job"
}

func restoreFirst(s *source, c *whole.Cluster) { c.Run("restore", s.url, "--shard-size", "1MiB") }

func followFirst(s *source, c *whole.Cluster) {
	c.Run("restore", s.url, "--shard-size", "1MiB", "--follow", "--id", "job")
}

func addPlainPoint(s *source) { s.addPoint() }

func restoreWith(flags ...string) func(*source) []string {
	return func(s *source) []string { return append([]string{"restore", s.url, "--id", "job"}, flags...) }
}

func promoteJob(*source) []string { return []string{"job", "promote", "job"} }

var errands = []errand{
	{"restore", func(*source, *whole.Cluster) {}, addPlainPoint, restoreWith("--shard-size", "1MiB")},
	{"rollback", restoreFirst, addPlainPoint, restoreWith("--replace")},
	{"rollback of a range", restoreFirst, addPlainPoint, restoreWith("--replace", "--key-prefix", "many-")},
	{"standby", followFirst, func(s *source) { s.Run("freeze"); s.addPoint() }, promoteJob},
	{"standby that compares", followFirst, func(s *source) { s.Run("freeze"); s.addPoint("--full") }, promoteJob},
	{"diff", restoreFirst, addPlainPoint, func(s *source) []string { return []string{"diff", s.url} }},
}

// A mishap stays until the errand has ended. If the errand cannot end beside it, it stays until its cause has been named.
type mishap struct {
	name  string
	begin func(c *whole.Cluster, victim *whole.Machine) (mend func())
	cause *regexp.Regexp
}

const littleMemory, slowLinks = "little memory", "slow links"

var mishaps = []mishap{
	{name: littleMemory, begin: func(*whole.Cluster, *whole.Machine) func() { return func() {} }},
	{name: slowLinks, begin: func(c *whole.Cluster, _ *whole.Machine) func() { setRates(c.Nodes(), 100<<10); return func() {} }},
	{name: "a dead node", begin: func(_ *whole.Cluster, m *whole.Machine) func() { m.Kill(); return m.Start }},
	{name: "a full disk", begin: func(_ *whole.Cluster, m *whole.Machine) func() { return m.FillDisk(99) }},
	{name: "a stuck disk", begin: func(_ *whole.Cluster, m *whole.Machine) func() { return m.FreezeDisk() }},
	{name: "a cut-off node", begin: func(c *whole.Cluster, m *whole.Machine) func() {
		return c.Network.Partition([]*whole.Host{m.Host}, c.Nodes().Without(whole.Machines{m}).Hosts())
	}},
	{name: "a node without the store", begin: func(c *whole.Cluster, m *whole.Machine) func() {
		return c.Network.Partition([]*whole.Host{m.Host}, []*whole.Host{c.Store.Host})
	}},
	{name: "a new leader", begin: func(c *whole.Cluster, _ *whole.Machine) func() {
		leader := leadingCoordinator(c)
		leader.Kill()
		return leader.Start
	}},
	{name: "no store", cause: regexp.MustCompile(`\bstore\b`), begin: func(c *whole.Cluster, _ *whole.Machine) func() {
		c.Store.SetFaults(emulator.Faults{Down: true})
		return func() { c.Store.SetFaults(emulator.Faults{}) }
	}},
	{name: "small disks", cause: regexp.MustCompile(`disk|room`), begin: func(c *whole.Cluster, _ *whole.Machine) func() {
		shrinkDisks(c, 100<<20, 94)
		return func() { c.Nodes().Each(func(m *whole.Machine) { m.ResizeDisk(100<<30, 0) }) }
	}},
}

// With the first seed the mishap comes before the errand. With others it comes at some moment of it.
func TestEveryKindOfJobEndsBesideEachMishap(t *testing.T) {
	t.Parallel()
	for _, errand := range errands {
		t.Run(errand.name, func(t *testing.T) {
			t.Parallel()
			for _, mishap := range mishaps {
				t.Run(mishap.name, func(t *testing.T) {
					whole.RunSeeds(t, 2, func(w *whole.World) { errand.endsBeside(w, mishap) })
				})
			}
		})
	}
}

func (k errand) endsBeside(w *whole.World, mishap mishap) {
	if mishap.name == littleMemory {
		limits.Assume(256 << 20)
	}
	s, c := newSource(w, "source"), w.NewCluster("target", 6)
	fill := func() {
		for table := range 3 {
			s.putMany(tableNames[table], 24, 50<<10, true)
		}
	}
	fill()
	s.addPoint()
	first := s.points[s.newest]
	k.prepare(s, c)
	fill()
	following := k.command(s)[0] == "job"
	if following { // or it would apply the point before the mishap
		c.Run("job", "pause", "job")
	}
	k.change(s)

	victim := c.Nodes()[w.Random.IntN(len(c.Nodes()))]
	if shards := listShards(c); len(shards) > 0 {
		victim = c.Machine(shards[w.Random.IntN(len(shards))].Leader)
	}
	var mend func()
	setRates(c.Nodes(), 1<<20)
	if w.Seed == 1 {
		mend = mishap.begin(c, victim)
	}
	if following {
		c.Run("job", "resume", "job")
	}
	command := startWatched(c, k.command(s))
	if mend == nil {
		time.Sleep(time.Duration(w.Random.Int64N(int64(4 * time.Second))))
		mend = mishap.begin(c, victim)
	}

	if mishap.cause != nil {
		refused := command.namesCause(mishap.cause)
		mend()
		mend = func() {}
		if time.Sleep(5 * time.Second); refused {
			command = startWatched(c, k.command(s))
		}
	}
	if !command.endsWithin(5 * time.Minute) {
		late := fmt.Errorf("the command has not ended: %s", command.explanation())
		if mishap.name != slowLinks || k.name == "restore" || k.name == "diff" || !command.endsWithin(10*time.Minute) {
			w.Fatal(late)
		}
		knownbug.Expect(w, "Over slow links, a rollback or a standby takes several times as long as the links need", "has not ended", late)
	}
	output := command.Succeeds()
	mend()
	setRates(c.Nodes(), 0)
	if k.name == "diff" {
		expectWrites(w, parseWrites(w, output), writesBetween(first, s.now))
	} else {
		holds(c, "", s.now)
	}
}

// A watched command is one whose end can be waited for with a limit.
type watched struct {
	*whole.Command
	cluster *whole.Cluster
	ended   chan struct{}
}

func startWatched(c *whole.Cluster, args []string) watched {
	command := watched{c.Start(args...), c, make(chan struct{})}
	go func() {
		defer close(command.ended)
		_ = command.Err()
	}()
	return command
}

func (w watched) endsWithin(limit time.Duration) bool {
	select {
	case <-w.ended:
		return true
	case <-time.After(limit):
		return false
	}
}

// namesCause fails the test unless the command succeeds, or it or its job names the cause, within 30 s. It reports whether the command has failed.
func (w watched) namesCause(cause *regexp.Regexp) (refused bool) {
	for range 30 {
		ended := w.endsWithin(time.Second)
		if ended && w.Err() == nil || cause.MatchString(w.explanation()) {
			return ended && w.Err() != nil
		}
	}
	w.cluster.Fatalf("after 30 s, the cause is not named: %s", w.explanation())
	return false
}

// explanation returns the command's error once it has ended, and until then what its job says.
func (w watched) explanation() string {
	if w.endsWithin(time.Millisecond) {
		return fmt.Sprint(w.Err())
	}
	if w.cluster.Start("job", "show", "job").Err() != nil {
		return "there is no job"
	}
	return strings.TrimSpace(describeJob(jobNamed(w.cluster, "job")).Error())
}
