package simulation

import (
	"testing"
	"time"
)

// Copies that fail use up a rate limit too.
func TestARateLimitIsNotBlamedForCopiesThatFail(t *testing.T) {
	w, job, _ := betweenPasses(t, 3, 2)
	w.backupGone, w.lateCopiesFail, job.RateLimit = job.Number, true, 1e9
	for _, n := range w.nodes {
		n.speed, n.rateLimited = 0, true
	}
	if w.saysWithin(time.Minute, job, "keeps failing: connection reset", w.step) == "" {
		t.Errorf("the job says %q", w.progress(job).Bottleneck)
	}
}
