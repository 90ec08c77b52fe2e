package export

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestTablesThatHaveGrownAreNotReadFarAhead(t *testing.T) { checkReadAhead(t, 0) }

func TestTablesThatHaveGrownAreNotReadFarAheadAfterTinyOnes(t *testing.T) {
	checkReadAhead(t, 100)
}

// checkReadAhead exports so many tiny tables, and then some that are far larger than listed.
func checkReadAhead(t *testing.T, tiny int) {
	slowtest.SkipIfShort(t)
	const size, count = 4 << 20, 80
	value, tables := strings.Repeat("v", size), map[string]*routetest.Table{}
	for i := range count {
		tables[fmt.Sprint(100+i)] = &routetest.Table{ID: uint64(i + 1), Bytes: 1, Pairs: map[string]string{"k": value}}
	}
	for i := range tiny {
		tables[fmt.Sprint("0", i)] = &routetest.Table{ID: uint64(count + i + 1), Bytes: 1, Pairs: map[string]string{"k": "v"}}
	}
	cluster := routetest.Start(t, tables)
	c, err := client.Open(cluster.Folders.ClientDir, client.WithTimeout(5*time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var mu sync.Mutex
	asked := map[string]bool{}
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			mu.Lock()
			defer mu.Unlock()
			if scan, ok := request.(*api.ScanRequest); ok && scan.Table[0] != '0' && !scan.Small {
				asked[scan.Table] = true
			}
			return nil
		}
	})
	tablesRead := func() int { mu.Lock(); defer mu.Unlock(); return len(asked) }
	// The output takes nothing until the reading has stopped, and then fails.
	_ = Write(t.Context(), c, writerFunc(func([]byte) (int, error) {
		for last := -1; last != tablesRead(); time.Sleep(time.Second) {
			last = tablesRead()
		}
		return 0, client.ErrClosed
	}), Options{})
	if ahead := tablesRead() * size; ahead == 0 || ahead > readAhead+size {
		t.Errorf("%d MiB were read ahead", ahead>>20)
	}
}

// The link carries one page a second, shared evenly. The test runs on a fake clock.
func TestFewPagesShareASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts, steps = 64, 100
		g := newGate()
		var sharing atomic.Int64
		var readers sync.WaitGroup
		for part := range parts {
			readers.Go(func() {
				turn, _ := g.await(t.Context(), part, 0)
				sharing.Add(1)
				for range steps {
					time.Sleep(time.Duration(sharing.Load()) * time.Second / steps)
				}
				sharing.Add(-1)
				if took := time.Since(turn.began); took > 3*slowPage {
					t.Errorf("a page took %v", took)
				}
				g.arrived(turn, 1<<20)
			})
		}
		readers.Wait()
	})
}

func TestAPageThatRunsOutOfTimeIsReadOnceMoreWithFewOthers(t *testing.T) {
	for failures, want := range map[int]error{1: nil, 2: client.ErrUnavailable} {
		e := &exporter{gate: &gate{window: widestWindow}}
		p := &part{table: "t", weight: partLeast, lines: make(chan batch, 8), room: semaphore.NewWeighted(partLeast)}
		var starts []string
		err := e.read(t.Context(), p, func(_ context.Context, _ string, r client.Range) iter.Seq2[[]client.Pair, error] {
			starts = append(starts, string(r.Start))
			return func(yield func([]client.Pair, error) bool) {
				if yield([]client.Pair{{Key: fmt.Append(nil, len(starts))}}, nil) && len(starts) <= failures {
					yield(nil, client.ErrUnavailable)
				}
			}
		})
		if !errors.Is(err, want) || strings.Join(starts, ",") != ",1\x00" || e.gate.window > firstWindow || e.gate.reading != 0 {
			t.Errorf("%d failures gave %v, scans from %q and a window of %d", failures, err, starts, e.gate.window)
		}
	}
}
