package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

// getHastily repeats a get with a short deadline until it ends with want, and returns the number of tries.
// The limit is only for a client that never learns.
func getHastily(t *testing.T, c *client.Client, table string, deadline time.Duration, want error) (tries int) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); ; tries++ {
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		_, err := c.Get(ctx, table, []byte("absent"))
		if cancel(); errors.Is(err, want) {
			return tries + 1
		} else if time.Now().After(limit) {
			t.Fatalf("the client still gets %v", err)
		}
	}
}

func TestShortDeadlinesStillFindAShardThatHasMoved(t *testing.T) {
	cluster, c := start(t)
	getHastily(t, c, "letters", time.Minute, client.ErrNoSuchKey)
	cluster.With(func(s *routetest.State) { s.Replicas, s.Leader = []int{3}, 3 })
	for _, old := range cluster.Servers[:3] {
		old.Close()
	}
	getHastily(t, c, "letters", 15*time.Millisecond, client.ErrNoSuchKey)
}

func TestShortDeadlinesStillLeaveAPausedNodeThatAnsweredRetries(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster, c := start(t)
	for range 5 { // enough to be sent to a node
		getHastily(t, c, "later", time.Minute, client.ErrNoSuchTable)
	}
	cluster.Freeze(t, 0)
	cluster.With(func(s *routetest.State) {
		s.Tables["later"], s.Replicas, s.Leader = &routetest.Table{ID: 99}, []int{1}, 1
	})
	if tries := getHastily(t, c, "later", 400*time.Millisecond, client.ErrNoSuchKey); tries > 30 { // gRPC's keepalive takes 45
		t.Errorf("%d calls went to the paused node", tries)
	}
}
