package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// A job lists the files of its next shards ahead of need, so that it loads on while the
	// coordinator is away: up to aheadShards of them, or fewer if they have aheadFiles files.
	aheadShards    = 64
	minAheadShards = 16
	aheadFiles     = 20_000
	// However few they are, none is listed after those whose files' first and last keys come to aheadBounds bytes.
	aheadBounds = 16 << 20

	// Connections to stores get one in descriptorShare of the process's descriptors. Each request may hold another for its pack.
	descriptorShare = 8

	// No download starts while the disk or the CPU is behind: by maxBehind bytes, or by
	// behindShards shards that took behindTime to fetch.
	maxBehind    = 1 << 30
	behindShards = 4
	behindTime   = 2 * time.Second

	// A read-back is long if it has longReadBack bytes for each core. Streams would crowd it out, so
	// a request starts beside it only while fewer than besideReadBack are in flight, and none beside two.
	longReadBack   = 48 << 20
	besideReadBack = 2

	// Writes to one file take turns in the kernel, so beyond packRate bytes a second, requests go
	// to the next shard.
	packRate = 700e6

	lastShards = 9

	// requestWeight is what a request counts for, in bytes, when jobs share the budget.
	requestWeight = 16 << 10
)

// poke has the scheduler look for work.
func (l *Loader) poke() { l.wake.Send() }

// pokeAt has the scheduler look for work no later than at.
func (l *Loader) pokeAt(now, at time.Time) {
	if l.alarmAt.IsZero() || at.Before(l.alarmAt) {
		l.alarmAt = at
		l.alarm.Reset(at.Sub(now))
	}
}

// run is the scheduler. It has no timer while there is nothing to fetch.
func (l *Loader) run() {
	defer l.alarm.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.wake:
		case <-l.alarm.C:
		}
		l.mu.Lock()
		now := time.Now()
		l.alarmAt = time.Time{} // whatever still waits sets it again below
		l.reviewLate(now)
		for _, j := range l.jobs {
			l.choosePasses(j)
			j.sort()
			l.admit(j)
		}
		l.keepTime(now)
		for _, j := range l.jobs {
			l.shareChecks(j, now)
			l.steerPeers(j, now)
			l.startCopies(j, now)
		}
		l.dispatch(now)
		l.mu.Unlock()
	}
}

// admit starts the replicas at the head of a job's queue.
func (l *Loader) admit(j *job) {
	var files, bounds, batchFiles int64
	var batch []*replica
	first := 0 // the place of the batch's first replica
	for i, r := range j.queue {
		if i == aheadShards && first > aheadShards-listShards {
			return // nothing needs the batch yet, and it will grow
		}
		if i == aheadShards || i >= minAheadShards && files >= aheadFiles || bounds >= aheadBounds {
			break
		}
		own := r.shard.GetContent().GetFiles()
		if files += own; r.download != nil {
			bounds += r.download.bounds
		}
		if r.stop != nil {
			continue
		}
		if len(batch) == listShards || len(batch) > 0 && batchFiles+own > listFiles {
			l.startAll(j, batch)
			batch, batchFiles = nil, 0
		}
		if len(batch) == 0 {
			if first = i; !j.lists.Open() {
				return
			}
		}
		batch, batchFiles = append(batch, r), batchFiles+own
	}
	l.startAll(j, batch)
}

// dispatch sends requests while the budget lasts, each for the job that has been served least.
func (l *Loader) dispatch(now time.Time) {
	for {
		var next *download
		for _, j := range l.jobs {
			d := l.nextDownload(j, now)
			j.hungry = d != nil
			if d != nil && l.mayRequest(d, now) && (next == nil || j.served < next.job.served) {
				next = d
			}
		}
		if next == nil {
			l.slack = l.slack || l.window.Open()
			return
		}
		// A job that had nothing to ask for saves up no credit.
		for _, j := range l.jobs {
			j.served = max(j.served, next.job.served)
		}
		l.send(next, next.take(l.pieceSize(next)), now)
	}
}

// tokens returns the job's fixed number of requests, or zero if its pace adapts.
func (j *job) tokens() int { return int(j.order.GetPolicy().GetFixedTokens()) }

// mayRequest reports whether every limit lets a download send a request now.
func (l *Loader) mayRequest(d *download, now time.Time) bool {
	j := d.job
	if len(l.requests) >= l.maxConnections {
		return false
	}
	if tokens := j.tokens(); tokens > 0 && l.window.InFlight() >= tokens || tokens == 0 && (!l.window.Open() || l.readingBack()) {
		return false
	}
	due := j.requestMeter.Due()
	if due.After(now) {
		j.throttle.Held()
	}
	for _, other := range []time.Time{j.limitMeter.Due(), j.outageUntil()} {
		if other.After(due) {
			due = other
		}
	}
	if due.After(now) {
		l.pokeAt(now, due)
		return false
	}
	return l.mayReceive(d, now)
}

