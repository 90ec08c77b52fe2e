package objstore

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// MostSkew is how far a store's clock may be from a machine's before one of them counts as wrong. S3 allows as much.
const MostSkew = 15 * time.Minute

// A Clock is a second witness of the time: the dates of a store's answers. A folder has none. It is safe for concurrent use.
type Clock struct {
	latest atomic.Int64 // Unix seconds, or zero
}

type clockKey struct{}

// WithClock returns a context whose requests set a new Clock.
func WithClock(ctx context.Context) (context.Context, *Clock) {
	c := new(Clock)
	return context.WithValue(ctx, clockKey{}, c), c
}

// Bound returns now, unless that is over [MostSkew] after the store's last answer. It then returns the date of that.
func (c *Clock) Bound(now time.Time) time.Time {
	if seconds := c.latest.Load(); seconds != 0 && now.Sub(time.Unix(seconds, 0)) > MostSkew {
		return time.Unix(seconds, 0)
	}
	return now
}

func noteDate(ctx context.Context, answer *http.Response) {
	if c, watched := ctx.Value(clockKey{}).(*Clock); watched {
		if date, err := http.ParseTime(answer.Header.Get("Date")); err == nil {
			c.latest.Store(date.Unix())
		}
	}
}
