package probe

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/client"
)

// A faultyStore treats one put, long after the start, in its own way.
type faultyStore struct {
	stores bool
	answer error

	mu     sync.Mutex
	puts   int
	values map[cell][]byte
}

func (s *faultyStore) Get(_ context.Context, table string, key []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, found := s.values[cell{table, string(key)}]; found {
		return value, nil
	}
	return nil, client.ErrNoSuchKey
}

func (s *faultyStore) Put(_ context.Context, table string, key, value []byte) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.puts++; s.puts == 100 {
		if err = s.answer; !s.stores {
			return err
		}
	}
	s.values[cell{table, string(key)}] = value
	return err
}

func TestAProbeFindsWhatIsWrongAndNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		stores, wrong bool
		answer        error
	}{
		"stored":              {stores: true},
		"lost":                {wrong: true},
		"refused":             {answer: client.ErrUnavailable},
		"refused, yet stored": {stores: true, answer: client.ErrUnavailable, wrong: true},
		"unknown, and stored": {stores: true, answer: client.ErrOutcomeUnknown},
		"unknown, and lost":   {answer: client.ErrOutcomeUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			// The faulty put is the last, so only the last reading can find it.
			stop, cancel := context.WithTimeout(t.Context(), 100*turnTime-time.Millisecond)
			defer cancel()
			store, failed, wrong := &faultyStore{stores: c.stores, answer: c.answer, values: map[cell][]byte{}}, false, false
			Probe{Tables: []string{"a", "b"}, Clients: 1}.Run(t.Context(), stop, store, func(r Request, _ bool) {
				failed, wrong = failed || r.Failed != nil, wrong || r.Wrong != nil
			})
			if failed != (c.answer != nil) || wrong != c.wrong {
				t.Errorf("%s: a request failed: %v; an answer was wrong: %v", name, failed, wrong)
			}
		})
	}
}
