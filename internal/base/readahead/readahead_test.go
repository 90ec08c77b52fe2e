package readahead

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

// socket gives its data in bursts, and its error with the last bytes.
type socket struct {
	data  []byte
	burst func() int
	reads int
}

func (s *socket) Read(p []byte) (n int, err error) {
	s.reads++
	n = copy(p, s.data[:min(len(s.data), s.burst())])
	if s.data = s.data[n:]; len(s.data) == 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func TestEveryByteComesBeforeTheError(t *testing.T) {
	random, want := rand.New(rand.NewPCG(1, 2)), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	anySize := func() int { return 1 + random.IntN(1<<random.IntN(21)) }
	record := func() int { return 16 << 10 }
	for name, c := range map[string]struct {
		burst, read func() int
		mostReads   int
		holds       bool
	}{
		"a backlog":   {func() int { return len(want) }, record, len(want)/size + 1, true},
		"a slow link": {func() int { return 1500 }, record, len(want), false},
		"anything":    {anySize, anySize, len(want), true},
	} {
		var b Buffer
		var got []byte
		var err error
		s, p, held := &socket{data: want, burst: c.burst}, make([]byte, 1<<20), false
		for err == nil {
			var n int
			n, err = b.Read(s, p[:c.read()])
			got, held = append(got, p[:n]...), held || b.memory != nil
		}
		if !bytes.Equal(got, want) || !errors.Is(err, io.ErrUnexpectedEOF) || s.reads > c.mostReads || held != c.holds {
			t.Errorf("%s: %d of %d bytes and %v, in %d reads; it held memory: %v", name, len(got), len(want), err, s.reads, held)
		}
	}
}
