package budget

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	chunk    = 512 << 10
	capacity = 50e6
)

// disk serves operations one at a time, first in and first out, at capacity bytes a second.
type disk struct {
	mu    sync.Mutex
	until time.Time
}

func (d *disk) do(bytes int64) {
	d.mu.Lock()
	if now := time.Now(); d.until.Before(now) {
		d.until = now
	}
	d.until = d.until.Add(time.Duration(float64(bytes) / capacity * float64(time.Second)))
	until := d.until
	d.mu.Unlock()
	time.Sleep(time.Until(until))
}

// write has 32 writers use a disk for a minute of simulated time, beside a log's syncs. It returns
// the share of the capacity that they got, and the 90th percentile of the syncs' waits.
func write(ctx context.Context, b *Budget, clients bool) (used float64, p90 time.Duration) {
	const length = time.Minute
	var d disk
	var writers sync.WaitGroup
	var mu sync.Mutex
	end := time.Now().Add(length)
	for range 32 {
		writers.Go(func() {
			for time.Now().Before(end) {
				done := b.Begin(ctx, chunk)
				d.do(chunk)
				done()
				mu.Lock()
				used += chunk / capacity / length.Seconds()
				mu.Unlock()
			}
		})
	}
	var waits []time.Duration
	for ; time.Now().Before(end); time.Sleep(37 * time.Millisecond) {
		if clients {
			b.NoteClient()
		}
		began := time.Now()
		d.do(4096)
		b.Observe(began)
		waits = append(waits, time.Since(began))
	}
	writers.Wait()
	slices.Sort(waits)
	return used, waits[len(waits)*9/10]
}

func TestTheDiskStaysBusyAndItsQueueShort(t *testing.T) {
	for name, c := range map[string]struct {
		class   Class
		clients bool
		used    float64
		wait    time.Duration
	}{
		"with no clients":   {Normal, false, 0.99, 60 * time.Millisecond},
		"beside clients":    {Normal, true, 0.9, 15 * time.Millisecond},
		"ahead of a client": {Urgent, true, 0.99, 60 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b Budget
			used, wait := write(WithClass(t.Context(), c.class), &b, c.clients)
			if used < c.used || wait > c.wait {
				t.Errorf("%s, writers used %.2f of the disk and syncs waited %v", name, used, wait)
			}
			if yields := b.Yielded() > 0; yields && (!c.clients || c.class == Urgent) {
				t.Errorf("%s, %.2f is said to be yielded", name, b.Yielded())
			}
		})
	}
}

func TestAReaderAndPacedWritersShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece = 64 << 10
		var b Budget
		var read float64
		var reader sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		reader.Go(func() {
			time.Sleep(10 * time.Second) // by when the writes are paced
			for end := time.Now().Add(40 * time.Second); time.Now().Before(end) && b.Wait(ctx, piece) == nil; time.Sleep(piece * time.Second / (4 * capacity)) {
				read += piece / capacity / 40
			}
		})
		written, _ := write(t.Context(), &b, true)
		stop()
		reader.Wait()
		if read < 0.4 || read > 0.55 || written < 0.55 {
			t.Errorf("the reader got %.2f of the disk for 40 s, and the writers %.2f over a minute", read, written)
		}
	})
}

func TestIdleWorkStandsBackForOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		waits := func() time.Duration {
			began := time.Now()
			_ = b.Wait(WithClass(t.Context(), Idle), chunk)
			return time.Since(began)
		}
		b.Begin(t.Context(), chunk)()
		if beside, alone := waits(), waits(); beside == 0 || alone != 0 {
			t.Errorf("idle work waits %v beside a write, and %v alone", beside, alone)
		}
	})
}

func TestReadersPayForWhatTheDeviceReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, piece = 50 * time.Second, 128 << 10
		var d disk
		var read atomic.Int64
		b := Budget{DeviceReads: read.Load}
		fromDisk := func(n int64) time.Duration {
			began := time.Now()
			read.Add(n)
			d.do(n)
			b.Observe(began)
			return time.Since(began)
		}
		var readers sync.WaitGroup
		start := time.Now()
		for range 32 {
			readers.Go(func() {
				for time.Since(start) < length {
					fromDisk(piece)
					walked := int64(piece)
					if time.Since(start)%(4*time.Second) < 2*time.Second { // these tables compress well
						walked *= 3
					}
					_ = b.Wait(t.Context(), walked)
				}
			})
		}
		var waits []time.Duration
		for ; time.Since(start) < length; time.Sleep(37 * time.Millisecond) {
			b.NoteClient()
			waits = append(waits, fromDisk(16<<10))
		}
		readers.Wait()
		slices.Sort(waits)
		if used, wait := float64(read.Load())/capacity/length.Seconds(), waits[len(waits)*9/10]; used < 0.85 || wait > 10*time.Millisecond {
			t.Errorf("readers used %.2f of the disk, and a client's reads waited %v", used, wait)
		}
	})
}

func TestWorkAfterAPauseStartsAtTheRateThatWasFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		write(t.Context(), &b, true)
		found := b.Limit()
		time.Sleep(time.Hour)
		b.NoteClient()
		if b.Begin(t.Context(), chunk)(); found == 0 || b.Limit() != found {
			t.Errorf("the limit was %.0f B/s, and is %.0f", found, b.Limit())
		}
	})
}

func TestABusyProcessorIsNotTakenForAFullLink(t *testing.T) {
	for name, c := range map[string]struct {
		took []time.Duration // of the clients' round trips, in turn
		full bool
	}{
		"a queue":          {[]time.Duration{90 * time.Millisecond}, true},
		"a busy processor": {[]time.Duration{90 * time.Millisecond, time.Millisecond}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b Budget
			for i := range 100 {
				began, took := time.Now(), c.took[i%len(c.took)]
				b.NoteClient()
				time.Sleep(took)
				b.Observe(began)
				b.Count(int64(capacity*took.Seconds()), true)
			}
			if b.Limit() > 0 != c.full {
				t.Errorf("with %s, the limit is %.0f B/s", name, b.Limit())
			}
		})
	}
}