// readers returns how many of a node's cores may read back at once. Using all of them costs more CPU and gains no time.
func readers(cores int) int { return max(cores/2, min(cores, 2)) }

// readingBack reports whether read-backs leave no room for another request.
func (l *Loader) readingBack() bool {
	// Requests that wait for the disk crowd nothing out, and two for small files would leave the disk idle.
	if l.Engine.Budget().Limiting() {
		return l.behind.long > 1
	}
	// Several short ones pile up too, if streams take the readers' cores.
	if backlog := l.unread / l.longReadBack; backlog > 0 && l.window.InFlight() >= max(cap(l.reading)/int(backlog), besideReadBack) {
		return true
	}
	return l.behind.long > 1 || l.behind.long == 1 && l.window.InFlight() >= besideReadBack
}

// nextDownload returns the download that a job's next request to the store is for, if there is one.
func (l *Loader) nextDownload(j *job, now time.Time) *download {
	if !j.runs() {
		return nil
	}
	j.sort()
	next := l.nextInOrder(j, now)
	if next != nil && l.snapshots > 0 && l.window.HasStream() && next.replica.order().SecondPass() {
		return nil
	}
	// Requests are scarce in an outage. They are spread over the shards, so that the store's failing of a few cannot keep it going.
	if next != nil && j.inOutage() {
		if d := j.fetching[rand.N(len(j.fetching))]; d.wants() && l.mayStart(d) {
			return d
		}
	}
	return next
}

// nextInOrder is nextDownload by the job's loading order.
func (l *Loader) nextInOrder(j *job, now time.Time) *download {
	if j.shares() {
		return l.nextShared(j, now)
	}
	// Within a priority, the shards that a node checks go first at the end, which leaves no read-back for last.
	// So do those that it leads and are wanted first while the job is new, which wastes nothing if it then shares.
	hurried := j.order.Source == api.Source_SOURCE_AUTO && l.window.Rising() && len(j.firsts()) > 0
	ownFirst := j.tokens() == 0 && (j.ending() || hurried)
	var second *download // to be taken if nothing better follows
	for _, d := range j.pressing() {
		if !d.wants() || !l.mayStart(d) {
			continue
		}
		switch {
		case second != nil && (!d.replica.shard.MayPass(second.replica.shard) || d.replica.order().CompareUrgency(second.replica.order()) != 0):
			return second
		case (d.started || !ownFirst || d.replica.claims() || d.replica.leads() && (hurried || d.made == nil)) && !l.crowded(d):
			return d
		case second == nil:
			second = d
		}
	}
	return second
}

// nextShared is nextDownload for a job that shares downloads. It prefers the shards that this node is to lead.
func (l *Loader) nextShared(j *job, now time.Time) (other *download) {
	for i, d := range j.pressing() {
		// Under a rate limit, a node that waited for its peers would waste its part.
		inReach := i < sharedShards || d.replica.leads() && j.order.RateLimit > 0
		if !inReach || !d.wants() || !l.mayStart(d) || l.awaitsPeers(d, now) {
			continue
		}
		if d.replica.leads() || d.resumes() || d.replica.urgency() == pb.Urgency_URGENCY_NOW {
			return d
		}
		// No peer has the files of a sealed shard.
		if other == nil && (d.replica.sealed() && !j.sparesStore() || l.mayReadForOthers(d, now) && d.joinReading()) {
			other = d
		}
	}
	return other
}

// crowded reports whether d's next piece would go to a file that is being written as fast as one can be.
func (l *Loader) crowded(d *download) bool {
	return !d.opensPart() && float64(d.requests)*l.window.Rate() > packRate*float64(l.window.InFlight())
}

// mayStart holds new downloads back while finished ones pile up.
func (l *Loader) mayStart(d *download) bool {
	b := l.behind
	return d.started || b.long <= 1 && b.bytes < maxBehind && (b.shards < behindShards || float64(b.bytes) < l.inflow*behindTime.Seconds())
}

// pieceSize returns the most that d's next request should ask for.
func (l *Loader) pieceSize(d *download) int64 {
	j, size := d.job, int64(math.MaxInt64/2)
	// A store that limits requests gets one for each file.
	if j.tokens() == 0 && j.throttle.Rate() == 0 {
		var left int64
		for _, other := range j.fetching {
			if (!j.shares() || other == d || other.replica.leads()) && other.replica.order().CompareUrgency(d.replica.order()) <= 0 {
				left += other.size - other.fetched.Load()
			}
		}
		size = l.window.Piece(left)
	}
	return l.limited(d, size, j.order.RateLimit)
}
