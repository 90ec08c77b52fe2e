package plan

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// evenZones returns empty nodes, dealt to zones in turn.
func evenZones(n, zones int) []Node {
	nodes := make([]Node, n)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprint("node-", i+1), Zone: fmt.Sprint("zone-", i%zones), Free: Unlimited}
	}
	return nodes
}

func zonesOfSizes(sizes ...int) []Node {
	var nodes []Node
	for zone, size := range sizes {
		for range size {
			nodes = append(nodes, Node{Name: fmt.Sprint("node-", len(nodes)+1), Zone: fmt.Sprint("zone-", zone), Free: Unlimited})
		}
	}
	return nodes
}

func equalShards(n int) []Shard {
	return slices.Repeat([]Shard{{Tables: 1, Files: 1, Stored: 2 * mib}}, n)
}

// place scatters shards, and adds them to the nodes' holdings.
func place(t rapid.TB, shards []Shard, nodes []Node) Placement {
	t.Helper()
	p, err := Scatter(shards, nodes, ScatterOptions{})
	if err != nil || len(p.Replicas) != len(shards) {
		t.Fatalf("%d of %d shards placed: %v", len(p.Replicas), len(shards), err)
	}
	for i, team := range p.Replicas {
		if team[0] == team[1] || team[1] == team[2] || team[0] == team[2] {
			t.Fatalf("shard %d is on %v", i, team)
		}
		nodes[team[0]].Leaders++
		for _, member := range team {
			n := &nodes[member]
			n.Replicas++
			n.Bytes += shards[i].Stored
			for _, other := range team {
				if other != member && !slices.Contains(n.Partners, int(other)) {
					n.Partners = append(n.Partners, int(other))
				}
			}
		}
	}
	return p
}

func spread(nodes []Node, of func(Node) int) (least, most int, mean float64) {
	least = of(nodes[0])
	for _, n := range nodes {
		least, most, mean = min(least, of(n)), max(most, of(n)), mean+float64(of(n))
	}
	return least, most, mean / float64(len(nodes))
}

func replicasOf(n Node) int { return n.Replicas }
func leadersOf(n Node) int  { return n.Leaders }
func bytesOf(n Node) int    { return int(n.Bytes) }
func partnersOf(n Node) int { return len(n.Partners) }

func checkP5(t rapid.TB, nodes []Node) {
	t.Helper()
	for name, of := range map[string]func(Node) int{"replicas": replicasOf, "leaders": leadersOf} {
		least, most, mean := spread(nodes, of)
		if float64(most) > 1.25*mean+1e-9 && float64(most-1) >= mean || least < int(mean/2) {
			t.Fatalf("%s range from %d to %d about a mean of %.2f", name, least, most, mean)
		}
	}
}

// checkEven checks what plans keep to where zones are even: counts within 1.02 of the mean, or the mean rounded up.
func checkEven(t rapid.TB, nodes []Node) {
	t.Helper()
	for name, of := range map[string]func(Node) int{"replicas": replicasOf, "leaders": leadersOf} {
		if _, most, mean := spread(nodes, of); float64(most) > 1.02*mean && float64(most-1) >= mean {
			t.Fatalf("a node has %d %s against a mean of %.2f", most, name, mean)
		}
	}
}

func TestLargeJobsKeepTheTotalsEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := evenZones(3*rapid.IntRange(1, 15).Draw(t, "perZone"), rapid.SampledFrom([]int{1, 3}).Draw(t, "zones"))
		for range 2 {
			place(t, equalShards(rapid.IntRange(11*len(nodes), 15*len(nodes)).Draw(t, "shards")), nodes)
			checkEven(t, nodes)
		}
	})
}

func TestFreshClusterGetsExactCounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.SampledFrom([]int{1, 3, 4, 5}).Draw(t, "zones")
		nodes := evenZones(max(3, zones*rapid.IntRange(1, 40).Draw(t, "perZone")), zones)
		shards := equalShards(rapid.IntRange(0, 4*len(nodes)).Draw(t, "shards"))
		again, _ := Scatter(shards, nodes, ScatterOptions{})
		p := place(t, shards, nodes)
		if !reflect.DeepEqual(p, again) {
			t.Fatal("the same input gave two placements")
		}
		for _, of := range []func(Node) int{replicasOf, leadersOf} {
			if _, most, mean := spread(nodes, of); float64(most-1) >= mean {
				t.Fatalf("a node has %d against a mean of %.2f", most, mean)
			}
		}
		if checkP5(t, nodes); p.DoubledUp > 0 {
			t.Fatalf("%d shards are doubled up", p.DoubledUp)
		}
	})
}

