// Package emulator is a small S3 server with injected latency, caps and faults.
//
// It serves path-style GET, HEAD, PUT, DELETE, multipart uploads and listings, enough for the AWS SDK
// and rclone, and its own counters at /_stats. It checks no signature and keeps no object metadata.
package emulator

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/lab/links"
)

// Config describes a store. The zero value of each field means none, or no cap.
type Config struct {
	Latency       time.Duration // median time to the first byte
	LatencyP99    time.Duration // gives the latency a log-normal tail
	Bandwidth     int64         // bytes a second in all, each way, headers included
	ConnBandwidth int64         // the same for each connection
	Requests      int64         // a second; any more get 503 SlowDown
	Faults        Faults
	Seed          uint64

	// TLS, if set, makes the server speak HTTPS.
	TLS *tls.Config `json:"-"`

	// Meter is set, with links.Share, by servers in several processes that stand for one store.
	Meter *Meter `json:"-"`
}

// Check refuses values that have no meaning.
func (c Config) Check() error {
	if min(c.Latency, c.Faults.StallFor) < 0 || min(c.Bandwidth, c.ConnBandwidth, c.Requests) < 0 {
		return errors.New("times and caps cannot be negative")
	}
	if c.LatencyP99 != 0 && (c.Latency == 0 || c.LatencyP99 < c.Latency) {
		return errors.New("a p99 latency needs a median latency that is no longer")
	}
	for _, share := range []float64{c.Faults.Errors, c.Faults.Cuts, c.Faults.Stalls, c.Faults.Flips} {
		if valid := share >= 0 && share <= 1; !valid {
			return errors.New("a fault's share is from 0 to 1: write 0.02 for 2%")
		}
	}
	return nil
}

// Meter holds the caps and counters of a whole store.
type Meter struct {
	// Instant takes the latency away while it is set, for work that is not timed.
	Instant atomic.Bool

	in, out, admitted                             links.Bucket
	requests, throttled, faulted, bytes, received atomic.Int64
}

// Stats counts what a store has done.
type Stats struct {
	Requests  int64 `json:"requests"`  // all S3 requests, refused ones too
	Bytes     int64 `json:"bytes"`     // of objects, sent to readers
	Received  int64 `json:"received"`  // bytes of requests' bodies, as they announced
	Throttled int64 `json:"throttled"` // requests refused for their rate
	Faults    int64 `json:"faults"`    // requests that met an injected fault
}

// Stats returns the counters.
func (m *Meter) Stats() Stats {
	return Stats{m.requests.Load(), m.bytes.Load(), m.received.Load(), m.throttled.Load(), m.faulted.Load()}
}

// Server is the emulator. Its methods are safe for concurrent use.
type Server struct {
	*Meter
	objects Objects
	config  Config
	http    *http.Server
	uploads uploads

	mu     sync.Mutex
	faults Faults
	random *rand.Rand
}

// New returns a server of objects. It takes uploads and lists if objects is also a Buckets.
func New(objects Objects, c Config) *Server {
	s := &Server{Meter: c.Meter, objects: objects, config: c, faults: c.Faults, random: rand.New(rand.NewPCG(c.Seed, 0))}
	if s.Meter == nil {
		s.Meter = new(Meter)
	}
	s.http = &http.Server{Handler: http.HandlerFunc(s.handle), ReadHeaderTimeout: time.Minute}
	s.SetCaps(c.Bandwidth, c.Requests)
	return s
}

// SetCaps changes the store's total bandwidth and request rate.
func (s *Server) SetCaps(bandwidth, requests int64) {
	s.in.SetRate(bandwidth)
	s.out.SetRate(bandwidth)
	s.admitted.SetRate(requests)
}

// Serve answers the connections of l until either is closed, and then returns nil.
func (s *Server) Serve(l net.Listener) error {
	if l = links.WrapListener(l, s.pace); s.config.TLS != nil {
		l = tls.NewListener(l, s.config.TLS)
	}
	if err := s.http.Serve(l); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (s *Server) pace(c net.Conn) net.Conn {
	var in, out links.Bucket
	in.SetRate(s.config.ConnBandwidth)
	out.SetRate(s.config.ConnBandwidth)
	return links.Pace(c, links.Path{&s.in, &in}, links.Path{&s.out, &out})
}

// Close ends all connections and drops unfinished uploads.
func (s *Server) Close() error { return errors.Join(s.http.Close(), s.uploads.dropAll()) }

// request is one S3 call.
type request struct {
	*http.Request
	w           http.ResponseWriter
	bucket, key string
	fate        fate
}

func (s *Server) handle(w http.ResponseWriter, req *http.Request) {
	w.Header()["Date"] = nil // every header byte is charged to the reader's link
	if req.URL.Path == "/_stats" {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(s.Stats()) // fails only if the caller has left
		return
	}
	s.requests.Add(1)
	s.received.Add(max(req.ContentLength, 0))
	r := &request{Request: req, w: w}
	r.bucket, r.key, _ = strings.Cut(strings.TrimPrefix(req.URL.Path, "/"), "/")
	r.fate = s.draw(r)
	if r.fate.faulty() {
		s.faulted.Add(1)
	}
	if r.fate.down {
		panic(http.ErrAbortHandler)
	}
	if !s.admitted.Allow() {
		s.throttled.Add(1)
		r.fate.refusal = errSlowDown
	}
	r.pause(r.fate.latency)
	err := r.fate.refusal
	if err == nil {
		err = s.route(r)
	}
	if err != nil {
		r.refuse(err)
	}
}

func (s *Server) route(r *request) error {
	if strings.HasPrefix(r.bucket, ".") || r.key != "" && (r.bucket == "" || r.key == "." || !fs.ValidPath(r.key)) {
		return errInvalidName
	}
	query := r.URL.Query()
	reading := r.Method == http.MethodGet || r.Method == http.MethodHead
	if reading && r.key != "" && !query.Has("uploadId") {
		return s.getObject(r)
	}
	buckets, ok := s.objects.(Buckets)
	switch {
	case !ok:
		return errDenied
	case r.bucket == "" && reading:
		return listBuckets(r, buckets)
	case r.bucket == "" || r.Header.Get("X-Amz-Copy-Source") != "":
		return errNotImplemented
	case r.key == "" && r.Method == http.MethodPut:
		return buckets.MakeBucket(r.bucket)
	case r.key == "" && reading:
		return listObjects(r, buckets, query)
	case r.key == "":
		return errNotImplemented
	case query.Has("uploads") || query.Has("uploadId"):
		return s.uploads.handle(r, buckets, query)
	case r.Method == http.MethodPut:
		return putObject(r, buckets, checkMD5(uploadBody(r.Request), r.Header.Get("Content-Md5")))
	case r.Method == http.MethodDelete:
		return r.noContent(buckets.Delete(r.bucket, r.key))
	}
	return errNotImplemented
}

// pause waits for d, and abandons the request if its caller leaves first.
func (r *request) pause(d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-r.Context().Done():
		panic(http.ErrAbortHandler)
	}
}
