package raftgroup

import (
	"errors"
	"testing"
)

func TestACoordinatorThatAnswersAgainIsNotDeclaredGone(t *testing.T) {
	c := startedCluster(t)
	asked, live := c.all[0], c.all[2]
	for range 3 { // a greeting in the background may replace the outcome
		asked.peers.setOutcome(live.address, outcome{timedOut: true})
		if err := asked.Gone(live.name); !errors.Is(err, ErrRefused) {
			t.Fatalf("declaring a live coordinator gone: %v", err)
		}
	}
}
