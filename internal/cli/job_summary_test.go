package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

// Counts of traffic live in memory, and start again when every process does.
func TestTrafficThatFallsShortIsNotGivenAsWhole(t *testing.T) {
	for peerBytes, short := range map[int64]bool{199: true, 200: false} {
		job := &api.Job{Kind: "restore", State: api.JobSucceeded, Bytes: 100, Traffic: &api.Traffic{Requests: 1, StoreBytes: 100, PeerBytes: peerBytes}}
		if summary := fmt.Sprint(summarizeJob(job)); strings.Contains(summary, "at least") != short {
			t.Errorf("with %d bytes between nodes:\n%s", peerBytes, summary)
		}
	}
}

func TestCancelSaysWhatIsLeft(t *testing.T) {
	f := newFakeAdmin(t, &api.Job{Id: "b", State: api.JobRunning}, &api.Job{Id: "b", State: api.JobCancelled, Reason: "its objects are left"})
	f.run(t, "job", "cancel", "b").want(0, "its objects are left")
}
