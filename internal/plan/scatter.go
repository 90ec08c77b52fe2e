package plan

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dustin/go-humanize"
)

// Unlimited is the Free of a node whose disk is no constraint.
const Unlimited = math.MaxInt64

// Reasons why shards cannot be placed.
var (
	ErrTooFewNodes = errors.New("too few nodes")
	ErrNoRoom      = errors.New("the disks are too small")
)

// Node is a node that can take replicas, with what it already holds.
type Node struct {
	Name string
	Zone string // nodes with no zone are taken to fail apart from each other
	Free int64  // stored bytes that this job may add; the caller keeps any reserve

	Replicas, Leaders int
	Bytes             int64
	Partners          []int // positions of the nodes that it already shares shards with
}

// ScatterOptions steer a scatter.
type ScatterOptions struct {
	// ByCount places each replica on the node picked least often, and ignores
	// sizes, partners and what nodes already hold. It is the benchmarks' baseline.
	ByCount bool
}

// team is one shard's nodes, leader first.
type team = [Copies]int32

// Placement gives each shard its nodes.
type Placement struct {
	// Replicas holds, for each shard, the positions of its nodes, leader first.
	Replicas [][Copies]int32

	// Each skew is the most that a node gets of this job, over the mean.
	ReplicaSkew, LeaderSkew, ByteSkew, FileSkew, LeaderByteSkew float64

	// DoubledUp counts shards with more than one replica in a zone, which uneven
	// zones force. OneZone counts those of them with every replica in one zone,
	// which happens only where the other zones cannot hold a copy within the balance bound.
	DoubledUp, OneZone int
}

// Scatter places shards on nodes, in three steps:
//
//  1. Nodes are grouped into cells, and a shard stays within one, which bounds
//     each node's partners (cells.go).
//  2. Counts alone decide the teams: how many replicas each node gets, who
//     shares a shard with whom, and who leads (quotas.go, teams.go).
//  3. Shards are matched to teams so that bytes, files and tables come out even.
//     No matching can upset the counts or the zones (match.go).
//
// With ErrNoRoom it still returns the placement that does not fit.
func Scatter(shards []Shard, nodes []Node, o ScatterOptions) (Placement, error) {
	if len(nodes) < Copies {
		return Placement{}, fmt.Errorf("%w: %d replicas need %d live nodes, and there are %d; start more nodes",
			ErrTooFewNodes, Copies, Copies, len(nodes))
	}
	c := newCluster(nodes, shards)
	var teams []team
	if o.ByCount {
		teams = c.teamsByCount(len(shards))
	} else {
		random := rand.New(rand.NewPCG(uint64(len(shards)), uint64(len(nodes)))) //nolint:gosec // must repeat
		teams = c.teams(len(shards), random)
		match(shards, teams, nodes, random)
	}
	return c.measure(shards, teams)
}

// cluster is the nodes, with what the steps derive from them.
type cluster struct {
	nodes []Node
	zone  []int // by node; zones are numbered from 0
	zones int
	room  []int // by node: how many shards of mean size its disk takes

	// The most replicas and leaders that a node may have once this job is placed: 1.25 times the mean.
	limit, leadLimit int
}

func newCluster(nodes []Node, shards []Shard) *cluster {
	c := &cluster{nodes: nodes, zone: make([]int, len(nodes)), room: make([]int, len(nodes))}
	zoned := slices.ContainsFunc(nodes, func(n Node) bool { return n.Zone != nodes[0].Zone })
	numbers := map[string]int{}
	for i, n := range nodes {
		number, ok := numbers[n.Zone]
		if !ok || !zoned || n.Zone == "" {
			number, numbers[n.Zone] = c.zones, c.zones
			c.zones++
		}
		c.zone[i] = number
	}

	var stored int64
	for _, s := range shards {
		stored += s.Stored
	}
	replicas, leaders := Copies*len(shards), len(shards)
	for i, n := range nodes {
		replicas, leaders = replicas+n.Replicas, leaders+n.Leaders
		c.room[i] = len(shards)
		if n.Free < stored {
			c.room[i] = int(float64(max(n.Free, 0)) / float64(max(stored, 1)) * float64(len(shards)))
		}
	}
	c.limit, c.leadLimit = most(replicas, len(nodes)), most(leaders, len(nodes))
	return c
}

