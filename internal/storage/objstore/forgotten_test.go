package objstore

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// linkedStore sends each upload over a transport.
type linkedStore struct {
	Store
	link *transport
}

func (s linkedStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	_, _ = body.Seek(0, io.SeekStart) // it is in memory
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, "http://127.0.0.1/"+name, body)
	answer, err := s.link.Do(request)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}

// A firewall that restarts drops the packets of every connection that was open, and tells neither end.
func TestUploadsDoNotFindForgottenConnectionsOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads, answerTime = 8, 100 * time.Millisecond
		var restarts atomic.Int64
		link := newTransport(Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func(openedAt int64) {
				for in := bufio.NewReader(far); ; {
					request, err := http.ReadRequest(in)
					if err != nil {
						return
					}
					if _, _ = io.Copy(io.Discard, request.Body); restarts.Load() == openedAt {
						time.Sleep(answerTime)
						_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
					}
				}
			}(restarts.Load())
			return near, nil
		}})
		defer link.closeIdle()
		store := Retrying(linkedStore{link: link})
		put := func() {
			if err := store.Put(t.Context(), "object", strings.NewReader("body")); err != nil {
				t.Error(err)
			}
		}
		var together sync.WaitGroup
		for range uploads {
			together.Go(put)
		}
		together.Wait()

		restarts.Add(1)
		began := time.Now()
		for range uploads {
			put()
		}
		if took := time.Since(began); took < stallTimeout.First || took >= 2*stallTimeout.First {
			t.Errorf("the uploads took %v, and should have stalled once", took)
		}
	})
}
