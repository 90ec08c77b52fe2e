package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// A faultyJob is one kind of job, on a cluster that is ready for it.
type faultyJob struct {
	*whole.Cluster
	// command returns once the job's tables serve, and check then fails the test unless its result is right.
	command []string
	check   func(output string)
}

// jobKinds each read a few megabytes from the store.
var jobKinds = map[string]func(*whole.World) faultyJob{
	"restore": func(w *whole.World) faultyJob {
		c, url := damagedCluster(w)
		return faultyJob{c, []string{"restore", url, "--prefix", "new/", "--wait", "tables"}, func(string) { expectNoDifference(c, url, "--prefix", "new/") }}
	},
	"rollback": func(w *whole.World) faultyJob {
		c, url := damagedCluster(w)
		return faultyJob{c, []string{"restore", url, "--replace", "--key-prefix", "k", "--wait", "tables"}, func(string) { expectNoDifference(c, url) }}
	},
	"diff": func(w *whole.World) faultyJob {
		c, url := damagedCluster(w)
		return faultyJob{c, []string{"diff", url}, func(output string) {
			if found := strings.Count(output, `"key"`); found != faultyGrid.tables*faultyGrid.keys {
				w.Errorf("%d keys differ", found)
			}
		}}
	},
	"standby": func(w *whole.World) faultyJob {
		s, c := newSource(w, "old"), w.NewCluster("new", 4)
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby")
		c.Run("job", "pause", "standby")
		s.putMany("a", 40, 64<<10, true)
		s.put("d", "key", "in a new table")
		s.Run("freeze")
		s.addPoint("--full") // which must be compared
		return faultyJob{c, []string{"job", "promote", "standby"}, func(string) { expectNoDifference(c, s.url) }}
	},
}

var faultyGrid = grid{4, 12}

func damagedCluster(w *whole.World) (c *whole.Cluster, url string) {
	c = w.NewCluster("main", 6)
	return c, faultyGrid.damaged(c, noisyValues(64<<10), plainValues(1), "--shard-size", "1MiB")
}

// jobFaults strike a node that leads a shard, or the leading coordinator.
var jobFaults = map[string]func(c *whole.Cluster, node *whole.Machine) (mend func()){
	"no store": func(c *whole.Cluster, node *whole.Machine) func() { return cutFromStore(c.World, node) },
	"cut-off node": func(c *whole.Cluster, node *whole.Machine) func() {
		return c.Network.Partition([]*whole.Host{node.Host}, c.Nodes().Without(whole.Machines{node}).Hosts())
	},
	"dead node": func(_ *whole.Cluster, node *whole.Machine) func() {
		node.CutPower()
		return node.Start
	},
	"stuck disk": func(c *whole.Cluster, node *whole.Machine) func() {
		if !whole.SlowDisks {
			c.Skip("needs the flags of slowdisks.sh")
		}
		return node.FreezeDisk()
	},
	"new leader": func(c *whole.Cluster, _ *whole.Machine) func() {
		leader := leadingCoordinator(c)
		leader.CutPower()
		return leader.Start
	},
}

func TestNoSingleFaultStopsAnyKindOfJob(t *testing.T) {
	for kind, prepare := range jobKinds {
		for fault, inflict := range jobFaults {
			for when, delay := range map[string]time.Duration{"at once": 0, "midway": 1500 * time.Millisecond} {
				t.Run(kind+"/"+fault+"/"+when, func(t *testing.T) {
					whole.Run(t, func(w *whole.World) {
						job := prepare(w)
						node := job.Machine(listShards(job.Cluster)[0].Leader)
						setRates(job.Nodes(), 512<<10)
						command := job.Start(job.command...)
						time.Sleep(delay)
						defer inflict(job.Cluster, node)()
						setRates(job.Nodes(), 0)
						defer time.AfterFunc(90*time.Second, command.Interrupt).Stop()
						if err := command.Err(); err != nil {
							w.Fatalf("%v\n%s", err, statusOf(job.Cluster))
						}
						job.check(command.Succeeds())
					})
				})
			}
		}
	}
}
