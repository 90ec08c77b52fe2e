package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/ledger"
)

// writers are the target's applications: half of their requests go to any keys, and half follow Zipf's law.
// Of ten writes, eight are updates, one is an insert and one a deletion. They keep a record, by which every read is judged.
type writers struct {
	dataset *gen.Dataset
	rate    int  // of writes, a second
	gets    bool // one get follows every two writes
	evenly  bool // the uniform half avoids the gaps that chance would leave, so that it reaches nearly every shard

	locate func(position int64) (table int, n int64)
	pairs  int64

	mu        sync.Mutex
	random    *rand.Rand
	busy      *rand.Zipf
	sent      int64
	keys      map[tableKey]*keyRecord
	ledger    ledger.Ledger
	lastAcked time.Time
}

type tableKey struct {
	table int
	key   string
}

type keyRecord struct {
	writes []ledger.Write
	inUse  bool
}

func (r *run) newWriters() *writers {
	w := &writers{dataset: r.backup.Dataset, rate: scatteredRate * r.Nodes, random: rand.New(rand.NewPCG(r.Seed, 3)), keys: map[tableKey]*keyRecord{}}
	w.locate, w.pairs = pairAt(w.dataset)
	w.busy = rand.NewZipf(w.random, zipfPower, 1, uint64(w.pairs-1))
	return w
}

// scatter writes at the target's rate until ctx ends.
func (r *run) scatter(ctx context.Context) { r.newWriters().run(ctx, ctx, r.Client) }

// run starts requests on a fixed schedule until stop ends, and waits for them until ctx does.
func (w *writers) run(ctx, stop context.Context, c *client.Client) (seen latencies) {
	const tick = 2 * time.Millisecond
	var requests sync.WaitGroup
	rate := float64(w.rate)
	if w.gets {
		rate *= 1.5
	}
	for n, start := 0, time.Now(); parallel.Sleep(stop, tick); {
		for ; n < int(time.Since(start).Seconds()*rate); n++ {
			due, get := time.Now(), w.gets && n%3 == 2
			k, value, ok := w.choose()
			if !ok {
				continue
			}
			requests.Go(func() {
				var wrong, err error
				if get {
					wrong, err = w.read(ctx, c, k)
				} else {
					err = w.write(ctx, c, k, value)
				}
				w.mu.Lock()
				defer w.mu.Unlock()
				w.keys[k].inUse, seen.all, seen.wrong = false, append(seen.all, time.Since(due)), cmp.Or(seen.wrong, wrong)
				if err != nil {
					seen.errors, seen.failed = seen.errors+1, cmp.Or(seen.failed, err)
				}
			})
		}
	}
	requests.Wait()
	slices.Sort(seen.all)
	return seen
}

// choose claims a key, and returns what a write should store there. A key that is in use gives way to one of the next few.
func (w *writers) choose() (_ tableKey, value []byte, ok bool) {
	const stride, tries = 1_000_003, 1000 // the stride spreads the busy keys
	w.mu.Lock()
	defer w.mu.Unlock()
	position := w.random.Int64N(w.pairs)
	if w.sent++; w.sent%2 == 0 {
		position = int64(w.busy.Uint64()) * stride % w.pairs
	} else if w.evenly {
		position = int64(math.Mod(float64(w.sent/2)*math.Phi, 1) * float64(w.pairs))
	}
	kind := w.random.IntN(10)
	for try := range int64(tries) {
		t, n := w.locate((position + try) % w.pairs)
		key, first := w.dataset.Pair(t, n)
		if kind == 1 {
			key, first = append(key, '+'), nil
		}
		k := tableKey{t, string(key)}
		if w.keys[k] == nil {
			w.keys[k] = &keyRecord{writes: []ledger.Write{{Value: first}}}
		}
		if !w.keys[k].inUse {
			if w.keys[k].inUse = true; kind != 0 {
				_, value = w.dataset.Pair(t, w.random.Int64())
			}
			return k, value, true
		}
	}
	return tableKey{}, nil, false
}

func (w *writers) write(ctx context.Context, c *client.Client, k tableKey, value []byte) (err error) {
	began, table := time.Now(), w.dataset.TableName(k.table)
	if value == nil {
		err = c.Delete(ctx, table, []byte(k.key))
	} else {
		err = c.Put(ctx, table, []byte(k.key), value)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if record := w.keys[k]; err == nil {
		w.lastAcked = time.Now()
		record.writes = append(record.writes, ledger.Write{Value: value, Began: began.UnixNano(), Acked: w.lastAcked.UnixNano()})
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		record.writes = append(record.writes, ledger.Write{Value: value, Began: began.UnixNano(), Acked: ledger.Never})
	}
	return err
}

// read gets a key that no write is under way to. It tells a wrong answer from a failure to get one.
func (w *writers) read(ctx context.Context, c *client.Client, k tableKey) (wrong, err error) {
	table := w.dataset.TableName(k.table)
	value, err := c.Get(ctx, table, []byte(k.key))
	if err != nil && !errors.Is(err, client.ErrNoSuchKey) {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if wrong := w.ledger.Check(w.keys[k].writes, value); wrong != nil {
		return fmt.Errorf("key %q of %s: %w", k.key, table, wrong), nil
	}
	return nil, nil
}

// readAll reads keys while no writer runs, and fails unless all are right.
func (w *writers) readAll(ctx context.Context, c *client.Client, keys []tableKey) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelWrites)
	for _, k := range keys {
		reads.Go(func() error { return cmp.Or(w.read(ctx, c, k)) })
	}
	return reads.Wait()
}

// oneKeyPerTable returns the last written key of each table, or else its first key.
func (w *writers) oneKeyPerTable() (keys []tableKey) {
	w.mu.Lock()
	defer w.mu.Unlock()
	began := func(k tableKey) int64 { return w.keys[k].writes[len(w.keys[k].writes)-1].Began }
	latest := map[int]tableKey{}
	for k := range w.keys {
		if other, found := latest[k.table]; !found || began(k) > began(other) {
			latest[k.table] = k
		}
	}
	for t := range w.dataset.Tables {
		if _, found := latest[t]; !found && w.dataset.Keys(t) > 0 {
			latest[t] = w.enter(t, 0)
		}
	}
	return slices.Collect(maps.Values(latest))
}

// spread returns about so many keys, evenly spaced. No writer may run.
func (w *writers) spread(count int64) (keys []tableKey) {
	for position := int64(0); position < w.pairs; position += max(1, w.pairs/count) {
		keys = append(keys, w.enter(w.locate(position)))
	}
	return keys
}

// enter returns the key of a table's nth pair, which the record then has.
func (w *writers) enter(t int, n int64) tableKey {
	key, value := w.dataset.Pair(t, n)
	k := tableKey{t, string(key)}
	if w.keys[k] == nil {
		w.keys[k] = &keyRecord{writes: []ledger.Write{{Value: value}}}
	}
	return k
}

// knows reports whether the record has a key. No writer may run.
func (w *writers) knows(table int, key []byte) bool {
	return w.keys[tableKey{table, string(key)}] != nil
}
