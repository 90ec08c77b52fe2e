// Package ui serves the operator's read-only web page: static files from the binary, and two JSON
// calls that describe a cluster.
//
// Whoever has the page's address can read what the operator can, so the address holds a random
// token. That keeps out the machine's other users. Other web sites lack it too, and a site that
// points its own name at loopback is refused by the Host header.
package ui

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
)

//go:embed page
var page embed.FS

// ErrUnconfirmed ends a list that is whole, but that the catalog could not confirm.
var ErrUnconfirmed = errors.New("this list may be out of date")

// Cluster is all that the page can ask of a cluster. Each call gives up by itself in an outage.
type Cluster interface {
	Status(context.Context) (*api.StatusResponse, error)
	Jobs(context.Context) ([]*api.Job, error)
	Shards(context.Context) ([]*api.Shard, error)
	// Tables yields every table, in order of name.
	Tables(context.Context) iter.Seq2[client.Table, error]
}

// Server is the page's http.Handler.
type Server struct {
	token   string
	mux     *http.ServeMux
	history history
	status  *cached[*api.StatusResponse]
	jobs    *cached[[]*api.Job]
	shards  *cached[*shardSummary]
	tables  *cached[*tableIndex]
}

// New returns a server that watches the cluster until ctx ends.
func New(ctx context.Context, cluster Cluster) *Server {
	s := &Server{token: rand.Text(), mux: http.NewServeMux()}
	// Each is read by itself, since a cluster that cannot list its jobs may still say why.
	s.status = newCached(ctx, cluster.Status)
	s.jobs = newCached(ctx, func(ctx context.Context) ([]*api.Job, error) {
		jobs, err := cluster.Jobs(ctx)
		if err == nil {
			s.history.record(jobs)
		}
		return append([]*api.Job{}, jobs...), err // not nil, which means that nothing has been read
	})
	s.shards = newCached(ctx, func(ctx context.Context) (*shardSummary, error) {
		shards, err := cluster.Shards(ctx)
		return summarizeShards(shards), err
	})
	s.tables = newCached(ctx, func(ctx context.Context) (*tableIndex, error) { return indexTables(cluster.Tables(ctx)) })
	go s.jobs.keepFresh() // so that the chart has no gap while the page is closed

	s.mux.HandleFunc("GET /api/status", s.serveStatus)
	s.mux.HandleFunc("GET /api/tables", s.serveTables)
	s.mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, page, path.Join("page", r.URL.Path))
	})
	return s
}

// Path returns the page's path, which is a secret.
func (s *Server) Path() string { return "/" + s.token + "/" }

var headers = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"X-Content-Type-Options":       "nosniff",
	"Cache-Control":                "no-store",
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for name, value := range headers {
		w.Header().Set(name, value)
	}
	token, _, slash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch {
	case !IsLoopback(r.Host), subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) != 1:
		http.Error(w, "Open the whole address that `longshore ui` printed. It is new for each run.", http.StatusForbidden)
	case !slash:
		http.Redirect(w, r, s.Path(), http.StatusFound)
	default:
		http.StripPrefix("/"+s.token, s.mux).ServeHTTP(w, r)
	}
}

// IsLoopback reports whether a host, with or without a port, can only mean this machine.
// Any port will do, since an SSH tunnel may change it.
func IsLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func (s *Server) serveStatus(w http.ResponseWriter, r *http.Request) {
	reply(w, map[string]any{
		"now":    time.Now().UnixMilli(), // the browser may be on a machine with another clock
		"status": s.status.get(), "jobs": s.jobs.get(), "shards": s.shards.get(), "history": s.history.of(r.FormValue("job")),
	})
}

func (s *Server) serveTables(w http.ResponseWriter, r *http.Request) {
	index := s.tables.get()
	found := reading[*matches]{Age: index.Age, Error: index.Error, Stale: index.Stale}
	if index.Value != nil {
		found.Value = index.Value.search(r.FormValue("text"), r.FormValue("state"))
	}
	reply(w, found)
}

func reply(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	if err := json.NewEncoder(w).Encode(value); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
