package budget

import (
	"context"
	"crypto/sha256"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// onOneCore runs f beside so many workers, which hash slices as fast as they may and count them.
func onOneCore(t *testing.T, workers int, f func(hashed *atomic.Int64)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var b Budget
	b.NoteClient()
	var hashed atomic.Int64
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range workers {
		running.Go(func() {
			for data := make([]byte, Slice); ctx.Err() == nil; hashed.Add(1) {
				b.NoteClient()
				b.Compute(ctx, Slice)
				sha256.Sum256(data)
			}
		})
	}
	f(&hashed)
}

func TestARequestDoesNotWaitForAllBackgroundWork(t *testing.T) {
	const workers = 32
	requests, ask, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer requests.Close()
	defer ask.Close()
	answers, answer := io.Pipe()
	go func() { _, _ = io.Copy(answer, requests) }()
	onOneCore(t, workers, func(hashed *atomic.Int64) {
		waits := make([]int64, 21) // in slices, which a busy machine does not stretch
		for i := range waits {
			runtime.Gosched() // so that the server waits for the poller again
			before := hashed.Load()
			_, _ = ask.Write([]byte{0})
			_, _ = answers.Read([]byte{0})
			waits[i] = hashed.Load() - before
		}
		if slices.Sort(waits); waits[len(waits)/2] > workers/4 {
			t.Errorf("requests waited for %v slices", waits)
		}
	})
}

// The least share is granted in wall time, so a busy machine can shrink any one turn. Without it no turn has many slices.
func TestBackgroundWorkGoesOnBesideABusyProcessor(t *testing.T) {
	const workers, wanted, tries = 4, 5000 / (8 * leastShare), 100_000
	onOneCore(t, workers, func(hashed *atomic.Int64) {
		data, inLongTurns := make([]byte, Slice), int64(0)
		for i := 0; i < tries && inLongTurns < wanted; i++ {
			before := hashed.Load()
			sha256.Sum256(data)
			if turn := hashed.Load() - before; turn > 2*workers {
				inLongTurns += turn
			}
		}
		if inLongTurns < wanted {
			t.Errorf("background work hashed only %d slices in long turns", inLongTurns)
		}
	})
}
