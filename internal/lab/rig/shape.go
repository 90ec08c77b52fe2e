package rig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// These figures are those of promises P4 and P5. The checks share no code with the planner.
const (
	replicas       = 3
	smallShard     = 1 << 20
	tablesPerSmall = 50
	maxSkew        = 1.25
)

// Shape is where a cluster's shards are.
type Shape struct {
	Shards []*api.Shard
	Live   []string          // nodes
	Zones  map[string]string // of the nodes; only CheckZones needs them
}

// ShapeOf asks a cluster for its shards, with their real leaders. Every node that has not been retired counts as live.
func ShapeOf(ctx context.Context, admin api.AdminClient) (Shape, error) {
	shape := Shape{Zones: map[string]string{}}
	stream, err := admin.ListShards(ctx, &api.ListShardsRequest{})
	if err == nil {
		err = rpc.Receive(stream, func(page *api.ListShardsResponse) { shape.Shards = append(shape.Shards, page.Shards...) })
	}
	if err != nil {
		return shape, fmt.Errorf("list the shards: %w", err)
	}
	nodes, err := admin.ListNodes(ctx, &api.ListNodesRequest{})
	if err != nil {
		return shape, fmt.Errorf("list the nodes: %w", err)
	}
	for _, node := range nodes.Nodes {
		if node.Role == api.RoleNode && node.State != api.NodeGone {
			shape.Live, shape.Zones[node.Name] = append(shape.Live, node.Name), node.Zone
		}
	}
	return shape, nil
}

// Shape is [ShapeOf] the rig's cluster, in which a node is live only if its process is.
func (r *Rig) Shape(ctx context.Context) (Shape, error) {
	shape, err := ShapeOf(ctx, r.Admin)
	shape.Live = slices.DeleteFunc(shape.Live, func(name string) bool {
		pid, _ := r.Cluster.Pid(name)
		return pid == 0
	})
	return shape, err
}

// Small counts the shards with under 1 MiB of stored bytes or of key and value bytes.
func (s Shape) Small() (small int64) {
	for _, shard := range s.Shards {
		if min(shard.StoredBytes, shard.LogicalBytes) < smallShard {
			small++
		}
	}
	return small
}

// CheckCompact checks P4 for a cluster of so many tables.
func (s Shape) CheckCompact(tables int64) error {
	if allowed := tables / tablesPerSmall; s.Small() > allowed && len(s.Shards) > 1 {
		return fmt.Errorf("P4: %d shards are small, and %d tables allow %d", s.Small(), tables, allowed)
	}
	return nil
}

// Loads is how much of something each live node holds.
type Loads map[string]int64

func (l Loads) mean() (mean float64) {
	for _, n := range l {
		mean += float64(n)
	}
	return mean / float64(len(l))
}

// Skew returns the largest load over the mean.
func (l Loads) Skew() float64 {
	var most int64
	for _, n := range l {
		most = max(most, n)
	}
	if most == 0 {
		return 1
	}
	return float64(most) / l.mean()
}

// Loads returns each live node's replicas, leaders and stored bytes.
func (s Shape) Loads() (held, led, bytes Loads) {
	held = Loads{}
	for _, name := range s.Live {
		held[name] = 0
	}
	led, bytes = maps.Clone(held), maps.Clone(held)
	for _, shard := range s.Shards {
		for _, name := range shard.Replicas {
			if _, live := held[name]; !live {
				continue
			}
			held[name]++
			bytes[name] += shard.StoredBytes
			if name == shard.Leader {
				led[name]++
			}
		}
	}
	return held, led, bytes
}

// CheckBalanced checks that every shard serves from three live nodes, and P5's bounds on the counts of
// replicas and leaders. The exempt nodes, which were slow, absent or added, may be under the minimum.
func (s Shape) CheckBalanced(exempt ...string) error {
	held, led, _ := s.Loads()
	for _, shard := range s.Shards {
		live := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(shard.Replicas))), func(name string) bool { return held[name] == 0 })
		if shard.State != "serving" || len(live) != replicas || len(shard.Replicas) != replicas || !slices.Contains(live, shard.Leader) {
			return fmt.Errorf("shard %d is %s on %v with the leader %q, and must serve from three live nodes", shard.Id, shard.State, shard.Replicas, shard.Leader)
		}
	}
	return errors.Join(held.check("replicas", exempt), led.check("leaders", exempt))
}

func (l Loads) check(what string, exempt []string) error {
	mean := l.mean()
	least, most := math.Floor(mean/2), max(maxSkew*mean, math.Ceil(mean))
	for _, name := range slices.Sorted(maps.Keys(l)) {
		if n := float64(l[name]); n > most || n < least && !slices.Contains(exempt, name) {
			return fmt.Errorf("P5: %s holds %d %s, and a mean of %.1f allows %.0f to %.0f", name, l[name], what, mean, least, math.Floor(most))
		}
	}
	return nil
}
