package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

// The times in these tests are those of the model, so they do not depend on the machine.

func TestEveryMixOfLinksEndsNearItsFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, count := range []int{1, 6} {
		t.Run(fmt.Sprint(count, " slow"), func(t *testing.T) {
			t.Parallel()
			slower := 0.0 // seconds with the last, slower mix
			for tenths := 1; tenths < 10; tenths++ {
				f := newFleet(t, uint64(tenths), 1, someAt(count, float64(tenths)/10))
				if ratio := f.run(); ratio > 1.07 || f.copies() > 1.02 {
					t.Errorf("at %d tenths: %.3f times the floor, with %.3f times the bytes", tenths, ratio, f.copies())
				}
				// Times are level within the half second by which reports are late.
				if slower > 0 && f.seconds() > slower+0.5 {
					t.Errorf("at %d tenths the job takes %.1f s, and with slower links %.1f s", tenths, f.seconds(), slower)
				}
				slower = f.seconds()
			}
		})
	}
}

func spread(node int, _ float64) float64 { return 0.5 + 0.5*float64(node)/29 }

// brownout slows another fifth of the links every five seconds.
func brownout(node int, seconds float64) float64 {
	if node/6 == int(seconds/5)%5 {
		return 0.3
	}
	return 1
}

// lateSlowdown has one link at a tenth from the start, and another from four fifths of the way.
func lateSlowdown(node int, seconds float64) float64 {
	if node == 0 || node == 1 && seconds > 32 {
		return 0.1
	}
	return 1
}

func TestLinksThatDifferAndChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		link               func(int, float64) float64
		store              float64
		most, order, bytes float64
	}{
		"equal":         {someAt(0, 1), 0, 1.03, 1.15, 1},
		"six at 0.45":   {someAt(6, 0.45), 0, 1.05, 1.15, 1.01},
		"spread":        {spread, 0, 1.05, 1.15, 1.01},
		"brownout":      {brownout, 0, 1.09, 1.25, 1.02},
		"late slowdown": {lateSlowdown, 0, 1.09, 1.25, 1.01},
		"a full store":  {func(int, float64) float64 { return 4 }, 50e6, 1.05, 1.35, 1.015},
	} {
		for _, zones := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/zones=", zones), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, 7, zones, c.link)
				f.store = c.store
				if ratio := f.run(); ratio > c.most || f.order() > c.order || f.copies() > c.bytes+1e-4 {
					t.Errorf("%.3f times the floor, tables at %.2f times their turn, and %.3f times the bytes", ratio, f.order(), f.copies())
				}
				if name == "equal" && f.job.Moved > 0 {
					t.Errorf("%d replicas moved among equal nodes", f.job.Moved)
				}
				if worst := f.timeLeftError(); c.store == 0 && name != "brownout" && worst > 0.15 {
					t.Errorf("the time left was wrong by %.2f", worst)
				}
				if zones > 1 && f.doubledUp() > 0 {
					t.Errorf("%d shards are doubled up", f.doubledUp())
				}
			})
		}
	}
}

func TestTheNodeThatHoldsAJobUpIsNamed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := planFleet(newWorld(t, 1, 3, 3), slices.Repeat([]int64{10e6}, 10), someAt(1, 0.2))
	for f.seconds() < 10 {
		f.advance()
	}
	if says := f.progress(f.job).Bottleneck; !strings.HasPrefix(says, f.names[0]+" runs at 20%") {
		t.Errorf("with %s slow, the job says %q", f.names[0], says)
	}
	if f.run(); f.job.State != pb.JobRecord_SUCCEEDED {
		t.Error(f.job)
	}
}
