package whole_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// timeEvery starts a request at each interval for a time, whether or not earlier ones have ended. It returns how long each took, in ascending order.
func timeEvery(w *whole.World, interval, length time.Duration, request func() error) []time.Duration {
	took := make([]time.Duration, length/interval)
	var requests sync.WaitGroup
	for i := range took {
		requests.Go(func() {
			began := time.Now()
			if err := request(); err != nil {
				w.Errorf("a request failed after %v: %v", time.Since(began), err)
			}
			took[i] = time.Since(began)
		})
		time.Sleep(interval)
	}
	requests.Wait()
	slices.Sort(took)
	return took
}

func randomBytes(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // it cannot fail
	return value
}

func TestClientsKeepTheirShareOfEveryLinkBesideARestore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const link, size = 2_000_000, 20_000_000
		url, data := w.Store.Generate("b", gen.Config{Tables: 5, Files: 40, Bytes: size, Seed: w.Seed})
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "hot")
		db, value := c.Client(), randomBytes(12_000)
		defer db.Close()
		put := func() error { return db.Put(c.Context(), "hot", []byte("k"), value) }
		w.Must(put())
		for _, m := range c.Nodes() {
			m.SetRate(link)
		}
		began, restore := time.Now(), c.Start("restore", url)
		took := timeEvery(w, 20*time.Millisecond, 14*time.Second, put) // 30% of a link
		restore.Succeeds()
		if p90, rest := took[len(took)*9/10], size/time.Since(began).Seconds()/(0.7*link); p90 > 150*time.Millisecond || rest < 0.8 {
			w.Errorf("a tenth of the puts took %v or more, and the restore got %.2f of the rest of the links", p90, rest)
		}
		c.Holds(data, "")
	})
}

func TestAFloodOfWritesHoldsUpNoReadAndNoOtherTable(t *testing.T) {
	for _, flood := range []struct{ writers, size int }{{100, 20_000}, {1, 2_500_000}} {
		t.Run(fmt.Sprint(flood), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewCluster("main", 3)
				c.Run("table", "create", "bulk")
				c.Run("table", "create", "small")
				db, other, key, value := c.Client(), c.Client(), []byte("k"), randomBytes(flood.size)
				defer db.Close()
				defer other.Close()
				w.Within(time.Minute, func() error { return unlessCount(c.Run("shards", "--json"), `"leader"`, 1) })
				w.Must(other.Put(c.Context(), "small", key, key))
				shards := c.Run("shards", "--json")
				for _, m := range c.Nodes().Where(func(m *whole.Machine) bool { return !strings.Contains(shards, `"leader":"`+m.Name) }) {
					m.SetRate(500_000)
				}
				flooding, stop := context.WithCancel(c.Context())
				var writers sync.WaitGroup
				for range flood.writers {
					writers.Go(func() {
						for flooding.Err() == nil {
							if err := db.Put(c.Context(), "bulk", key, value); err != nil {
								w.Errorf("a write of the flood failed: %v", err)
							}
						}
					})
				}
				time.Sleep(3 * time.Second)
				gets := timeEvery(w, time.Second, 5*time.Second, func() error {
					_, err := other.Get(c.Context(), "small", key)
					return err
				})
				if slices.Max(gets) > 1500*time.Millisecond {
					w.Errorf("gets took %v", gets)
				}
				if flood.writers > 1 { // a write must follow one that is in the log
					puts := timeEvery(w, time.Second, 3*time.Second, func() error { return other.Put(c.Context(), "small", key, key) })
					if _, status, _ := c.Start("status").Wait(); slices.Max(puts) > time.Second || !strings.Contains(status, "more writes than they can take") {
						w.Errorf("puts took %v, and the status was:\n%s", puts, status)
					}
				}
				stop()
				writers.Wait()
				w.Within(10*time.Second, func() error { return unlessCount(c.Run("status"), "more writes", 0) })
			})
		})
	}
}

func unlessCount(text, part string, want int) error {
	if strings.Count(text, part) != want {
		return fmt.Errorf("want %q %d times in:\n%s", part, want, text)
	}
	return nil
}
