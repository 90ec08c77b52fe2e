package pairs

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// An export may be killed between any two writes.
func TestGuardedOutputIsReadableOnlyWhenFinished(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var lines, written []byte
	for i := range 600 {
		lines, _ = Append(lines, Record{Table: "t", Key: []byte{byte(i)}, Value: []byte(strings.Repeat("}", random.IntN(1<<random.IntN(14))))})
	}
	finishing := false
	guard := NewGuard(writerFunc(func(p []byte) (int, error) {
		written = append(written, p...)
		last := written[bytes.LastIndexByte(written, '\n')+1:]
		if err := Read(bytes.NewReader(last), func(Record) error { return nil }); (err == nil) != finishing || len(p) > atomicWrite {
			t.Fatalf("after a write of %d bytes the output ends in %q, which reads with the error %v", len(p), last, err)
		}
		return len(p), nil
	}))
	for rest := lines; len(rest) > 0; {
		n := min(len(rest), random.IntN(1<<random.IntN(15)))
		if line := bytes.IndexByte(rest[n:], '\n'); random.IntN(2) == 0 {
			n += line + 1
		}
		if _, err := guard.Write(rest[:n]); err != nil {
			t.Fatal(err)
		}
		rest = rest[n:]
	}
	finishing = true
	if err := guard.Finish(nil); err != nil || !bytes.Equal(written, lines) {
		t.Errorf("%d of %d bytes were written, with the error %v", len(written), len(lines), err)
	}
}
