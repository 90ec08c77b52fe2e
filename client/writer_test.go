package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

// Many chunks overwrite a few keys, while one shard in four refuses some of its requests.
func TestRepeatingAWritersFailedWritesGivesTheLastValues(t *testing.T) {
	cluster, c := start(t)
	var want map[string]string
	refusals := 0
	cluster.With(func(s *routetest.State) {
		want = maps.Clone(s.Tables["letters"].Pairs)
		s.Before = func(_ int, request any) error {
			if r, ok := request.(*api.WriteManyRequest); ok && r.Writes[0].Key[0] >= 'p' {
				if refusals++; refusals%3 == 1 {
					return api.Errorf(api.Reason_REASON_DISK_FULL, "disk full")
				}
			}
			return nil
		}
	})
	var queue []client.Write
	for i, random := 0, rand.New(rand.NewPCG(1, 2)); i < 3000; i++ {
		key, value := fmt.Sprintf("%c%d", 'a'+random.IntN(26), random.IntN(10)), fmt.Sprint(i, strings.Repeat(" ", 10_000))
		queue, want[key] = append(queue, client.Write{Table: "letters", Key: []byte(key), Value: []byte(value), Delete: i%7 == 0}), value
		if i%7 == 0 {
			delete(want, key)
		}
	}
	for w := c.NewWriter(t.Context()); len(queue) > 0; {
		for len(queue) > 0 && w.Add(queue[0]) == nil {
			queue = queue[1:]
		}
		var again []client.Write
		if failure, ok := errors.AsType[*client.WriteError](w.Flush()); ok {
			if !errors.Is(failure, client.ErrDiskFull) {
				t.Fatal(failure)
			}
			for _, f := range failure.Failed {
				again = append(again, f.Write)
			}
		}
		queue = append(again, queue...)
	}
	cluster.With(func(s *routetest.State) {
		if !maps.Equal(s.Tables["letters"].Pairs, want) || s.Writes != 3000 {
			t.Errorf("the table is wrong, or its %d writes are not each one once", s.Writes)
		}
	})
}

func TestAWriterSendsAscendingKeysTogetherAndKeepsARepeatedKeyInOrder(t *testing.T) {
	const count = 2000
	cluster, c := start(t)
	key := func(i int) []byte { return fmt.Appendf(nil, "a%05d", i) }
	var scattered atomic.Bool
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if r, ok := request.(*api.WriteManyRequest); ok && len(r.Writes[0].Value) > 100 {
				first, _ := strconv.Atoi(string(r.Writes[0].Key[1:]))
				if !bytes.Equal(r.Writes[len(r.Writes)-1].Key, key(first+len(r.Writes)-1)) && first < count/2 {
					scattered.Store(true)
				}
			}
			return nil
		}
	})
	w := c.NewWriter(t.Context())
	var err error
	for i := range count {
		err = errors.Join(err, w.Put("letters", key(i), make([]byte, 5000)))
	}
	for i := count - 1; i >= 0; i-- {
		err = errors.Join(err, w.Put("letters", key(i), []byte("last")))
	}
	if err = errors.Join(err, w.Flush()); err != nil || scattered.Load() {
		t.Errorf("it ended with %v; a request had keys that were far apart: %v", err, scattered.Load())
	}
	cluster.With(func(s *routetest.State) {
		for i := range count {
			if got := s.Tables["letters"].Pairs[string(key(i))]; got != "last" {
				t.Fatalf("%s has an earlier value, of %d bytes", key(i), len(got))
			}
		}
	})
}

func TestAWriterDoesNotRepeatAWriteOfUnknownOutcome(t *testing.T) {
	cluster, c := start(t)
	cluster.With(func(s *routetest.State) {
		s.After = func(_ int, request any) error {
			if string(request.(*api.WriteManyRequest).Writes[0].Key) == "z" {
				return errors.New("the answer is lost")
			}
			return nil
		}
	})
	w := c.NewWriter(t.Context())
	if err := w.Put("letters", nil, nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("an empty key gave %v", err)
	}
	err := errors.Join(w.Put("letters", []byte("a"), nil), w.Delete("letters", []byte("z")), w.Put("absent", []byte("a"), nil), w.Flush())
	failure, _ := errors.AsType[*client.WriteError](err)
	if failure == nil || len(failure.Failed) != 2 {
		t.Fatal(err)
	}
	for _, f := range failure.Failed {
		if want := map[string]error{"letters/z": client.ErrOutcomeUnknown, "absent/a": client.ErrNoSuchTable}[f.Table+"/"+string(f.Key)]; !errors.Is(f.Err, want) {
			t.Errorf("got %+v", f)
		}
	}
	cluster.With(func(s *routetest.State) {
		if s.Writes != 2 {
			t.Errorf("%d writes were applied", s.Writes)
		}
	})
}

// The servers of routetest lack Commit, as those of an earlier release do.
func TestAServerWithoutConditionsRefusesThem(t *testing.T) {
	cluster, c := start(t)
	err := c.PutIf(t.Context(), "letters", []byte("a"), nil, client.Absent())
	cluster.With(func(s *routetest.State) {
		if err == nil || errors.Is(err, client.ErrOutcomeUnknown) || s.Writes != 0 {
			t.Errorf("got %v, after %d writes", err, s.Writes)
		}
	})
}
