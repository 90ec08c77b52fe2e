package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestAJobSaysHowLongItWaitsForAZone(t *testing.T) {
	t.Parallel()
	w, job := zoneOffInOldJob(t)
	w.opensWithin(job, 30*time.Second)
	said := w.progress(job).Bottleneck
	rest, named := strings.CutPrefix(said, "zone zone-0 is away; hidden tables wait for it for up to ")
	length, _, _ := strings.Cut(rest, " ")
	left, err := time.ParseDuration(length)
	if !named || err != nil {
		t.Fatalf("the job says %q", said)
	}
	if w.opensWithin(job, left-5*time.Second) {
		t.Fatalf("the table opened well before the %v were over", left)
	}
	w.opensWithin(job, 6*time.Second)
	if said := w.progress(job).Bottleneck; strings.Contains(said, "wait for it") || !w.opensWithin(job, time.Minute) {
		t.Errorf("after %v, the job is %v", left, w.progress(job))
	}
}
