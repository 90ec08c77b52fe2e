package e2e

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/client"
)

// write puts a pair, and notes it in want. It may be repeated, since nobody else writes the key.
func (o *operator) write(c *client.Client, want map[string]string, table, key, value string) error {
	for {
		if err := c.Put(o.ctx, table, []byte(key), []byte(value)); !errors.Is(err, client.ErrOutcomeUnknown) || o.ctx.Err() != nil {
			want[key] = value
			return err
		}
	}
}

// spreadKeys returns about n of a table's keys, evenly spaced.
func spreadKeys(pairs map[string]string, n int) (keys []string) {
	for chunk := range slices.Chunk(slices.Sorted(maps.Keys(pairs)), max(1, len(pairs)/n)) {
		keys = append(keys, chunk[0])
	}
	return keys
}

// overwrite changes values all over the largest table, so that an old copy of any of its shards is wrong.
func (o *operator) overwrite(s sample, value string) {
	o.Helper()
	c, table := o.client(), s.largest()
	for _, key := range spreadKeys(s.contents[table], 30) {
		o.must(o.write(c, s.contents[table], table, key, value))
	}
}

// keepBusy has a client for each table write new keys all over it and read them back, until stop is
// called. stop adds what was written to want, whose tables must be left alone until then.
func (o *operator) keepBusy(want contents, valueSize int, tables ...string) (stop func()) {
	c := o.client()
	var stopped atomic.Bool
	var clients errgroup.Group
	for _, table := range tables {
		pairs := want[table]
		places := append(spreadKeys(pairs, 64), "")
		clients.Go(func() error {
			for i := 0; i == 0 || !stopped.Load(); i++ {
				key, value := fmt.Sprint(places[i%len(places)], "+", len(pairs)), noise(uint64(i), valueSize)
				if err := o.write(c, pairs, table, key, value); err != nil {
					return fmt.Errorf("put into %s: %w", table, err)
				}
				if got, err := c.Get(o.ctx, table, []byte(key)); err != nil || string(got) != value {
					return fmt.Errorf("%s, key %q: read %.20q and %w after writing %.20q", table, key, got, err, value)
				}
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}
	o.Cleanup(func() { stopped.Store(true) })
	return func() {
		o.Helper()
		stopped.Store(true)
		o.must(clients.Wait())
	}
}
