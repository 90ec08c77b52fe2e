package objstore

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionsGoToEveryAddressThatAnswers(t *testing.T) {
	const first, second, third = "127.0.0.1:80", "127.0.0.2:80", "127.0.0.3:80"
	for _, fault := range []string{"refuses", "drops packets", "accepts and hangs"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var broken atomic.Bool
				d := newSpreadingDialer(Options{
					LookupHost: func(context.Context, string) ([]string, error) {
						return []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, nil
					},
					Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
						failing := broken.Load() && address == first
						if failing && fault == "refuses" {
							return nil, syscall.ECONNREFUSED
						} else if failing && fault == "drops packets" {
							<-ctx.Done()
							return nil, ctx.Err()
						}
						client, server := net.Pipe()
						go func() {
							if failing {
								_, _ = io.Copy(io.Discard, server)
							} else {
								_, _ = io.Copy(server, server)
							}
						}()
						return client, nil
					},
				}, func() {})
				// answers makes six requests on new connections, each abandoned after a second, and counts the answers by address.
				answers := func() map[string]int {
					counts := map[string]int{}
					for range 6 {
						conn, err := d.DialContext(t.Context(), "tcp", "store.test:80")
						if err != nil {
							t.Fatal(err)
						}
						_ = conn.SetDeadline(time.Now().Add(time.Second))
						_, _ = conn.Write([]byte{0})
						if _, err := conn.Read([]byte{0}); err == nil {
							counts[conn.(*storeConn).address]++
						}
						_ = conn.Close()
					}
					return counts
				}
				expect := func(want map[string]int) {
					t.Helper()
					began := time.Now()
					if got := answers(); !maps.Equal(got, want) || time.Since(began) > 0 {
						t.Errorf("got the answers %v after %v, want %v at once", got, time.Since(began), want)
					}
				}
				expect(map[string]int{first: 2, second: 2, third: 2})
				broken.Store(true)
				began := time.Now()
				if answers(); time.Since(began) > time.Second {
					t.Errorf("the broken address cost %v", time.Since(began))
				}
				expect(map[string]int{second: 3, third: 3})
				broken.Store(false)
				time.Sleep(avoidDuration + time.Second)
				expect(map[string]int{first: 2, second: 2, third: 2})
			})
		})
	}
}

func TestAnAbandonedUploadIsNotSentOn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := newSpreadingDialer(Options{}, func() {}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	_ = client.Close()
	if _, err := io.ReadAll(server); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v, and not with a reset", err)
	}
}

// The HTTP client closes a connection whose write fails, and may then return its reader's error instead.
func TestAReadAfterARefusedWriteGivesTheSameError(t *testing.T) {
	for _, wrote := range []bool{false, true} {
		near, _ := net.Pipe()
		conn := &storeConn{Conn: near}
		if conn.retired.Store(true); wrote {
			_, _ = conn.Write([]byte("x"))
		}
		_ = conn.Close()
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, errRetired) != wrote {
			t.Errorf("after a write: %t, a read gave %v", wrote, err)
		}
	}
}
