package session

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/pb"
)

// noLeader refuses every session, and notes when each was asked for.
type noLeader struct {
	pb.ControlClient
	tries []time.Time
}

func (c *noLeader) Session(context.Context, ...grpc.CallOption) (pb.Control_SessionClient, error) {
	c.tries = append(c.tries, time.Now())
	return nil, errors.New("no coordinator leads")
}

func TestANodeLooksForALeaderOftenAtFirstAndThenTwiceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		control, began := &noLeader{}, time.Now()
		(&Client{Control: control, Log: slog.New(slog.DiscardHandler)}).Run(ctx)
		for i, try := range control.tries[1:] {
			pause, waited := try.Sub(control.tries[i]), try.Sub(began)
			if pause > min(waited/8+10*time.Millisecond, time.Second/2) || waited > 10*time.Second && pause < time.Second/2 {
				t.Fatalf("the try after %v followed a pause of %v", waited, pause)
			}
		}
		if last := control.tries[len(control.tries)-1]; time.Since(last) > time.Second {
			t.Errorf("it gave up after %v", last.Sub(began))
		}
	})
}
