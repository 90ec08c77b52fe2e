package move

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/ledger"
)

const (
	writers = 6
	// One more writer piles fatKeys values of fatValue bytes into one place and deletes them again, so that shards split and merge.
	fatKeys, fatValue = 48, 64 << 10
)

type tableKey struct {
	table int
	key   string
}

// startWriters starts clients that each have keys of their own. Their requests end with running, and they make no more after stop.
func (m *Move) startWriters(ctx context.Context, at *site) (running, stop context.Context) {
	running, m.abort = context.WithCancel(ctx)
	stop, m.stopClients = context.WithCancel(running)
	for writer := range int64(writers) {
		m.loop(running, stop, "writing", 10*time.Millisecond, func(ctx context.Context, random *rand.Rand) error {
			t := random.IntN(steadyTables)
			own := m.data.Keys(t) / writers
			if own == 0 {
				return nil
			}
			n := random.Int64N(own)
			if random.IntN(2) == 0 {
				n = int64(rand.NewZipf(random, 1.2, 2, 63).Uint64()) * 7919 % own
			}
			key, original := m.data.Pair(t, n*writers+writer)
			size := random.IntN(200)
			switch random.IntN(8) {
			case 0:
				size = -1
			case 1:
				key, original = append(key, '+'), nil
			}
			return m.write(ctx, at, tableKey{t, string(key)}, original, size)
		})
	}
	step := 0
	m.loop(running, stop, "growing a table", 25*time.Millisecond, func(ctx context.Context, _ *rand.Rand) error {
		const rest = 100 // steps, for the shards' sizes to be noticed
		n, size := step%(fatKeys+rest), []int{fatValue, -1}[step/(fatKeys+rest)%2]
		if step++; n >= fatKeys {
			return nil
		}
		return m.write(ctx, at, tableKey{0, fmt.Sprintf("key-+fat%02d", n)}, nil, size)
	})
	return running, stop
}

// write puts a new value of about a size, or deletes the key if that is negative.
func (m *Move) write(ctx context.Context, at *site, k tableKey, original []byte, size int) (err error) {
	timeout := 400 * time.Millisecond // so that the writer goes on to other shards while some are down
	if rand.N(12) == 0 {
		timeout = 4 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	e := history.Event{Op: history.Delete, Call: m.Record.Now(), Table: m.data.TableName(k.table), Key: k.key, Outcome: history.OK}
	w := ledger.Write{Began: time.Now().UnixNano()}
	if size < 0 {
		err = at.client.Delete(ctx, e.Table, []byte(k.key))
	} else {
		e.Op, e.Value = history.Put, fmt.Sprint(m.values.Add(1), ";")
		w.Value = []byte(e.Value)
		for range size {
			w.Value = append(w.Value, rand.N[byte](255))
		}
		err = at.client.Put(ctx, e.Table, []byte(k.key), w.Value)
	}
	switch w.Acked = time.Now().UnixNano(); {
	case errors.Is(err, client.ErrOutcomeUnknown):
		e.Outcome, w.Acked = history.Unknown, ledger.Never
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrDiskFull), errors.Is(err, context.Canceled), errors.Is(err, client.ErrFrozen) && at == &m.old:
		e.Outcome = history.Unavailable
	case err != nil:
		return err
	case at == &m.old && m.frozenAt.Load() != 0 && w.Began > m.frozenAt.Load():
		return fmt.Errorf("the frozen source has acknowledged %s", e)
	}
	if m.Record.Add(e); e.Outcome == history.Unavailable {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.writes[k] == nil {
		m.writes[k] = []ledger.Write{{Value: original}}
	}
	m.writes[k] = append(m.writes[k], w)
	return nil
}
