package budget

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pace"
)

var linkSeeds = flag.Uint64("link-seeds", 4, "how many seeds each simulation of a link runs")

func slowLink() *machine { return withLink(&resource{capacity: 5e6, latency: ms}) }

// simulateLink runs a subtest on a slowLink for each seed, and for some more that once failed.
func simulateLink(t *testing.T, name string, f func(*testing.T, *machine), more ...uint64) {
	for seed := range *linkSeeds {
		more = append(more, seed)
	}
	for _, seed := range more {
		simulate(t, fmt.Sprint(name, "/", seed), func(t *testing.T) {
			m := slowLink()
			m.seed = seed
			f(t, m)
		})
	}
}

func TestALinksQueueIsShortOnceItHasBeenMeasured(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"near peers":                 func(*machine) {},
		"distant peers":              func(m *machine) { m.latency = 30 * ms },
		"peers whose links are full": func(m *machine) { m.peerQueue = 100 * ms },
	} {
		simulateLink(t, name, func(t *testing.T, m *machine) {
			change(m)
			m.warmUp = 5 * time.Second
			m.expect(t, download, 30*time.Second, 0.85, 60*ms)
		}, 33)
	}
}

func TestALinksQueueIsShortWhileItIsFirstMeasured(t *testing.T) {
	simulateLink(t, "start", func(t *testing.T, m *machine) { m.expect(t, download, 30*time.Second, 0.85, 60*ms) }, 88, 94)
}

func TestClientsGetWhatTheyUseOfALinkAndWorkGetsTheRest(t *testing.T) {
	for _, share := range []float64{0.1, 0.3, 0.5, 0.6} {
		simulateLink(t, fmt.Sprint(share), func(t *testing.T, m *machine) {
			m.clientShare, m.warmUp = share, 2*time.Second
			leastUsed, longestWait := 0.8*(1-share), 100*ms
			if share > 0.5 { // the next test asks for more
				leastUsed, longestWait = 0.7*(1-share), 200*ms
			}
			m.expect(t, download, 30*time.Second, leastUsed, longestWait)
		}, 20, 50)
	}
}

// About a quarter of all seeds show it, and this one most clearly.
func TestClientsThatUseOverHalfOfALinkInBurstsWaitLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := slowLink()
		m.seed, m.clientShare, m.warmUp = 20, 0.6, 2*time.Second
		var err error
		if used, wait := m.run(t.Context(), download, 30*time.Second, true); used < 0.8*(1-m.clientShare) || wait > 100*ms {
			err = fmt.Errorf("work used %.3f, and clients waited %v", used, wait)
		}
		knownbug.Expect(t, "Clients that use over half of a link in bursts can queue for over 100 ms beside a restore", "clients waited", err)
	})
}

func TestALinksQueueIsShortSoonAfterItsCapacityFalls(t *testing.T) {
	simulateLink(t, "fall", func(t *testing.T, m *machine) {
		time.AfterFunc(10*time.Second, func() { m.setCapacity(2e6) })
		m.warmUp = 12 * time.Second
		const whole = (5 + 2) / 2.0 / 2
		m.expect(t, download, 20*time.Second, 0.85*whole, 100*ms)
	})
}

// Such delay cannot be told from a queue in any one step, least of all if bytes arrive long after they were asked for.
func TestWorkKeepsMuchOfALinkWhileTheDelayFromElsewhereVaries(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"in waves":  func(m *machine) { m.peerQueue, m.peerWave = 100*ms, 1700*ms },
		"at random": func(m *machine) { m.peerQueue, m.peerDelay = 20*ms, 100*ms },
	} {
		simulateLink(t, name, func(t *testing.T, m *machine) {
			change(m)
			m.storeDelay, m.warmUp = 150*ms, 5*time.Second
			var err error
			if used := m.expect(t, download, time.Minute, 1.0/3, 100*ms); used < 0.85 { // what it gets under a steady delay
				err = fmt.Errorf("work used only %.3f", used)
			}
			knownbug.Expect(t, "Varying network delay slows a restore that runs beside clients", "used only", err)
		}, 10, 100)
	}
}

func TestWorkWinsALinkBackAfterAStallWhileClientsAreDelayedElsewhere(t *testing.T) {
	simulateLink(t, "stall", func(t *testing.T, m *machine) {
		m.peerQueue, m.peerDelay = 20*ms, 100*ms
		time.AfterFunc(3*time.Second, func() { m.setCapacity(3e5) })
		time.AfterFunc(4*time.Second, func() { m.setCapacity(5e6) })
		m.run(t.Context(), download, 40*time.Second, true)
		m.expect(t, download, 20*time.Second, 1.0/3, 100*ms)
	}, 97, 98, 134)
}

func TestALinkHasAQueueOnlyIfNearlyAllOfTheClientsBytesAreLate(t *testing.T) {
	for prompt, want := range map[int64]time.Duration{50: 20 * ms, 250: 0} {
		var b Budget
		b.NoteDelay(prompt, 0)
		b.NoteDelay(1000-prompt, 20*ms)
		if got, next := b.delays.take(), b.delays.take(); got != want || next != 0 {
			t.Errorf("with %d of 1000 bytes prompt, the delay is %v, and then %v", prompt, got, next)
		}
	}
}

func TestWorkKeepsItsLeastShareOfALinkThatClientsFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := slowLink()
		m.clientShare = 0.9
		m.expect(t, download, 30*time.Second, 0.1, time.Minute)
	})
}

// The limit is far too low, as when clients' own large values made the link seem full. A store that limits requests is asked for whole files.
func TestWorkNeverSleepsLongOnALinksBudget(t *testing.T) {
	for name, pay := range map[string]func(*testing.T, *Budget){
		"sending": func(t *testing.T, b *Budget) { _ = b.Wait(t.Context(), 16<<20) },
		"downloading": func(_ *testing.T, b *Budget) {
			b.Reserve(Normal, 16<<20)
			time.Sleep(time.Until(b.Due(Normal)))
		},
	} {
		simulate(t, name, func(t *testing.T) {
			var b Budget
			b.link.Tick(pace.Load{Time: time.Second, Bytes: 1, Delay: time.Second, Backlog: true})
			for range 5 {
				b.NoteClient()
				b.CountClients(64 << 20)
				began := time.Now()
				if pay(t, &b); time.Since(began) > time.Second {
					t.Fatalf("work slept for %v", time.Since(began))
				}
			}
		})
	}
}

// A download looks for its turn itself, and so is always a moment later than copies that are waiting for theirs.
func TestDownloadsAndCopiesShareALinksRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece = 32 << 10
		var b Budget
		b.link.Tick(pace.Load{Time: time.Second, Bytes: 50e6, Delay: time.Second, Backlog: true})
		b.NoteClient()
		ctx, stop := context.WithTimeout(t.Context(), 450*ms) // which is before the first trial
		defer stop()
		var copied, downloaded atomic.Int64
		var copies sync.WaitGroup
		copies.Go(func() { inParallel(ctx, 4, func() { _ = b.Wait(ctx, piece); copied.Add(piece) }) })
		inParallel(ctx, 1, func() {
			if wait := time.Until(b.Due(Normal)); wait > 0 {
				time.Sleep(wait + ms/10)
			} else {
				b.Reserve(Normal, piece)
				b.Count(piece, true)
				downloaded.Add(piece)
			}
		})
		copies.Wait()
		if share := float64(downloaded.Load()) / float64(downloaded.Load()+copied.Load()); share < 0.4 || share > 0.6 {
			t.Errorf("downloads got %.2f of the bytes", share)
		}
	})
}