// checkSeries places jobs one after another, and checks the balance bound after each. If the nodes that may
// take a replica may not lead all of a job's shards, no placement keeps the balance bound. Then it must be
// enough to hand over the leads of older shards, as the balancer does before the job succeeds.
func checkSeries(t rapid.TB, nodes []Node, jobs []int) {
	t.Helper()
	var teams []team
	for _, shards := range jobs {
		c, leads := newCluster(nodes, equalShards(shards)), 0
		for _, n := range nodes {
			leads += oneIf(n.Replicas < c.limit) * (c.leadLimit - n.Leaders)
		}
		if teams = append(teams, place(t, equalShards(shards), nodes).Replicas...); leads < shards {
			e := election{teams: teams}
			for _, n := range nodes {
				e.leads = append(e.leads, n.Leaders)
			}
			e.level(slices.Concat(c.cells()...))
			for i := range nodes {
				nodes[i].Leaders = e.leads[i]
			}
		}
		checkP5(t, nodes)
	}
}

func TestTotalsKeepP5OverManyJobs(t *testing.T) {
	checkSeries(t, evenZones(51, 3), []int{25, 9})      // the last places lie in two cells
	checkSeries(t, evenZones(57, 3), []int{26, 19, 12}) // a node that leads nothing is full
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.SampledFrom([]int{1, 3}).Draw(t, "zones")
		nodes := evenZones(max(3, zones*rapid.IntRange(1, 80/zones).Draw(t, "perZone")), zones)
		checkSeries(t, nodes, rapid.SliceOfN(rapid.IntRange(1, 150), 1, 6).Draw(t, "jobs"))
	})
}

func TestUnevenZonesKeepP5(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := zonesOfSizes(rapid.SliceOfN(rapid.IntRange(1, 40), 3, 5).Draw(t, "zones")...)
		place(t, equalShards(rapid.IntRange(1, 12*len(nodes)).Draw(t, "shards")), nodes)
		checkP5(t, nodes)
	})
}

func TestDoublesUpOnlyAsMuchAsNeeded(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct {
		zones                      []int
		shards, doubledUp, oneZone int
	}{
		{zones: []int{4, 3, 3}, shards: 60},                             // 20 a node in the small zones is within 1.25 of 18
		{zones: []int{4, 3, 3}, shards: 200},                            // and so is 67 of 60
		{zones: []int{5, 2, 3}, shards: 200, doubledUp: 50},             // the smallest zone's nodes stop at 75, 1.25 of 60
		{zones: []int{3, 3}, shards: 100, doubledUp: 100},               // two zones, three copies
		{zones: []int{334, 333, 333}, shards: 11_400},                   // one spare node
		{zones: []int{9, 1}, shards: 200, doubledUp: 200, oneZone: 125}, // the lone node stops at 75
	} {
		p := place(t, equalShards(c.shards), zonesOfSizes(c.zones...))
		if p.DoubledUp != c.doubledUp || p.OneZone != c.oneZone {
			t.Errorf("%+v: %d doubled up, %d in one zone", c, p.DoubledUp, p.OneZone)
		}
	}
}

func TestHeavyTailedBackupIsBalanced(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(3) {
		for _, n := range []int{3, 12, 30, 150} {
			shards := heavyTailed(seed, 2000, 40_000, 6e9).split(Options{Nodes: n}).Shards
			nodes := evenZones(n, 3)
			p := place(t, shards, nodes)
			checkEven(t, nodes)
			if p.ByteSkew > 1.01 || p.LeaderByteSkew > 1.03 || p.FileSkew > 1.1 {
				t.Errorf("seed %d, %d nodes: skews of bytes %.3f, leaders' bytes %.3f, files %.3f", seed, n, p.ByteSkew, p.LeaderByteSkew, p.FileSkew)
			}
		}
	}
}

func TestEarlyShardsAreSpread(t *testing.T) {
	shards := equalShards(320)
	for i := range shards {
		shards[i].Piece, shards[i].Rank = i >= 20, uint32(oneIf(i < 10))
	}
	p := place(t, shards, evenZones(30, 3))
	first, early := make([]int, 30), make([]int, 30)
	for i, team := range p.Replicas[:20] {
		for _, node := range team {
			first[node] += oneIf(i < 10)
			early[node]++
		}
	}
	if slices.Max(first) > 2 || slices.Max(early) > 3 {
		t.Errorf("first shards per node %v, early ones %v", first, early)
	}
}

// An operator may ask for any table first while the job runs, and then waits for its busiest node.
func TestEachLargeTableIsSpread(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(3) {
		for _, n := range []int{12, 30, 150} {
			shards := heavyTailed(seed, 2000, 40_000, 6e9).split(Options{Nodes: n}).Shards
			held := map[int][]int64{}
			for i, team := range place(t, shards, evenZones(n, 3)).Replicas {
				if s := shards[i]; s.Piece {
					if held[s.FirstTable] == nil {
						held[s.FirstTable] = make([]int64, n)
					}
					for _, node := range team {
						held[s.FirstTable][node]++
					}
				}
			}
			for table, counts := range held {
				most := float64(slices.Max(counts))
				if mean := most / skew(counts); mean >= 1 && most >= mean+2 {
					t.Errorf("seed %d, %d nodes: a node has %v shards of table %d, and the mean is %.1f", seed, n, most, table, mean)
				}
			}
		}
	}
}

