package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// The kinds of work.
var write, scan, download work = (*machine).write, (*machine).scan, (*machine).download

func cloudVolume() *machine {
	return withDisk(&resource{capacity: 50e6, latency: ms / 2, refill: 100 * ms})
}

func plainDisk() *machine { return withDisk(&resource{capacity: 50e6}) }

// simulate runs a subtest in fake time.
func simulate(t *testing.T, name string, f func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, f)
	})
}

// expect runs work beside clients, and checks the share of the capacity that it uses and the clients' p99. It returns that share.
func (m *machine) expect(t *testing.T, w work, length time.Duration, leastUsed float64, longestWait time.Duration) float64 {
	t.Helper()
	used, wait := m.run(t.Context(), w, length, true)
	if t.Logf("used %.3f, and clients waited %v", used, wait); used < leastUsed || wait > longestWait {
		t.Errorf("want at least %.3f, and at most %v", leastUsed, longestWait)
	}
	return used
}

// Each run includes the first measurement.
func TestTheResourceStaysBusyAndItsQueueShort(t *testing.T) {
	for name, c := range map[string]struct {
		machine func() *machine
		work    work
		used    float64
		wait    time.Duration
	}{
		"writing a cloud volume":           {cloudVolume, write, 0.98, 50 * ms},
		"reading a cloud volume":           {cloudVolume, scan, 0.98, 50 * ms},
		"writing it from a busy processor": {func() *machine { return cloudVolume().contested() }, write, 0.97, 85 * ms},
		"reading it from a busy processor": {func() *machine { return cloudVolume().contested() }, scan, 0.97, 85 * ms},
		"writing a plain disk":             {plainDisk, write, 0.98, 35 * ms},
		"reading a plain disk":             {plainDisk, scan, 0.98, 25 * ms},
	} {
		simulate(t, name, func(t *testing.T) { c.machine().expect(t, c.work, time.Minute, c.used, c.wait) })
	}
}

func TestMostClientsWaitForAboutOneOperationAtAPlainDisk(t *testing.T) {
	for name, c := range map[string]struct {
		work work
		want time.Duration
	}{"writing": {write, 15 * ms}, "reading": {scan, 10 * ms}} {
		simulate(t, name, func(t *testing.T) {
			m := plainDisk()
			if m.run(t.Context(), c.work, time.Minute, true); m.p90 > c.want {
				t.Errorf("a tenth of the clients waited for %v or more", m.p90)
			}
		})
	}
}

func TestDelayWithAnotherCauseCostsLittle(t *testing.T) {
	for name, c := range map[string]struct {
		machine func() *machine
		work    work
		share   float64 // of what the work gets with no clients
	}{
		"a disk that stalls at times": {func() *machine { return withDisk(&resource{capacity: 100e6, stall: 40 * ms, stallEvery: 270 * ms}) }, write, 0.9},
		"a disk that stalls often":    {func() *machine { return withDisk(&resource{capacity: 100e6, stall: 40 * ms, stallEvery: 100 * ms}) }, write, 0.9},
		"a volume that stalls":        {func() *machine { m := cloudVolume(); m.stall, m.stallEvery = 35*ms, 71*ms; return m.contested() }, write, 0.9},
		"a disk whose reads are slow": {func() *machine { return withDisk(&resource{capacity: 10e6, latency: 20 * ms}) }, scan, 0.9},
		"busy peers":                  {func() *machine { m := slowLink(); m.peerDelay = 20 * ms; return m }, download, 0.75},
	} {
		simulate(t, name, func(t *testing.T) {
			alone, _ := c.machine().run(t.Context(), c.work, time.Minute, false)
			c.machine().expect(t, c.work, 3*time.Minute, c.share*alone, time.Second)
		})
	}
}

func TestOnlyTheWindowHoldsWorkThatNoClientGoesAheadOf(t *testing.T) {
	for name, class := range map[string]Class{"no clients": Normal, "urgent": Urgent} {
		simulate(t, name, func(t *testing.T) {
			m := plainDisk()
			used, wait := m.run(WithClass(t.Context(), class), write, 10*time.Second, class == Urgent)
			if used < 0.99 || wait < 30*ms || wait > 60*ms {
				t.Errorf("writers used %.2f of the disk, and others waited %v", used, wait)
			}
		})
	}
}

// The first change is that of a volume that runs out of burst credit.
func TestTheRateFollowsTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := cloudVolume()
		for _, capacity := range []float64{200e6, 50e6, 200e6} {
			m.setCapacity(capacity)
			m.run(t.Context(), write, 8*time.Second, true)
			m.expect(t, write, 20*time.Second, 0.98, 50*ms)
		}
	})
}

func TestWorkAfterAPauseStartsAtTheRateThatWasFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := cloudVolume()
		_, first := m.run(t.Context(), write, 3*time.Second, true)
		time.Sleep(time.Hour)
		m.expect(t, write, 3*time.Second, 0.98, first/2)
	})
}

func TestAReaderAndPacedWritersShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := cloudVolume()
		m.expect(t, func(m *machine, ctx context.Context) {
			var writers sync.WaitGroup
			defer writers.Wait()
			writers.Go(func() { m.write(ctx) })
			m.scanWith(ctx, 1)
		}, time.Minute, 0.98, 50*ms)
		if share := float64(m.read.Load()) / float64(m.done.Load()); share < 0.35 || share > 0.55 {
			t.Errorf("the reader got %.2f of the bytes", share)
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

func TestOnlyAQueueAtTheResourceCountsAsCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*machine)
		congested bool
	}{
		"an operation waits":          {func(*machine) {}, true},
		"a cache answers a later one": {func(m *machine) { time.Sleep(20 * ms); m.budget.Watch().Abandon() }, true},
		"a later one passes it":       {func(m *machine) { time.Sleep(20 * ms); m.budget.Watch().End() }, false},
		"the process is not running":  {nil, false},
	} {
		simulate(t, name, func(t *testing.T) {
			m := plainDisk()
			if c.meanwhile == nil {
				m.bursts = []burst{{time.Now(), time.Now().Add(98 * ms)}}
			}
			congested := func() bool {
				m.budget.mu.Lock()
				defer m.budget.mu.Unlock()
				return m.budget.congested()
			}
			m.budget.NoteClient()
			m.budget.Count(1, true)
			op := m.budget.Watch()
			if c.meanwhile != nil {
				c.meanwhile(m)
			}
			if time.Sleep(100 * ms); congested() != c.congested {
				t.Errorf("congested is %v", congested())
			}
			if op.Abandon(); congested() {
				t.Error("the resource is congested with no operation in flight")
			}
		})
	}
}

func TestWorkAfterAPauseFindsACapacityThatHasFallen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := cloudVolume()
		m.setCapacity(100e6)
		m.run(t.Context(), write, 10*time.Second, true)
		time.Sleep(time.Hour)
		m.setCapacity(40e6)
		m.run(t.Context(), write, 2*time.Second, true)
		m.expect(t, write, 18*time.Second, 0.98, 50*ms)
	})
}

// A job says that it yields to clients only while Holding is true.
func TestWorkIsSaidToBeHeldOnlyBesideClients(t *testing.T) {
	for name, clients := range map[string]bool{"no clients": false, "beside clients": true} {
		simulate(t, name, func(t *testing.T) {
			m, held := slowLink(), make(chan bool, 1)
			time.AfterFunc(8*time.Second, func() { held <- m.budget.Holding() })
			if m.run(t.Context(), download, 10*time.Second, clients); <-held != clients {
				t.Errorf("Holding is %v", !clients)
			}
		})
	}
}
