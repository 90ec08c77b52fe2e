package cli

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// quietWait is how long a call waits for the cluster before it says why. It outlasts an election, and
// the polls of a command that shows the cause in its own progress.
const quietWait = pollTimeout + time.Second

// explainWaits returns a context under which a call that waits for the cluster says why, once a minute.
// The call fails instead once the command's own certificate has expired, since it can then never connect.
func (env *environment) explainWaits(ctx context.Context, expires time.Time) context.Context {
	notices := &rate.Sometimes{Interval: time.Minute}
	return rpc.ObserveWaits(ctx, func(cause error, waited time.Duration) error {
		if waited > quietWait {
			notices.Do(func() { env.logf("Still waiting: %s", describe(cause)) })
		}
		return trust.CheckOwnExpiry(expires)
	})
}
