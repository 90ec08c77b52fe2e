package whole_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/test/whole"
)

var record = flag.Bool("record", false, "save what TestWork measures in testdata/costs, in place of comparing it")

// work is what a task has cost, by the name of each measure.
type work map[string]float64

// A task is something that TestWork measures. The median of its runs may differ from the record by a share,
// which is well above the spread that journal/testing/whole-system.md reports.
type task struct {
	name                        string
	runs                        int
	tolerance, secondsTolerance float64
	measure                     func(*site) work
}

var tasks = []task{
	{"restore", 5, 0.05, 0.05, measureRestore},
	{"point", 5, 0.05, 0.05, measurePoint},
	{"zone-loss", 7, 0.10, 0.10, measureZoneLoss},
	{"restart", 7, 0.10, 0.25, measureRestart},
}

// slack returns how far a measure may be from its record.
func (t task) slack(name string, recorded float64) float64 {
	switch {
	case name == "seconds":
		return t.secondsTolerance * recorded
	case name == "moved replicas" && recorded > 0: // a close call can go either way
		return max(t.tolerance*recorded, 1)
	}
	return t.tolerance * recorded
}

// TestWork fails when a task costs more or less than it did when it was last recorded. The large form has three
// times the nodes, tables and bytes, so that a cost which grows faster than those shows too.
func TestWork(t *testing.T) {
	t.Parallel()
	for _, task := range tasks {
		for size, scale := range map[string]int{"small": 1, "large": 3} {
			name := task.name + "-" + size
			t.Run(name, func(t *testing.T) {
				whole.Sample(t, task.runs, func(w *whole.World) work { return task.measure(newSite(w, scale)) }, func(runs []work) {
					judge(t, "testdata/costs/"+name+".json", median(runs), task)
				})
			})
		}
	}
}

func median(runs []work) work {
	middle := work{}
	for name := range runs[0] {
		var values []float64
		for _, run := range runs {
			values = append(values, run[name])
		}
		middle[name] = slices.Sorted(slices.Values(values))[len(values)/2]
	}
	return middle
}

// recorded returns the record in a file, which -record first replaces with got.
func recorded(t *testing.T, file string, got work) (want work) {
	text, err := json.MarshalIndent(got, "", "  ")
	if t.Logf("measured: %s", text); *record && err == nil {
		err = os.WriteFile(file, append(text, '\n'), 0o644)
	}
	if err == nil {
		text, err = os.ReadFile(file)
	}
	if err != nil || json.Unmarshal(text, &want) != nil {
		t.Fatalf("%s is no record: %v", file, err)
	}
	return want
}

func judge(t *testing.T, file string, got work, task task) {
	want := recorded(t, file, got)
	for _, name := range slices.Sorted(maps.Keys(got)) {
		if math.Abs(got[name]-want[name]) > task.slack(name, want[name]) {
			t.Errorf("%s: %v, and %s has %v. If that is meant, run `go test ./test/whole -run TestWork -record`, and say why in the commit",
				name, got[name], file, want[name])
		}
	}
}

// A site is an idle cluster whose links are the limit, and a backup for it.
type site struct {
	*whole.Cluster
	url    string
	data   *gen.Dataset
	client *client.Client
}

func newSite(w *whole.World, scale int) *site {
	s := &site{Cluster: w.NewCluster("main", 6*scale)}
	s.url, s.data = w.Store.Generate("b", gen.Config{Tables: 50 * scale, Files: 150 * int64(scale), Bytes: 16 << 20 * int64(scale), Seed: 1})
	s.client = s.Client(client.WithTimeout(time.Minute))
	s.Nodes().Each(func(m *whole.Machine) { m.SetRate(500 << 10) })
	s.settle()
	return s
}

// settle lets the cluster fall idle. It ends on the minute, so that periodic work falls alike in every run.
func (s *site) settle() {
	time.Sleep(time.Until(time.Now().Add(90 * time.Second).Truncate(time.Minute)))
}

func (s *site) restore() { s.Run("restore", s.url, "--shard-size", "1MiB") }

