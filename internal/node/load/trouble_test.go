package load

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func TestAStallDoesNotHideTheStoresError(t *testing.T) {
	const long = int(2 * troubleAfter / tickEvery)
	for _, cause := range []error{objstore.ErrDenied, objstore.ErrArchived, objstore.ErrExpired, objstore.ErrThrottled, objstore.ErrNoBucket} {
		t.Run(cause.Error(), func(t *testing.T) {
			j := &job{order: &pb.JobOrder{}, locations: []*location{{}}}
			d := &download{job: j, ctx: t.Context()}
			q := &request{download: d}
			q.touch()
			l := &Loader{Config: newWorld(t).node(1).Config, requests: map[*request]struct{}{q: {}}, longReadBack: 1}
			now := time.Now()
			// pass lets some ticks go by with a request in flight, and after each fails another with err, if any.
			pass := func(ticks int, err error) (trouble string) {
				l.mu.Lock()
				defer l.mu.Unlock()
				j.fetching = nil
				for range ticks {
					l.tickJob(j, tickEvery)
					if now = now.Add(tickEvery); err != nil {
						l.fail(d, failure{piece: piece{file: &file{}}, err: err}, now)
					}
				}
				j.fetching = []*download{d}
				return j.trouble(now)
			}

			if got := pass(long, cause); got != cause.Error() {
				t.Errorf("while the store answers, the trouble is %q", got)
			}
			if got := pass(1, errStalled); got != cause.Error() {
				t.Errorf("after one request has stalled, the trouble is %q", got)
			}
			if got := pass(long, errStalled); !strings.HasPrefix(got, errStalled.Error()) || !strings.HasSuffix(got, cause.Error()) {
				t.Errorf("once the store is silent, the trouble is %q", got)
			}
			if got := pass(1, cause); got != cause.Error() {
				t.Errorf("once it answers again, the trouble is %q", got)
			}
			if got := j.cutOff(now); (got == nil) != errors.Is(cause, objstore.ErrThrottled) {
				t.Errorf("the node is cut off by %v", got)
			}
		})
	}
}

func TestBytesThatArriveBeforeAStallEndTheStoresError(t *testing.T) {
	j := &job{order: &pb.JobOrder{}}
	now := time.Now()
	for range 2 {
		j.failures.add(now.Add(-troubleAfter), objstore.ErrExpired)
	}
	for _, c := range []struct {
		bytes int64
		err   error
		named bool
	}{{0, errStalled, true}, {1, nil, true}, {1, errStalled, false}} {
		if j.failures.received(c.bytes, c.err); errors.Is(j.cutOff(now), objstore.ErrExpired) != c.named {
			t.Errorf("after %d bytes and %v, the node is cut off by %v", c.bytes, c.err, j.cutOff(now))
		}
	}
}
