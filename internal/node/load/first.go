package load

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pace"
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

// pressing returns the downloads that may be worked on. While tables that are wanted first arrive,
// those are only theirs, even with all their bytes asked for, since later ones would compete for
// whatever is the limit. If that is the store, it concerns all nodes, and the coordinator decides.
// The second pass waits for the first likewise.
func (j *job) pressing() []*download {
	firsts := j.firsts()
	only := len(firsts) > 0 && j.precedence.still < firstTimeout
	if j.runs() && j.mode() == pace.Shared {
		only = j.order.FirstPending
	}
	if only {
		return firsts
	}
	if pass := j.firstPass(); len(pass) > 0 && j.passing.still < firstTimeout {
		return pass
	}
	return j.fetching
}

func (p *precedence) tick(dt time.Duration, firsts []*download) {
	var fetched int64
	for _, d := range firsts {
		fetched += d.fetched.Load()
	}
	if p.still += dt; fetched != p.fetched || len(firsts) == 0 {
		*p = precedence{fetched: fetched}
	}
}
