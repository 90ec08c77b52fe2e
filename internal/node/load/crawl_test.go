package load

import (
	"testing"
	"time"
)

func TestANodeSparesAStoreThatGetsItNowhere(t *testing.T) {
	for name, c := range map[string]struct {
		best, rate    float64
		change        func(*Loader, *job, *request)
		spares, shown bool
	}{
		"the store crawls":           {1e8, 1e6, nil, true, true},
		"it runs at a fifth":         {1e8, 2e7, nil, false, false},
		"it crawled from the start":  {0, 5e4, nil, true, false},
		"the link is merely slow":    {0, 1e6, nil, false, false},
		"the disk holds the read up": {1e8, 1e6, func(_ *Loader, _ *job, q *request) { q.since.Store(0) }, false, false},
		"it yields to a snapshot":    {1e8, 1e6, func(l *Loader, _ *job, _ *request) { l.snapshots++ }, false, false},
		"the rate limit holds it":    {1e8, 1e6, func(_ *Loader, j *job, _ *request) { j.limitMeter.Spend(time.Now(), 1e6, 1) }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			l, j := lateLoader(2)
			q := &request{download: &download{job: j, replica: j.queue[0]}}
			q.touch()
			l.Config, l.requests, l.longReadBack = newWorld(t).node(1).Config, map[*request]struct{}{q: {}}, 1
			if c.change != nil {
				c.change(l, j, q)
			}
			run := func(rate float64, length time.Duration) {
				l.storeInflow = rate
				for range length / tickEvery {
					j.storeBytes.Add(1)
					l.tickJob(j, tickEvery)
				}
			}
			run(c.best, time.Second)
			if run(c.rate, crawlTime-2*time.Second); j.sparesStore() {
				t.Fatal("it has given the store up too soon")
			}
			if run(c.rate, 4*time.Second); j.sparesStore() != c.spares || j.crawl.shows() != c.shown {
				t.Errorf("it spares the store: %v; it reports a crawl: %v", j.sparesStore(), j.crawl.shows())
			}
			if run(1e8, time.Second); j.sparesStore() || j.crawl.shows() {
				t.Error("it has not seen the store recover")
			}
		})
	}
}

func TestANodeThatCrawlsSharesDownloadsByItself(t *testing.T) {
	l, j := lateLoader(2)
	q := &request{download: &download{job: j, replica: j.queue[0]}}
	q.touch()
	l.Config, l.requests, l.longReadBack = newWorld(t).node(1).Config, map[*request]struct{}{q: {}}, 1
	l.storeInflow = leastRate / 10
	for at := tickEvery; at < crawlTime+2*time.Second; at += tickEvery {
		j.storeBytes.Add(1)
		if l.tickJob(j, tickEvery); j.copiesFromPeers() && at < crawlTime-time.Second {
			t.Fatalf("it copies after %v", at)
		}
	}
	if !j.copiesFromPeers() {
		t.Error("it does not copy from its peers")
	}
}
