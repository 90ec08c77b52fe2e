package health

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestANodeThatCatchesUpIsFailingOnlyIfThatGetsNowhere(t *testing.T) {
	const perReport = 200 << 10 // which is 2 MB/s
	for name, c := range map[string]struct {
		lags, stuck bool
		gains       int64
		fails       bool
	}{
		"it replays a long log":            {lags: true, gains: perReport},
		"it is refilled, and is to lead":   {gains: perReport},
		"nothing arrives":                  {lags: true, fails: true},
		"a trickle arrives":                {lags: true, gains: 100, fails: true},
		"its copy begins again every time": {lags: true, stuck: true, gains: perReport, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHandover()
			leading := &pb.ReplicaReport{Shard: h.shard.Id, Replica: h.leader.Id, State: pb.ReplicaReport_RUNNING, Term: 1, Leading: true}
			if c.lags {
				leading.Lagging = []string{h.successor.Node}
			}
			if c.stuck {
				leading.StuckCopies = map[string]string{h.successor.Node: "the connection was reset"}
			}
			h.Take(h.leader.Node, &pb.Report{Replicas: []*pb.ReplicaReport{leading}})
			var total int64
			h.besides = func(node string, report *pb.Report) {
				if node == h.successor.Node {
					total += c.gains
					report.CaughtUpBytes = total
				}
			}
			if fails := h.failsWithin(time.Minute, 1); fails != c.fails {
				t.Errorf("it is failing: %v", fails)
			}
			if c.gains = 0; !h.failsWithin(2*debtLimit, 1) {
				t.Error("it is not failing, although nothing arrives any more")
			}
		})
	}
}
