package backupjob

import (
	"math"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestTimeLeftGoesByThePresentPace(t *testing.T) {
	tally, now := NewTally([]*Held{{Piece: &pb.Piece{Bytes: 1000 * link}}}), time.Unix(1, 0)
	for _, period := range []struct {
		name        string
		lasts       time.Duration
		rate, limit int64
		every       int // beats between the ends of uploads
		checked     bool
	}{
		{"a slow start", time.Second, link / 4, 0, 1, false},
		{"just after the start", 4 * time.Second, link, 0, 1, true},
		{"large files", time.Minute, link, 0, 20, true},
		{"a new limit", 2 * time.Second, link / 10, link / 10, 1, true},
		{"an outage", time.Minute, 0, link / 10, 1, false},
		{"after the outage", 2 * time.Second, link / 10, link / 10, 1, true},
	} {
		for i := range int(period.lasts / beat) {
			if now = now.Add(beat); (i+1)%period.every == 0 {
				tally.Count(0, &api.Traffic{StoreBytes: int64(float64(period.rate) * beat.Seconds() * float64(period.every))})
			}
			tally.Measure(now, period.limit)
		}
		if want := float64(tally.BytesLeft) / float64(period.rate); period.checked && math.Abs(tally.SecondsLeft/want-1) > 0.05 {
			t.Errorf("%s: %.0f s are left, not %.0f", period.name, want, tally.SecondsLeft)
		}
	}
}

func TestTimeLeftIsUnknownOnceThePaceHasCollapsed(t *testing.T) {
	tally, now := NewTally([]*Held{{Piece: &pb.Piece{Bytes: 1000 * link}}}), time.Unix(1, 0)
	run := func(lasts time.Duration, rate float64) {
		for range lasts / beat {
			now = now.Add(beat)
			tally.Count(0, &api.Traffic{StoreBytes: int64(rate * beat.Seconds())})
			tally.Measure(now, 0)
		}
	}
	run(time.Minute, link)
	if run(2*rateWindow, link/10); tally.SecondsLeft >= 0 {
		t.Errorf("%.0f s are said to be left, and %d are", tally.SecondsLeft, tally.BytesLeft/(link/10))
	}
	if run(memory, link/10); tally.SecondsLeft < 0 {
		t.Error("the time left stays unknown at the new pace")
	}
}

func TestTimeLeftCountsWhatAPointKeeps(t *testing.T) {
	tally, now := NewTally([]*Held{{Piece: &pb.Piece{Bytes: 20 * link}}}), time.Unix(1, 0)
	for took := time.Duration(0); took < 10*time.Second; took += beat {
		if tally.Count(0, &api.Traffic{StoreBytes: 100}); took > time.Second {
			tally.Keep(0, int64(link*beat.Seconds()))
		}
		now = now.Add(beat)
		if tally.Measure(now, 0); tally.SecondsLeft > 40 {
			t.Fatalf("%.0f s are said to be left after %v", tally.SecondsLeft, took)
		}
	}
	if math.Abs(tally.SecondsLeft-11) > 2 {
		t.Errorf("%.0f s are left, not 11", tally.SecondsLeft)
	}
}
