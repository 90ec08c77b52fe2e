package objstore

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAListingWhoseBytesKeepComingIsNoStall(t *testing.T) {
	for gap, stalls := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			link := newTransport(Options{})
			link.pools.Load().shared.Proxy = nil
			link.pools.Load().singleUse = link.pools.Load().shared
			link.pools.Load().shared.DialContext = func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					_, _ = far.Read(make([]byte, 4096))
					_, err := io.WriteString(far, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
					for i := 0; i < 100 && err == nil; i++ {
						time.Sleep(gap)
						_, err = io.WriteString(far, " ")
					}
				}()
				return near, nil
			}
			err := pages(t.Context(), func(ctx context.Context, _ string) ([]Entry, string, error) {
				request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1/", nil)
				answer, err := link.Do(request)
				if err != nil {
					return nil, "", err
				}
				defer answer.Body.Close()
				_, err = io.ReadAll(answer.Body)
				return nil, "", err
			}, nil)
			if (err != nil) != stalls {
				t.Errorf("with a byte every %v: %v", gap, err)
			}
			time.Sleep(gap) // the store notices that the connection has closed
		})
	}
}