// measure returns what happens in the world while task runs.
func (s *site) measure(task func()) work {
	placed, moved := s.placement()
	began, traffic, store := time.Now(), s.Network.Traffic(), s.Store.Stats()
	task()
	cost := work{
		"seconds":        float64(time.Since(began).Milliseconds()) / 1000,
		"messages":       float64(s.Network.Traffic().Messages - traffic.Messages),
		"network bytes":  float64(s.Network.Traffic().Bytes - traffic.Bytes),
		"store requests": float64(s.Store.Stats().Requests - store.Requests),
		"store bytes":    float64(s.Store.Stats().Bytes + s.Store.Stats().Received - store.Bytes - store.Received),
	}
	nowPlaced, nowMoved := s.placement()
	for shard, nodes := range placed {
		nowMoved += len(slices.DeleteFunc(nowPlaced[shard], func(node string) bool { return slices.Contains(nodes, node) }))
	}
	cost["moved replicas"] = float64(nowMoved - moved)
	return cost
}

// placement returns the nodes of each shard, and how many replicas all jobs have moved.
func (s *site) placement() (nodes map[uint64][]string, moved int) {
	jobs, err := s.Admin.ListJobs(s.Context(), &api.ListJobsRequest{})
	s.Must(err)
	for _, job := range jobs.Jobs {
		moved += int(job.Moved)
	}
	nodes = map[uint64][]string{}
	stream, err := s.Admin.ListShards(s.Context(), &api.ListShardsRequest{})
	s.Must(err)
	s.Must(rpc.Receive(stream, func(page *api.ListShardsResponse) {
		for _, shard := range page.Shards {
			nodes[shard.Id] = shard.Replicas
		}
	}))
	return nodes, moved
}

// write puts a key into every so many tables at once, and returns when all are stored.
func (s *site) write(every int) {
	var puts errgroup.Group
	for table := 0; table < s.data.Tables; table += every {
		puts.Go(func() (err error) {
			for try := 0; try == 0 || err != nil && try < 10; try++ { // a fault may leave the outcome unknown
				err = s.client.Put(s.Context(), s.data.TableName(table), []byte("new"), fmt.Append(nil, time.Now().Unix()))
			}
			return err
		})
	}
	s.Must(puts.Wait())
}

func measureRestore(s *site) work { return s.measure(s.restore) }

// measurePoint measures a standing backup's third point, from a second before it is due, after a write to every tenth table.
func measurePoint(s *site) work {
	const every = 30 * time.Second
	s.restore()
	s.settle()
	s.Run("backup", "--repo", s.Store.URL("repo"), "--every", every.String())
	folder, err := objstore.Open(s.Context(), "file://"+s.Store.Dir+"/repo", objstore.Options{})
	s.Must(err)
	points := func() []string {
		ids, err := repository.IDs(s.Context(), objstore.Retrying(folder))
		s.Must(err)
		return ids
	}
	awaitPoint := func() time.Time {
		for before := len(points()); len(points()) == before; {
			time.Sleep(10 * time.Millisecond)
		}
		return repository.TimeOf(slices.Max(points()))
	}
	last := awaitPoint()
	s.write(10)
	time.Sleep(time.Until(last.Add(every - time.Second)))
	return s.measure(func() { awaitPoint() })
}

// measureZoneLoss takes the zone of the leading coordinator, which costs the most.
func measureZoneLoss(s *site) work {
	return s.measureOutage(func() {
		zone := s.Leader().Zone
		s.Machines().Where(func(m *whole.Machine) bool { return m.Zone == zone }).Each((*whole.Machine).CutPower)
	})
}

func measureRestart(s *site) work {
	return s.measureOutage(func() {
		s.Machines().Each((*whole.Machine).CutPower)
		s.Machines().Each((*whole.Machine).Start)
	})
}

// measureOutage returns the time until every table takes a write, and the other costs of the minute from the fault on.
func (s *site) measureOutage(fault func()) work {
	s.restore()
	s.write(1)
	s.settle()
	var outage time.Duration
	cost := s.measure(func() {
		began := time.Now()
		fault()
		s.write(1)
		outage = time.Since(began)
		time.Sleep(time.Minute - outage)
	})
	cost["seconds"] = float64(outage.Milliseconds()) / 1000
	return cost
}
