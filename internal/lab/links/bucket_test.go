package links

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// inBubble runs f on a fake clock, so that its times are exact whatever the machine is doing.
func inBubble(t *testing.T, f func(t *testing.T)) {
	defer func(real time.Time) { started = real }(started)
	synctest.Test(t, func(t *testing.T) {
		started = time.Now()
		f(t)
	})
}

// flood keeps sending chunks of size bytes for d, and counts them.
func flood(wg *sync.WaitGroup, p Path, size int, d time.Duration) *atomic.Int64 {
	sent := new(atomic.Int64)
	wg.Go(func() {
		for end := time.Now().Add(d); time.Now().Before(end); sent.Add(int64(size)) {
			p.pay(size)
		}
	})
	return sent
}

func TestCapIsStrictFullAndFair(t *testing.T) {
	const rate = 5_000_000
	for _, size := range []int{500, 5000, 20000} {
		inBubble(t, func(t *testing.T) {
			var wg sync.WaitGroup
			link := new(Bucket)
			link.SetRate(rate)
			var flows []*atomic.Int64
			for range 64 {
				flows = append(flows, flood(&wg, Path{link}, size, 11*time.Second))
			}
			for range 100 {
				before := link.Passed()
				time.Sleep(100 * time.Millisecond)
				if got := link.Passed() - before; got > rate/5 {
					t.Errorf("size %d: %d bytes passed in 100 ms", size, got)
				}
			}
			if got := link.Passed(); got < 10*rate*99/100 || got > 10*rate+rate/10 {
				t.Errorf("size %d: %d bytes passed in 10 s", size, got)
			}
			wg.Wait()
			least := link.Passed() / 64 * 8 / 10
			for _, sent := range flows {
				if sent.Load() < least {
					t.Errorf("size %d: a flow sent %d bytes, want %d", size, sent.Load(), least)
				}
			}
		})
	}
}

func TestSmallMessagesOvertakeBulk(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var wg sync.WaitGroup
		path := Path{new(Bucket)}
		path[0].SetRate(5_000_000)
		for range 64 { // a queue of 256 ms
			flood(&wg, path, path.chunk(), 5*time.Second)
		}
		time.Sleep(time.Second)
		for range 300 {
			start := time.Now()
			path.pay(200)
			if waited := time.Since(start); waited > 5*time.Millisecond {
				t.Errorf("200 bytes waited %v", waited)
			}
			time.Sleep(7 * time.Millisecond)
		}
		wg.Wait()
	})
}

func TestSlowReceiverLeavesTheRestOfItsSender(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var wg sync.WaitGroup
		var sender, slow, fast Bucket
		sender.SetRate(5_000_000)
		slow.SetRate(500_000)
		for _, receiver := range []*Bucket{&slow, &fast} {
			for range 8 {
				path := Path{&sender, receiver}
				flood(&wg, path, path.chunk(), 10*time.Second)
			}
		}
		wg.Wait()
		if slow.Passed() < 4_900_000 || slow.Passed() > 5_100_000 || fast.Passed() < 44_000_000 {
			t.Errorf("in 10 s the slow receiver got %d bytes and the fast one %d", slow.Passed(), fast.Passed())
		}
	})
}

func TestAllow(t *testing.T) {
	for rate, want := range map[int64]int64{1000: 10_099, 2: 20, 0: 100_000} {
		inBubble(t, func(t *testing.T) {
			var b Bucket
			b.SetRate(rate)
			for range 100_000 {
				b.Allow()
				time.Sleep(100 * time.Microsecond)
			}
			if b.Passed() != want {
				t.Errorf("at %d a second, %d passed in 10 s, want %d", rate, b.Passed(), want)
			}
		})
	}
}
