package load

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Failures with no success between them are trouble after troubleAfter. From the
// outageFailures-th on, the job only sends a request every outageGap.
const (
	troubleAfter   = 2 * time.Second
	outageFailures = 16
	outageGap      = 200 * time.Millisecond
)

// inOutage reports whether the job's requests all fail.
func (j *job) inOutage() bool { return j.failures.all.count >= outageFailures }

// outageUntil returns when a job whose requests all fail may try the next.
func (j *job) outageUntil() time.Time {
	if !j.inOutage() {
		return time.Time{}
	}
	return j.lastSent.Add(outageGap)
}

// cutOff returns why the store has served this node nothing for troubleAfter, or nil. Throttling does not count.
func (j *job) cutOff(now time.Time) error {
	switch {
	case j.silence >= troubleAfter:
		return j.failures.stalled()
	case j.failures.errors.lasts(now) && !errors.Is(j.failures.errors.last, objstore.ErrThrottled):
		return j.failures.errors.last
	}
	return j.corruption.verdict()
}

// corruption weighs the whole files that came from the store wrong, for no reason that lies in the backup, against those
// that came right. Their bytes arrive like any others, so no streak of failures would show it.
type corruption struct {
	excess int // of wrong files, up to twice corruptFiles
	last   error
}

// corruptFiles is the excess from which the store counts as serving nothing.
const corruptFiles = 3

func (c *corruption) wrong(err error) { c.excess, c.last = min(c.excess+1, 2*corruptFiles), err }
func (c *corruption) right()          { c.excess = max(c.excess-1, 0) }

// verdict returns the last wrong file's error if the path to the store is useless, or nil.
func (c *corruption) verdict() error {
	if c.excess < corruptFiles {
		return nil
	}
	return c.last
}

// storeError says why the node cannot read the store, if peers make up for that.
func (j *job) storeError(now time.Time) string {
	if err := j.cutOff(now); err != nil && len(j.fetching) > 0 && j.fetching[0].supplied() {
		return strings.ToValidUTF8(err.Error(), "?")
	}
	return ""
}

// failing reports whether the store has stopped serving this node, or seems about to.
func (j *job) failing(now time.Time) bool {
	return j.inOutage() || j.cutOff(now) != nil
}

// needsPeers reports whether the store gets this node nowhere, so that it shares downloads whatever the leader has decided.
func (j *job) needsPeers(now time.Time) bool { return j.failing(now) || j.crawl.lasts() }

// trouble says what has been stopping the job's work, if anything has.
func (j *job) trouble(now time.Time) string {
	switch {
	case len(j.fetching) == 0 || j.fetching[0].supplied():
	// Requests for large files end seconds apart, so stalls in a row do not show that the others stand still.
	case j.failures.all.lasts(now) && j.silence >= troubleAfter:
		return j.failures.stalled().Error()
	case j.failures.errors.lasts(now):
		return j.failures.errors.last.Error()
	case j.corruption.verdict() != nil:
		return j.corruption.last.Error()
	}
	for _, r := range j.retrying {
		if r.failures.lasts(now) {
			return r.failures.last.Error()
		}
	}
	return ""
}

// streak counts failures in a row.
type streak struct {
	count int
	since time.Time
	last  error
}

func (s *streak) add(now time.Time, err error) {
	if s.count == 0 {
		s.since = now
	}
	s.count++
	s.last = err
}

func (s *streak) lasts(now time.Time) bool { return s.count > 1 && now.Sub(s.since) >= troubleAfter }

// storeFailures has a job's requests to the store that have failed since the last success. A stall is only the
// lack of an answer, so it never displaces an error: a store that denies access still does after a moment's silence.
type storeFailures struct {
	all    streak
	errors streak // those that did not stall
}

func (f *storeFailures) add(now time.Time, err error) {
	if f.all.add(now, err); !errors.Is(err, errStalled) {
		f.errors.add(now, err)
	}
}

// received takes the end of a body. One that stalls after some bytes shows that the store no longer refuses.
// A whole one shows nothing yet, since its file may fail its hash.
func (f *storeFailures) received(bytes int64, err error) {
	if bytes > 0 && errors.Is(err, errStalled) {
		f.errors = streak{}
	}
}

// stalled describes a store that is silent now, with the last error before that, if there was one.
func (f *storeFailures) stalled() error {
	if f.errors.last == nil {
		return errStalled
	}
	return fmt.Errorf("%w; before that: %w", errStalled, f.errors.last)
}
