package coordinator

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestTestersComeFromEveryOtherZone(t *testing.T) {
	for zones, want := range map[string]map[string]int{
		"aaaaaaaabbbbbbbbbbbbbbbbcc": {"b": 4, "c": 2}, // a zone that is cut off cannot vouch for itself
		"aaaaaaaabbbbbbbb":           {"a": 3, "b": 3}, // but with two, neither is known to be at fault
		"aa":                         {"a": 2},
	} {
		var others []*pb.Hello
		for zone := range strings.SplitSeq(zones, "") {
			others = append(others, &pb.Hello{Zone: zone})
		}
		got := map[string]int{}
		for _, tester := range chooseTesters(others, "a") {
			got[tester.Zone]++
		}
		if !maps.Equal(got, want) {
			t.Errorf("of nodes in the zones %s, a node in a is tested by %v; want %v", zones, got, want)
		}
	}
}

func TestFurtherTestersAreAskedOnlyWhileNoneHasPassed(t *testing.T) {
	for takes, want := range map[time.Duration]int32{testerGap / 2: 1, 5 * testerGap / 2: 3, time.Minute: testers} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int32
			err := tryInTurn(t.Context(), make([]*pb.Hello, testers), func(ctx context.Context, _ *pb.Hello) error {
				asked.Add(1)
				parallel.Sleep(ctx, takes)
				return ctx.Err()
			})
			if synctest.Wait(); err != nil || asked.Load() != want {
				t.Errorf("with tests of %v, %d testers were asked and the result is %v; want %d", takes, asked.Load(), err, want)
			}
		})
	}
}

// On overloaded machines every node seems cut off, and its test takes long.
func TestSlowTestsOfNodesNeitherPileUpNorOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = time.Minute + watchNetworkEvery/2
		l := &leader{ctx: t.Context()}
		var begun atomic.Int32
		test := l.limitTests(func(*session) {
			begun.Add(1)
			time.Sleep(takes)
		})
		for _, want := range []struct{ nodes, tests int32 }{{1, 1}, {1000, testsAtOnce}} {
			sessions := make([]session, want.nodes)
			watch := takes
			if want.nodes == 1 {
				watch += retestAfter
			}
			for end := time.Now().Add(watch); time.Now().Before(end); time.Sleep(watchNetworkEvery) {
				for i := range sessions {
					test(&sessions[i])
				}
			}
			if l.tasks.Wait(); begun.Swap(0) != want.tests {
				t.Errorf("%d nodes did not get %d tests in %v", want.nodes, want.tests, watch)
			}
		}
	})
}
