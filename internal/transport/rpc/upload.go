package rpc

import (
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"
)

// An upload may legitimately go unanswered for minutes, and its connection may die while others to the same
// member work. So the server sends "102 Processing" until it answers, and the client listens for that.
const (
	processingInterval = time.Second
	// transferCheckInterval is how often the path is tested while an HTTP request has no answer.
	transferCheckInterval = 3 * time.Second
	// An upload is given up when its server has said nothing through maxQuietChecks such intervals.
	maxQuietChecks = 2
)

func isUpload(request *http.Request) bool {
	return request.Body != nil && request.Body != http.NoBody
}

// watchedTransport tests the path under requests that take long, and ends uploads on a dead connection.
type watchedTransport struct {
	pool *Pool
	*http.Transport
}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var conn atomic.Pointer[net.Conn] // of an upload, once it has one
	var quiet atomic.Int32
	if isUpload(request) {
		request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
			GotConn:        func(info httptrace.GotConnInfo) { quiet.Store(0); conn.Store(&info.Conn) },
			Got1xxResponse: func(int, textproto.MIMEHeader) error { quiet.Store(0); return nil },
		}))
	}
	answered := make(chan struct{})
	defer close(answered)
	go func() {
		for ticks := time.Tick(transferCheckInterval); ; {
			select {
			case <-ticks:
				t.pool.link(request.URL.Host).check(padding)
				if used := conn.Load(); used != nil && quiet.Add(1) > maxQuietChecks {
					t.CloseIdleConnections() // they have probably been lost with it
					closeAtOnce(*used)
				}
			case <-answered:
				return
			}
		}
	}()
	return t.Transport.RoundTrip(request)
}

// closeAtOnce closes a connection beneath its TLS, which would first try to send an alert.
func closeAtOnce(conn net.Conn) {
	if secured, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = secured.NetConn()
	}
	_ = conn.Close()
}

// processingWriter sends "102 Processing" at intervals, until its handler first uses it.
type processingWriter struct {
	w http.ResponseWriter

	mu    sync.Mutex
	timer *time.Timer // nil once stopped
}

func startProcessing(w http.ResponseWriter) *processingWriter {
	p := &processingWriter{w: w}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer = time.AfterFunc(processingInterval, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.timer != nil {
			w.WriteHeader(http.StatusProcessing)
			p.timer.Reset(processingInterval)
		}
	})
	return p
}

// stop returns the writer, which is then the handler's alone.
func (p *processingWriter) stop() http.ResponseWriter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
	return p.w
}

func (p *processingWriter) Header() http.Header            { return p.stop().Header() }
func (p *processingWriter) WriteHeader(code int)           { p.stop().WriteHeader(code) }
func (p *processingWriter) Write(data []byte) (int, error) { return p.stop().Write(data) }
func (p *processingWriter) FlushError() error              { return http.NewResponseController(p.stop()).Flush() }

// Unwrap lets an http.ResponseController set deadlines.
func (p *processingWriter) Unwrap() http.ResponseWriter { return p.w }
