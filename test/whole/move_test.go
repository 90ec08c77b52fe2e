package whole_test

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/move"
	"github.com/longshore-db/longshore/test/whole"
)

// The clients and checks are those of `lab chaos --switch`. Faults strike both clusters and the store.
func TestAMoveKeepsItsPromisesUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		kind, old, standby := move.KindOf(w.Seed), w.NewCluster("old", 3+w.Random.IntN(2)), w.NewCluster("new", 3+w.Random.IntN(4))
		site := func(c *whole.Cluster) move.Site {
			return move.Site{Cluster: c.Dir, Store: w.Store.URL(""), Dial: c.Operator.NewProgram().Dial}
		}
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		m, err := move.Prepare(ctx, move.Config{
			Old: site(old), New: site(standby), LocalStore: "file://" + w.Store.Dir, Seed: w.Seed, Slowdown: 4, Duration: 4 * moveFaults, Record: w.Record,
		})
		w.Must(err)
		defer m.Close()
		moveAmidFaults(ctx, m, kind, old, standby)
		if kind.Back {
			w.Must(m.Reverse(ctx, func() error { old.Machines().Each((*whole.Machine).Start); return nil }))
			moveAmidFaults(ctx, m, move.Kind{Planned: true}, standby, old)
		}
		for _, e := range w.Record.Events() {
			if e.Op == history.Failed {
				w.Errorf("%v: %v", kind, e)
			}
		}
	}, 100052) // it once failed
}

const moveFaults = 40 * time.Second

func moveAmidFaults(ctx context.Context, m *move.Move, kind move.Kind, source, standby *whole.Cluster) {
	w := source.World
	m.Start(ctx)
	standby.Inflict(moveFaults/2, whole.Faults...)
	source.Inflict(moveFaults/2, whole.Faults...)
	if kind.Calm {
		w.Must(m.AwaitCalm(ctx))
	}
	healed := make(chan struct{})
	go func() {
		defer close(healed)
		if !kind.Calm {
			standby.Inflict(moveFaults, whole.Faults...)
		} else if kind.Planned {
			source.Inflict(moveFaults, whole.Faults...)
		}
	}()
	time.Sleep(time.Duration(w.Seed*7919%10_000) * time.Millisecond)
	var err error
	if kind.Planned {
		err = m.Planned(ctx, kind.Calm)
	} else {
		if kind.StoreLost {
			defer w.Store.Silence()()
		}
		source.Machines().Each((*whole.Machine).Kill)
		err = m.Lost(ctx, kind.StoreLost, kind.Calm)
	}
	time.Sleep(5 * time.Second)
	<-healed
	w.Must(err)
	w.Must(m.Finish(ctx))
}