func TestLaterJobEvensOutTheTotals(t *testing.T) {
	nodes := evenZones(12, 1)
	options := Options{ShardSize: 8 * mib}
	place(t, heavyTailed(1, 500, 5000, 1e9).split(options).Shards, nodes[:9])
	place(t, heavyTailed(2, 500, 5000, 2e9).split(options).Shards, nodes)
	checkP5(t, nodes)
	if _, most, mean := spread(nodes, bytesOf); float64(most) > 1.05*mean {
		t.Errorf("a node holds %d bytes against a mean of %.0f", most, mean)
	}
}

func TestPartnersAreBoundedAndStable(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodes := evenZones(151, 3)
	place(t, equalShards(3000), nodes[:150])
	place(t, equalShards(3000), nodes[:150])
	if least, most, _ := spread(nodes[:150], partnersOf); least < 16 || most > 32 {
		t.Fatalf("nodes have %d to %d partners", least, most)
	}
	place(t, equalShards(3000), nodes)
	if _, most, _ := spread(nodes, partnersOf); most > 32 {
		t.Errorf("with a node added, one has %d partners", most)
	}
}

func TestSmallDisksAreSpared(t *testing.T) {
	shards := heavyTailed(1, 500, 5000, 1e9).split(Options{Nodes: 12}).Shards
	nodes := evenZones(12, 3)
	nodes[0].Free, nodes[1].Free = 0, 100e6
	place(t, shards, nodes)
	if nodes[0].Bytes > 0 || nodes[1].Bytes > 100e6 || nodes[1].Bytes < 50e6 {
		t.Errorf("the small disks got %d and %d bytes", nodes[0].Bytes, nodes[1].Bytes)
	}
}

func TestRefusals(t *testing.T) {
	if _, err := Scatter(equalShards(1), evenZones(2, 1), ScatterOptions{}); !errors.Is(err, ErrTooFewNodes) {
		t.Errorf("two nodes: %v", err)
	}
	nodes := evenZones(6, 1)
	for i := range nodes {
		nodes[i].Free = 10 * mib
	}
	place(t, equalShards(10), slices.Clone(nodes))
	_, err := Scatter(equalShards(20), nodes, ScatterOptions{})
	if !errors.Is(err, ErrNoRoom) || !strings.Contains(err.Error(), "take 120 MiB") || !strings.Contains(err.Error(), "node-1 would get 20 MiB") {
		t.Errorf("small disks: %v", err)
	}
}

func TestByCountEvensCountsOnly(t *testing.T) {
	p, err := Scatter(equalShards(300), evenZones(30, 3), ScatterOptions{ByCount: true})
	if err != nil || p.ReplicaSkew != 1 || p.LeaderSkew > 1.1 || p.DoubledUp > 0 {
		t.Errorf("skews %.2f and %.2f, %d doubled up, %v", p.ReplicaSkew, p.LeaderSkew, p.DoubledUp, err)
	}
}

// BenchmarkScatter reports time and skews for the benchmark scenarios' shapes.
func BenchmarkScatter(b *testing.B) {
	for _, c := range []struct {
		name                 string
		nodes, tables, files int
		bytes                float64
	}{
		{"even", 30, 2000, 12_000, 2e9},
		{"request-bound", 30, 64_000, 200_000, 1e9},
		{"tallowmere", 150, 64_000, 1_100_000, 6e9},
		{"thousand", 1000, 64_000, 100_000, 6e9},
		{"36TB", 150, 64_000, 1_100_000, 36e12},
		{"300TB", 1000, 1_000_000, 10_000_000, 300e12},
	} {
		b.Run(c.name, func(b *testing.B) {
			shards := heavyTailed(7, c.tables, c.files, c.bytes).split(Options{Nodes: c.nodes}).Shards
			for _, byCount := range []bool{false, true} {
				b.Run(fmt.Sprint("byCount=", byCount), func(b *testing.B) {
					var p Placement
					for b.Loop() {
						p, _ = Scatter(shards, evenZones(c.nodes, 3), ScatterOptions{ByCount: byCount})
					}
					for unit, value := range map[string]float64{
						"shards": float64(len(shards)), "replicas": p.ReplicaSkew, "leaders": p.LeaderSkew,
						"bytes": p.ByteSkew, "files": p.FileSkew, "led-bytes": p.LeaderByteSkew,
					} {
						b.ReportMetric(value, unit)
					}
				})
			}
		})
	}
}
