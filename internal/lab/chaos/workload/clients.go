package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	zipfClients = 8
	hotKeys     = 64   // per table, spread over all its shards
	hotStride   = 7919 // a prime, so that hot keys lie far apart
	fatValue    = 96 << 10
	fatKeys     = 64
)

// startClients starts the clients, which run until stop ends. Each has its own stream of choices.
func (w *Workload) startClients(ctx, stop context.Context) {
	run := func(seed, stream uint64, pause time.Duration, step func(context.Context, *rand.Rand)) {
		random := rand.New(rand.NewPCG(seed, stream))
		w.clientsDone.Go(func() {
			for parallel.Sleep(stop, w.slowed(pause)) {
				step(ctx, random)
			}
		})
	}
	every := func(pause time.Duration, step func(context.Context, *rand.Rand)) {
		run(w.random.Uint64(), 0, pause, step)
	}
	// Pairs of these share a stream, so that they compete for the same keys at about the same time.
	for i, step := range []func(context.Context, *rand.Rand){w.swapHotKey, w.swapHotKey, w.updateKeyGroup, w.updateKeyGroup, w.useManyKeys} {
		run(w.config.Seed, uint64(2+i/2), 25*time.Millisecond, step)
	}
	for range zipfClients {
		every(15*time.Millisecond, w.useHotKey)
	}
	for range 4 {
		every(20*time.Millisecond, w.poll)
	}
	every(50*time.Millisecond, w.scanSome)
	every(50*time.Millisecond, func(ctx context.Context, _ *rand.Rand) { w.list(ctx) })
	every(2*time.Millisecond, w.climb)
	if w.plan.Grow {
		every(10*time.Millisecond, w.grow)
	}
	if w.plan.Churn {
		every(20*time.Millisecond, w.useChurned)
		every(20*time.Millisecond, w.useChurned)
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func zipf(random *rand.Rand, n int) int64 {
	return int64(rand.NewZipf(random, 1.2, 2, uint64(n-1)).Uint64())
}

// route chooses how one request travels.
func (w *Workload) route(random *rand.Rand) kv {
	if random.IntN(2) == 0 {
		return pick(random, w.clients)
	}
	node := pick(random, *w.nodes.Load())
	node.direct = random.IntN(2) == 0
	return node
}

// where returns the tables that have been reported, or the others, largest first.
func (w *Workload) where(reported bool) []*table {
	return slices.DeleteFunc(slices.Clone(w.tables), func(t *table) bool { return t.reported.Load() != reported })
}

// hot chooses a position in a table.
func hot(random *rand.Rand, t *table) int64 {
	return zipf(random, hotKeys) * hotStride % max(t.size(), 1)
}

func (w *Workload) hotTable(random *rand.Rand) *table {
	tables := w.where(true)
	return tables[zipf(random, len(tables))]
}

func (w *Workload) useHotKey(ctx context.Context, random *rand.Rand) {
	t, via := w.hotTable(random), w.route(random)
	key := t.key(hot(random, t))
	if random.IntN(5) == 0 {
		key += "+new"
	}
	switch choice := random.IntN(20); {
	case choice < 10 || t.readOnly:
		w.get(ctx, via, t, key)
	case choice < 19:
		w.put(ctx, via, t, key, random.IntN(200))
	default:
		w.delete(ctx, via, t, key)
	}
}

// poll tries a table that nobody has seen reported.
func (w *Workload) poll(ctx context.Context, random *rand.Rand) {
	tables := w.where(false)
	if len(tables) == 0 {
		return
	}
	t := pick(random, tables)
	if random.IntN(2) == 0 { // A large table is the longest time half loaded.
		t = tables[zipf(random, len(tables))]
	}
	key := t.key(random.Int64N(1 << 32))
	if t.readOnly || random.IntN(3) > 0 {
		w.get(ctx, w.route(random), t, key)
	} else {
		w.put(ctx, w.route(random), t, key, 0)
	}
}

// greet uses a table that has just been reported, through every node, which is when an early report
// or a late load would show.
func (w *Workload) greet(ctx context.Context, t *table) {
	w.clientsDone.Go(func() { w.inspect(ctx, t) })
	nodes := *w.nodes.Load()
	for i, node := range nodes {
		key := t.key(t.size() * int64(i) / int64(len(nodes)))
		w.clientsDone.Go(func() {
			if w.get(ctx, node, t, key); !t.readOnly {
				w.put(ctx, node, t, key, 0)
			}
		})
	}
}

// inspect records the states of a reported table's shards, if the catalog answers soon.
func (w *Workload) inspect(ctx context.Context, t *table) {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	e := history.Event{Op: history.Pieces, Call: w.record.Now(), Table: t.name, Diff: map[string]string{}}
	located, err := w.directory.Locate(ctx, &api.LocateRequest{Table: t.name, Limit: 1000})
	if err != nil {
		return
	}
	stream, err := w.Admin.ListShards(ctx, &api.ListShardsRequest{})
	if err != nil {
		return
	}
	_ = rpc.Receive(stream, func(page *api.ListShardsResponse) {
		for _, s := range page.Shards {
			if slices.ContainsFunc(located.Routes, func(r *api.Route) bool { return r.Shard == s.Id }) {
				e.Diff[fmt.Sprint(s.Id)] = s.State
			}
		}
	})
	w.record.Add(e)
}

func (w *Workload) scanSome(ctx context.Context, random *rand.Rand) {
	t := w.hotTable(random)
	if random.IntN(8) == 0 {
		t = pick(random, w.tables)
	}
	start, end := max(0, hot(random, t)-random.Int64N(300)), ""
	if last := start + 1 + random.Int64N(600); last < t.size() {
		end = t.key(last)
	}
	w.scan(ctx, pick(random, w.clients), t, t.key(start), end)
}

// climb is one client that writes rising numbers all over the cluster, each after the last is
// answered. A backup that is not one cut holds a later number without an earlier one.
func (w *Workload) climb(ctx context.Context, random *rand.Rand) {
	if t := w.hotTable(random); !t.readOnly {
		w.put(ctx, w.clients[0], t, t.key(random.Int64N(8)*t.size()/8)+"+rising", 0)
	}
}

// grow piles large values into one place and later deletes them, over and over, so that shards must
// split and merge.
func (w *Workload) grow(ctx context.Context, random *rand.Rand) {
	const rest = 150 // steps, for the shards' sizes to be noticed
	t, via, step := w.live.tables[0], pick(random, w.clients), w.grown%(fatKeys+rest)
	key := fmt.Sprintf("%s+fat%03d", t.key(t.size()/2), step)
	switch filling := w.grown/(fatKeys+rest)%2 == 0; {
	case step >= fatKeys,
		filling && w.put(ctx, via, t, key, int(w.sized(fatValue))) == history.OK,
		!filling && w.delete(ctx, via, t, key) == history.OK:
		w.grown++
	}
}

func (w *Workload) useChurned(ctx context.Context, random *rand.Rand) {
	const key = "key-000000000100+churn"
	if t := pick(random, w.churned); random.IntN(2) == 0 {
		w.get(ctx, w.route(random), t, key)
	} else {
		w.put(ctx, w.route(random), t, key, 0)
	}
}

// list records the state of the run's tables, and returns them by name, or nil.
func (w *Workload) list(ctx context.Context) map[string]string {
	e := history.Event{Op: history.List, Call: w.record.Now(), Outcome: history.OK, Diff: map[string]string{}}
	listed := map[string]client.Table{}
	for t, err := range w.clients[1].Tables(ctx, w.prefix+"*") {
		if err != nil {
			w.record.Add(history.Event{Op: e.Op, Call: e.Call, Outcome: outcome(err, false), Detail: err.Error()})
			return nil
		}
		listed[t.Name], e.Diff[t.Name] = t, t.State
	}
	for _, t := range w.tables {
		if got := listed[t.name]; got.State == client.StateReady || got.State == client.StateUnavailable {
			if got.Keys != t.totals.Keys || got.Bytes != t.totals.Bytes || got.Checksum != t.totals.Checksum {
				e.Diff[t.name] = history.WrongTotals
			}
			if t.reported.Store(true); !t.greeted.Swap(true) {
				defer w.greet(ctx, t)
			}
		}
	}
	return w.record.Add(e).Diff
}

// FindNodes lets the clients use the nodes that the cluster lists now, which must include the expected.
func (w *Workload) FindNodes(ctx context.Context, expected ...string) error {
	reply, err := w.Admin.ListNodes(ctx, &api.ListNodesRequest{})
	if err != nil {
		return fmt.Errorf("list the nodes: %w", err)
	}
	var nodes []nodeKV
	for _, n := range reply.Nodes {
		if n.Role == api.RoleNode && n.State != api.NodeGone {
			nodes = append(nodes, nodeKV{name: n.Name, kv: api.NewKVClient(w.pool.Conn(n.Address))})
		}
	}
	for _, name := range expected {
		if !slices.ContainsFunc(nodes, func(n nodeKV) bool { return n.name == name }) {
			return fmt.Errorf("%s has not joined", name)
		}
	}
	if len(nodes) == 0 {
		return errors.New("the cluster has no nodes")
	}
	w.nodes.Store(&nodes)
	return nil
}