// zonesOf counts the zones that a team is in.
func (c *cluster) zonesOf(t team) int {
	x, y, z := c.zone[t[0]], c.zone[t[1]], c.zone[t[2]]
	switch {
	case x == y && y == z:
		return 1
	case x == y || y == z || x == z:
		return 2
	default:
		return 3
	}
}

// teamsByCount gives each replica to the node picked least often, in a zone of
// its own where there is one, and the lead to the member that has led least.
func (c *cluster) teamsByCount(shards int) []team {
	picks, leads := make([]int, len(c.nodes)), make([]int, len(c.nodes))
	teams := make([]team, shards)
	for s := range teams {
		t := &teams[s]
		for r := range t {
			best, lowest := 0, math.MaxInt
			for node, cost := range picks {
				for _, other := range t[:r] {
					if c.zone[other] == c.zone[node] {
						cost += shards + 1
					}
				}
				if cost < lowest && !slices.Contains(t[:r], int32(node)) {
					best, lowest = node, cost
				}
			}
			t[r] = int32(best)
			picks[best]++
		}
		promoteIdlest(t, leads)
	}
	return teams
}

// measure describes the teams, or refuses them if they overfill a disk.
func (c *cluster) measure(shards []Shard, teams []team) (Placement, error) {
	perNode := func() []int64 { return make([]int64, len(c.nodes)) }
	replicas, leaders, bytes, files, leaderBytes := perNode(), perNode(), perNode(), perNode(), perNode()
	p := Placement{Replicas: teams}
	for i, t := range teams {
		leaders[t[0]]++
		leaderBytes[t[0]] += shards[i].Stored
		for _, node := range t {
			replicas[node]++
			bytes[node] += shards[i].Stored
			files[node] += shards[i].Files
		}
		if zones := c.zonesOf(t); zones < Copies {
			p.DoubledUp++
			if zones == 1 {
				p.OneZone++
			}
		}
	}
	p.ReplicaSkew, p.LeaderSkew = skew(replicas), skew(leaders)
	p.ByteSkew, p.FileSkew, p.LeaderByteSkew = skew(bytes), skew(files), skew(leaderBytes)
	return p, c.checkRoom(bytes)
}

// skew is the largest value over the mean, and 1 when all are zero.
func skew(values []int64) float64 {
	var total int64
	for _, v := range values {
		total += v
	}
	if total == 0 {
		return 1
	}
	return float64(slices.Max(values)) * float64(len(values)) / float64(total)
}

func (c *cluster) checkRoom(bytes []int64) error {
	var need int64
	var free float64 // a sum of Unlimited disks would overflow an integer
	var short []int
	for i, n := range c.nodes {
		need += bytes[i]
		free += float64(max(n.Free, 0))
		if bytes[i] > max(n.Free, 0) {
			short = append(short, i)
		}
	}
	if len(short) == 0 {
		return nil
	}
	size := func(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }
	const named = 5
	list := ""
	for _, i := range short[:min(named, len(short))] {
		list += fmt.Sprintf("; %s would get %s and has %s", c.nodes[i].Name, size(bytes[i]), size(c.nodes[i].Free))
	}
	if len(short) > named {
		list += fmt.Sprintf("; %d more nodes are short too", len(short)-named)
	}
	return fmt.Errorf("%w: %d replicas take %s, and the %d nodes have %s free beyond their reserves%s; add nodes or disk space, restore fewer tables, or let the restore use part of the reserves with --emergency",
		ErrNoRoom, Copies, size(need), len(c.nodes), size(int64(min(free, 1<<62))), list)
}
