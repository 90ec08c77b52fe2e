package replication

import (
	"context"
	"slices"
	"strings"
	"testing"
)

func TestSmallProposalsOfOneRoundShareAMessage(t *testing.T) {
	c := three(t, 3, realBeat)
	c.put(1, "first")
	for _, node := range []string{"b", "c"} {
		c.awaitValue(node, 1, 1, "first")
	}
	a := c.replica("a", 1).handle
	values := []string{"0", "1", "2", strings.Repeat("x", runBytes), "4", "5"}
	var outcomes []func(context.Context) (any, error)
	var counts []int
	a.call(func() {
		for i, value := range values {
			outcome, err := a.Enqueue(putCommand(byte(i), value), nil)
			if outcomes = append(outcomes, outcome); err != nil {
				t.Error(err)
			}
		}
		r := a.replica
		a.mu.Lock()
		r.requests.queued, a.mail.proposals = a.mail.proposals, nil
		a.mu.Unlock()
		before := r.node.Status().Progress
		r.startProposals()
		for id, p := range r.node.Status().Progress {
			if id != r.id {
				counts = append(counts, p.Inflights.Count()-before[id].Inflights.Count())
			}
		}
		r.flushAll()
	})
	if !slices.Equal(counts, []int{3, 3}) {
		t.Errorf("the followers were sent %v messages", counts)
	}
	for i, outcome := range outcomes {
		_, err := outcome(t.Context())
		c.check(err)
		c.expect(byte(i), values[i])
	}
}
