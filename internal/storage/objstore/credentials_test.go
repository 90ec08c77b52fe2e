package objstore

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errSourceDown = errors.New("the source is down")

// countingSource takes a second to issue each token, which is its count of fetches and lasts an hour.
type countingSource struct {
	fetches     atomic.Int32
	down, hangs atomic.Bool
}

func (s *countingSource) credentials() credentials[int32] {
	return credentials[int32]{func(ctx context.Context) (int32, time.Time, error) {
		n := s.fetches.Add(1)
		if time.Sleep(time.Second); s.hangs.Load() {
			<-ctx.Done()
		}
		if s.down.Load() || s.hangs.Load() {
			return 0, time.Time{}, errSourceDown
		}
		return n, time.Now().Add(time.Hour), nil
	}, time.Now(), new(credentialCache[int32])}
}

func wantToken(ctx context.Context, t *testing.T, c credentials[int32], want int32, wait time.Duration) {
	t.Helper()
	began := time.Now()
	if got, err := c.get(ctx); got != want || err != nil || time.Since(began) != wait {
		t.Fatalf("got token %d and %v after %v, want %d after %v", got, err, time.Since(began), want, wait)
	}
}

func TestCredentialsAreRenewedWithoutHoldingUpRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c := t.Context(), new(countingSource).credentials()
		wantToken(ctx, t, c, 1, time.Second)
		time.Sleep(31 * time.Minute)
		wantToken(ctx, t, c, 1, 0)
		time.Sleep(time.Minute)
		wantToken(ctx, t, c, 2, 0)

		c.reload()
		wantToken(ctx, t, c, 2, 0)
		wantToken(Retry(ctx, 1), t, c, 3, time.Second)
	})
}

func TestCredentialsOutliveTheirSourceUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var source countingSource
		ctx, c := Retry(t.Context(), 1), source.credentials()
		wantToken(ctx, t, c, 1, time.Second)
		source.hangs.Store(true)
		c.reload()
		wantToken(ctx, t, c, 1, reloadWait)
		for range 20 {
			time.Sleep(2 * time.Minute)
			c.reload()
			wantToken(ctx, t, c, 1, 0)
		}
		source.down.Store(true)
		source.hangs.Store(false)
		time.Sleep(time.Hour)
		before := source.fetches.Load()
		for range 100 {
			if _, err := c.get(ctx); !errors.Is(err, errSourceDown) {
				t.Fatalf("expired credentials gave %v", err)
			}
		}
		source.down.Store(false)
		time.Sleep(2 * reloadInterval)
		wantToken(ctx, t, c, before+2, time.Second)
	})
}

// As when the machine has been suspended, or its clock set forward.
func TestCredentialsThatExpireEarlyAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(countingSource).credentials()
		wantToken(t.Context(), t, c, 1, time.Second)
		c.expiry = time.Now()
		wantToken(t.Context(), t, c, 2, time.Second)
	})
}
