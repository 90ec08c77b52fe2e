package budget

import (
	"context"
	"crypto/sha256"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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

// The bubble's clock stands still, so no wait earns free time. A busy machine can still take the asking thread
// off its core for a while, so one good round is enough. Without turns, every request waits for thousands of slices.
func TestARequestDoesNotWaitForAllBackgroundWork(t *testing.T) {
	const workers, rounds = 32, 10
	processor.freeUntil = time.Time{}
	synctest.Test(t, func(t *testing.T) {
		requests, ask, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer requests.Close()
		defer ask.Close()
		answers, answer := io.Pipe()
		go func() { _, _ = io.Copy(answer, requests) }()
		onOneCore(t, workers, func(hashed *atomic.Int64) {
			waits := make([]int64, 21) // in slices
			for range rounds {
				for i := range waits {
					runtime.Gosched() // so that the server waits for the poller again
					before := hashed.Load()
					_, _ = ask.Write([]byte{0})
					_, _ = answers.Read([]byte{0})
					waits[i] = hashed.Load() - before
				}
				if slices.Sort(waits); waits[len(waits)/2] <= workers/4 {
					return
				}
			}
			t.Errorf("requests waited for %v slices", waits)
		})
	})
}

// This runs on the real scheduler, which asks the poller only every 10 ms while a goroutine is ready. One slice each time
// would be 2% of a core. The slices here take no time, so that their count does not depend on the machine's speed.
func TestBackgroundWorkGetsOnBesideAGoroutineThatNeverWaits(t *testing.T) {
	const turns, manySlices = 200, 20
	onOneCore(t, 0, func(*atomic.Int64) {
		var spins atomic.Int64
		var rival sync.WaitGroup
		defer rival.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		rival.Go(func() {
			for ctx.Err() == nil {
				spins.Add(1)
			}
		})
		var b Budget
		for range turns {
			b.NoteClient()
			slices := 0
			for before := spins.Load(); spins.Load() == before; slices++ {
				if b.Compute(ctx, Slice); before > 0 && slices == manySlices {
					return
				}
			}
		}
		t.Errorf("in none of %d turns did background work get %d slices", turns, manySlices)
	})
}

func TestBackgroundWorkGetsItsShareOfABusyProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 5000
		var queue turns
		began := time.Now()
		for range count {
			queue.take(func() error { time.Sleep(10 * time.Millisecond); return nil }) // as long as Go lets another goroutine run
			time.Sleep(sliceTime)
		}
		if share := float64(count*sliceTime) / float64(time.Since(began)); math.Abs(share*leastShare-1) > 0.1 {
			t.Errorf("background work got %.3f of the time", share)
		}
	})
}

func TestAMomentOfFreeTimeLetsNoWorkPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers = 32
		var queue turns
		waited := 0
		for range workers {
			queue.take(func() error { waited++; time.Sleep(sliceTime); return nil })
		}
		if waited != workers {
			t.Errorf("only %d of %d workers waited for their turns", waited, workers)
		}
	})
}
