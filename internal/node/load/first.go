package load

import (
	"slices"
	"time"
)

// firstTimeout is how long the tables that are wanted first may stand still before others pass them.
const firstTimeout = 3 * time.Second

// precedence watches the downloads of the tables that are wanted first.
type precedence struct {
	fetched int64
	still   time.Duration // since fetched last changed
}

// firsts returns the downloads of the tables that are wanted first.
func (j *job) firsts() []*download {
	if i := slices.IndexFunc(j.fetching, func(d *download) bool { return !d.replica.order().Wanted() }); i >= 0 {
		return j.fetching[:i]
	}
	return j.fetching
}

// firstPass returns the downloads that come before the second pass.
func (j *job) firstPass() []*download {
	if i := slices.IndexFunc(j.fetching, func(d *download) bool { return d.replica.order().SecondPass() }); i >= 0 {
		return j.fetching[:i]
	}
	return j.fetching
}

// inFirstPass reports whether the second pass has something to wait for. That includes downloaded replicas that tables
// still wait for, whose syncs would queue behind its writes, but not those that wait for another node's fingerprints.
func (j *job) inFirstPass() bool {
	if slices.ContainsFunc(j.firstPass(), func(d *download) bool { return !d.waits() }) {
		return true
	}
	i := slices.IndexFunc(j.queue, func(r *replica) bool { return r.download == nil || r.download.over || !r.download.waits() })
	return i >= 0 && !j.queue[i].sealed() && !j.queue[i].order().SecondPass()
}

// pressing returns the downloads that may be worked on. While tables that are wanted first arrive,
// those are only theirs, even with all their bytes asked for, since later ones would compete for
// whatever is the limit. If that is the store, it concerns all nodes, and the coordinator decides.
// The second pass waits for the first likewise.
func (j *job) pressing() []*download {
	firsts := j.firsts()
	only := len(firsts) > 0 && j.precedence.still < firstTimeout
	if j.storeLimits() {
		only = j.order.FirstPending
	}
	if only {
		return firsts
	}
	if j.inFirstPass() && j.passing.still < firstTimeout {
		return j.firstPass()
	}
	return j.fetching
}

func (p *precedence) tick(dt time.Duration, firsts []*download, awaited bool) {
	var fetched int64
	for _, d := range firsts {
		fetched += d.fetched.Load()
	}
	if p.still += dt; fetched != p.fetched || !awaited {
		*p = precedence{fetched: fetched}
	}
}
