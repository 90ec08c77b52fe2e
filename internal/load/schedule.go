package load

import "time"

const (
	tickEvery   = 50 * time.Millisecond
	reportEvery = 500 * time.Millisecond

	// A job lists the files of its next shards ahead of need, so that it loads on while the
	// coordinator is away: up to aheadShards of them, or fewer if they have aheadFiles files.
	aheadShards    = 64
	minAheadShards = 8
	aheadFiles     = 20_000
	listsAtOnce    = 8

	// No download starts while this much waits to be attached or read back.
	maxUnattached = 1 << 30

	// requestWeight is what a request counts for, in bytes, when jobs share the budget.
	requestWeight = 16 << 10

	stallLimit = 10 * time.Second
)

// poke has the scheduler look for work.
func (l *Loader) poke() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// run is the scheduler. It has no timer while there is nothing to fetch.
func (l *Loader) run() {
	var tick <-chan time.Time
	var reported time.Time
	for {
		ticked := false
		select {
		case <-l.ctx.Done():
			return
		case <-l.wake:
		case <-tick:
			tick, ticked = nil, true
		}
		l.mu.Lock()
		now := time.Now()
		if ticked {
			l.abandonStalled(now)
		}
		report := now.Sub(reported) >= reportEvery
		if report {
			reported = now
		}
		for _, j := range l.jobs {
			j.sort()
			l.admit(j)
			if report {
				l.reportProgress(j)
			}
			if tick == nil && len(j.fetching) > 0 {
				tick = time.After(tickEvery)
			}
		}
		l.dispatch(now)
		l.mu.Unlock()
	}
}

// admit starts the replicas at the head of a job's queue.
func (l *Loader) admit(j *job) {
	var files int64
	for i, r := range j.queue {
		if i == aheadShards || i >= minAheadShards && files >= aheadFiles || j.listing >= listsAtOnce {
			return
		}
		files += r.shard.GetContent().GetFiles()
		if r.stop == nil {
			l.start(r)
		}
	}
}

func (l *Loader) reportProgress(j *job) {
	for _, d := range j.fetching {
		if d.fetched.Load() != d.replica.reported {
			l.report(d.replica)
		}
	}
}

func (l *Loader) abandonStalled(now time.Time) {
	for q := range l.requests {
		if moved := q.moved.Load(); moved != nil && now.Sub(*moved) > stallLimit {
			q.cancel(errStalled)
		}
	}
}

// dispatch sends requests while the budget lasts, each for the job that has been served least.
func (l *Loader) dispatch(now time.Time) {
	for {
		var next *download
		for _, j := range l.jobs {
			if d := l.nextDownload(j, now); d != nil && (next == nil || j.served < next.job.served) {
				next = d
			}
		}
		if next == nil {
			return
		}
		// A job that had nothing to ask for saves up no credit.
		for _, j := range l.jobs {
			j.served = max(j.served, next.job.served)
		}
		l.send(next, now)
	}
}

// nextDownload returns the download that a job would send a request for now, if any.
func (l *Loader) nextDownload(j *job, now time.Time) *download {
	if !j.runs() || !l.budget.allows(int(j.order.GetPolicy().GetFixedTokens())) {
		return nil
	}
	if j.failures.count >= outageFailures && now.Sub(j.lastSent) < outageGap {
		return nil
	}
	j.sort()
	for _, d := range j.fetching {
		if d.wants() && (d.started || l.unattached < maxUnattached) {
			return d
		}
	}
	return nil
}

// budget bounds a node's requests in flight, by number and by bytes.
type budget struct {
	requests int
	bytes    int64
}

const (
	maxRequests    = 32
	maxBytes       = 32 << 20
	maxRequestCost = maxBytes / 8
)

// allows reports whether another request may start. With tokens, only their number counts.
func (b *budget) allows(tokens int) bool {
	if tokens > 0 {
		return b.requests < tokens
	}
	return b.requests < maxRequests && b.bytes < maxBytes
}

func (b *budget) take(size int64) (cost int64) {
	cost = min(size, maxRequestCost)
	b.requests++
	b.bytes += cost
	return cost
}

func (b *budget) give(cost int64) {
	b.requests--
	b.bytes -= cost
}
