package route

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

// slowLink carries 100 kB/s each way, behind buffers that take a whole request at once.
func slowLink(ctx context.Context, network, address string) (net.Conn, error) {
	return dialAtRate(ctx, network, address, 100_000)
}

func dialAtRate(ctx context.Context, network, address string, bytesPerSecond time.Duration) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	near, middle := net.Pipe()
	carry := func(to, from net.Conn) {
		queue := make(chan []byte, 1<<12)
		go func() {
			defer close(queue)
			for {
				chunk := make([]byte, 4<<10)
				n, err := from.Read(chunk)
				if err != nil {
					return
				}
				queue <- chunk[:n]
			}
		}()
		for chunk := range queue {
			time.Sleep(time.Duration(len(chunk)) * time.Second / bytesPerSecond)
			_, _ = to.Write(chunk)
		}
		_ = to.Close()
	}
	go carry(far, middle)
	go carry(middle, far)
	return near, nil
}

// It takes 6 s to cross that link.
var longValue = strings.Repeat("v", 600_000)

func TestAPutThatIsStillBeingSentIsNotGivenUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRigWithDialer(t, slowLink)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := r.router.Put(ctx, &api.PutRequest{Table: "t", Key: []byte("k"), Value: []byte(longValue)}); err != nil {
		t.Error(err)
	}
}

func TestAReadWhoseReplyIsArrivingIsNotStartedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRigWithDialer(t, slowLink)
	reads := 0
	r.With(func(s *routetest.State) {
		s.Tables["t"].Pairs["k"] = longValue
		s.Before = func(int, any) error { reads++; return nil }
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reply, err := r.router.Get(ctx, &api.GetRequest{Table: "t", Key: []byte("k")})
	r.With(func(*routetest.State) {
		if string(reply.GetValue()) != longValue || reads != 1 {
			t.Errorf("%d reads gave %d bytes, %v", reads, len(reply.GetValue()), err)
		}
	})
}

func TestAShortPutOverAVerySlowLinkIsNotGivenUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRigWithDialer(t, func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialAtRate(ctx, network, address, 14_000)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := r.router.Put(ctx, &api.PutRequest{Table: "t", Key: []byte("k"), Value: make([]byte, 63<<10)}); err != nil {
		t.Error(err)
	}
}
