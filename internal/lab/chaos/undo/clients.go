package undo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
)

const (
	writers, marksPerTable = 4, 8
	// Damage piles fatKeys values of fatValue bytes into one place, so that a shard splits. They go with the rollback, and it merges again.
	fatKeys, fatValue = 48, 64 << 10
)

type tableKey struct {
	table int
	key   string
}

// A write is the only one to its key in a round. So a key shows whether it has been kept.
type write struct {
	value        []byte // nil for a delete
	began, acked time.Time
}

// write puts a new value of about a size, or deletes the key if that is negative. It reports whether that was acknowledged.
func (t *Test) write(ctx context.Context, k tableKey, size int) bool {
	w := &write{began: time.Now()}
	t.mu.Lock()
	taken := t.writes[k] != nil || t.doubtful[k]
	if !taken {
		t.writes[k] = w
	}
	if t.mu.Unlock(); taken {
		return false
	}
	var err error
	e := history.Event{Op: history.Delete, Call: t.Record.Now(), Table: t.data.TableName(k.table), Key: k.key, Outcome: history.OK}
	if size < 0 {
		err = t.client.Delete(ctx, e.Table, []byte(k.key))
	} else {
		e.Op, e.Value = history.Put, fmt.Sprint(t.values.Add(1), ";")
		for w.value = []byte(e.Value); len(w.value) < size; {
			w.value = append(w.value, rand.N[byte](255))
		}
		err = t.client.Put(ctx, e.Table, []byte(k.key), w.value)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch w.acked = time.Now(); {
	case err == nil:
	case errors.Is(err, client.ErrOutcomeUnknown):
		e.Outcome, t.doubtful[k] = history.Unknown, true
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrDiskFull), ctx.Err() != nil:
		e.Outcome = history.Unavailable
	default:
		t.Record.Addf(history.Failed, "%s: %v", e, err)
	}
	if t.Record.Add(e); err != nil {
		delete(t.writes, k)
	}
	return err == nil
}

// damage writes fat values, and marks all over the tenant's shards. It returns the marks that were acknowledged.
func (t *Test) damage(ctx context.Context) (marks []tableKey) {
	var mu sync.Mutex
	var writing sync.WaitGroup
	for table := range tenantTables {
		for i := range int64(marksPerTable) {
			key, _ := t.data.Pair(table, i*t.data.Keys(table)/marksPerTable)
			writing.Go(func() {
				if k := (tableKey{table, fmt.Sprint(string(key), "mark", t.Rollbacks)}); t.write(ctx, k, 0) {
					mu.Lock()
					defer mu.Unlock()
					marks = append(marks, k)
				}
			})
		}
	}
	if table := t.random.IntN(tenantTables); t.Rollbacks%3 > 0 {
		key, _ := t.data.Pair(table, t.random.Int64N(t.data.Keys(table)))
		for i := range fatKeys {
			writing.Go(func() { t.write(ctx, tableKey{table, fmt.Sprint(string(key), "fat", i)}, fatValue) })
		}
	}
	writing.Wait()
	return marks
}

// startWriters has clients put, insert and delete keys of both tenants until busy ends. Their requests end with ctx.
func (t *Test) startWriters(ctx, busy context.Context, clients *sync.WaitGroup) {
	for range writers {
		random := rand.New(rand.NewPCG(t.random.Uint64(), 0))
		clients.Go(func() {
			for parallel.Sleep(busy, time.Duration(random.Int64N(int64(20*time.Millisecond)))) {
				table, size := random.IntN(tenantTables+1), random.IntN(200)
				key, _ := t.data.Pair(table, random.Int64N(t.data.Keys(table)))
				switch random.IntN(4) {
				case 0:
					size = -1
				case 1:
					key = fmt.Append(key, "+", random.Uint32())
				}
				t.write(ctx, tableKey{table, string(key)}, size)
			}
		})
	}
}

// startReaders has clients check, until ctx ends, that the marks all go at one moment.
func (t *Test) startReaders(ctx context.Context, clients *sync.WaitGroup, marks []tableKey) {
	clients.Go(func() {
		for i, gone := 0, false; len(marks) > 0 && parallel.Sleep(ctx, 5*time.Millisecond); i++ {
			k := marks[i%len(marks)]
			_, err := t.client.Get(ctx, t.data.TableName(k.table), []byte(k.key))
			if gone = gone || errors.Is(err, client.ErrNoSuchKey); err == nil && gone || errors.Is(err, client.ErrNoSuchTable) {
				t.Record.Addf(history.Failed, "the mark %v gives %v, and another has gone: %v", k, err, gone)
				return
			}
		}
	})
	clients.Go(func() {
		for table := 0; parallel.Sleep(ctx, 100*time.Millisecond); table = (table + 1) % tenantTables {
			pairs, err := t.scan(ctx, table)
			var present [2]bool
			for _, k := range marks {
				if _, found := pairs[k.key]; k.table == table && found {
					present[1] = true
				} else if k.table == table {
					present[0] = true
				}
			}
			if err == nil && present[0] && present[1] {
				t.Record.Addf(history.Failed, "a scan of table %d has only some of the marks", table)
				return
			}
		}
	})
}

func (t *Test) scan(ctx context.Context, table int) (map[string][]byte, error) {
	pairs := map[string][]byte{}
	for pair, err := range t.client.Scan(ctx, t.data.TableName(table), client.Range{}) {
		if err != nil {
			return nil, err
		}
		pairs[string(pair.Key)] = append([]byte{}, pair.Value...)
	}
	return pairs, nil
}

// check reads all tables, given that the rollback took place between two times. It then forgets the tenant's writes, which the next one must undo.
func (t *Test) check(ctx context.Context, after, before time.Time) error {
	for table := range tables {
		var pairs map[string][]byte
		err := workload.Retry(ctx, func() (err error) {
			pairs, err = t.scan(ctx, table)
			return err
		})
		if err != nil {
			return err
		}
		point := map[string][]byte{}
		for key, value := range t.data.Pairs(table) {
			point[string(key)] = append([]byte{}, value...)
		}
		for k, w := range t.writes {
			if k.table != table {
				continue
			}
			switch got := pairs[k.key]; {
			case same(got, w.value) && table >= tenantTables:
				point[k.key] = got
			case table >= tenantTables:
				return fmt.Errorf("the bystander has lost its write to %v", k)
			case same(got, w.value):
				if point[k.key] = got; w.acked.Before(before) {
					before = w.acked
				}
			case w.began.After(after):
				after = w.began
			}
			if table < tenantTables {
				delete(t.writes, k)
			}
		}
		if key, found := t.difference(table, pairs, point); found {
			return fmt.Errorf("table %d has %.40q for the key %q, and should have %.40q", table, pairs[key], key, point[key])
		}
	}
	if before.Before(after) {
		return fmt.Errorf("the writes that are gone put the rollback after %s, and those that are kept before %s",
			after.Format(time.RFC3339Nano), before.Format(time.RFC3339Nano))
	}
	return nil
}

// same tells an absent value from an empty one.
func same(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// difference returns a key that is not doubtful, and for which two sets of pairs differ.
func (t *Test) difference(table int, a, b map[string][]byte) (key string, found bool) {
	for _, pairs := range []map[string][]byte{a, b} {
		for key := range pairs {
			if !same(a[key], b[key]) && !t.doubtful[tableKey{table, key}] {
				return key, true
			}
		}
	}
	return "", false
}
