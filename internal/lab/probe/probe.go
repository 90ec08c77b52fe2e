// Package probe runs clients that each wait for one answer before they ask again, and checks every answer.
//
// Each client gets a key and then puts a new value there, up to five times a second, in tables that Zipf's law
// chooses. It has its keys to itself, so a get must give the last acknowledged value, or one whose outcome was unknown.
package probe

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/ledger"
)

const (
	turnTime     = 200 * time.Millisecond
	keysPerTable = 4 // of one client
	valueSize    = 200
)

// A Store is the part of a client that a probe uses.
type Store interface {
	Get(ctx context.Context, table string, key []byte) ([]byte, error)
	Put(ctx context.Context, table string, key, value []byte) error
}

// A Probe is a set of clients.
type Probe struct {
	Tables  []string // the busiest first
	Clients int
	Seed    uint64
}

// A Request is one that has ended.
type Request struct {
	Took time.Duration
	Put  bool
	// Failed is why there was no answer, and Wrong what is wrong with one.
	Failed, Wrong error
}

type cell struct{ table, key string }

// Run sends requests until stop ends, and then reads each key once more. ctx bounds every request.
// It tells of each request in turn, and says which are of that last reading.
func (p Probe) Run(ctx, stop context.Context, store Store, tell func(r Request, last bool)) {
	var telling sync.Mutex
	told := func(r Request, last bool) {
		telling.Lock()
		defer telling.Unlock()
		tell(r, last)
	}
	run := time.Now().UnixNano() // an earlier run's keys are still there
	var clients sync.WaitGroup
	for i := range p.Clients {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(p.Seed, uint64(i)))
			tables := rand.NewZipf(random, 1.1, 2, uint64(len(p.Tables)-1))
			c := caller{store, map[cell][]ledger.Write{}}
			for next := time.Now(); parallel.Sleep(stop, time.Until(next)); {
				next = time.Now().Add(turnTime)
				at := cell{p.Tables[tables.Uint64()], fmt.Sprintf("~%d/%d/%d", run, i, random.IntN(keysPerTable))}
				if c.writes[at] == nil {
					c.writes[at] = []ledger.Write{{}}
				}
				told(c.get(ctx, at), false)
				told(c.put(ctx, at), false)
			}
			for at := range c.writes {
				told(c.get(ctx, at), true)
			}
		})
	}
	clients.Wait()
}

// A caller is one client, with the writes that it has sent to each of its keys.
type caller struct {
	store  Store
	writes map[cell][]ledger.Write
}

func (c caller) get(ctx context.Context, at cell) Request {
	began := time.Now()
	value, err := c.store.Get(ctx, at.table, []byte(at.key))
	r := Request{Took: time.Since(began)}
	switch {
	case err == nil, errors.Is(err, client.ErrNoSuchKey):
		r.Wrong = new(ledger.Ledger).Check(c.writes[at], value)
	case errors.Is(err, client.ErrNoSuchTable), errors.Is(err, client.ErrBeingRestored):
		r.Wrong = err
	default:
		r.Failed = err
	}
	if r.Wrong != nil {
		r.Wrong = fmt.Errorf("key %q of %s: %w", at.key, at.table, r.Wrong)
	}
	return r
}

func (c caller) put(ctx context.Context, at cell) Request {
	began := time.Now()
	write := ledger.Write{Value: fmt.Appendf(nil, "%0*d", valueSize, began.UnixNano()), Began: began.UnixNano(), Acked: ledger.Never}
	err := c.store.Put(ctx, at.table, []byte(at.key), write.Value)
	if err == nil {
		write.Acked = time.Now().UnixNano()
	}
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		c.writes[at] = append(c.writes[at], write)
	}
	return Request{Took: time.Since(began), Put: true, Failed: err}
}
