package e2e

import (
	"errors"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

const bucket = "backups"

// store is the emulator over a folder that the test may change.
type store struct {
	*emulator.Server
	endpoint string
	dir      string // the bucket
	gates    sync.Map
}

// gated makes readers of a held object wait.
type gated struct {
	emulator.Dir
	gates *sync.Map // by key, a channel that is closed on release
}

func (g gated) Open(bucket, key string) (emulator.Object, error) {
	if gate, held := g.gates.Load(key); held {
		<-gate.(chan struct{})
	}
	return g.Dir.Open(bucket, key)
}

func (o *operator) newStore() *store {
	root := emulator.Dir(filepath.Join(o.work, "store"))
	l := o.listen()
	o.must(errors.Join(os.MkdirAll(string(root), 0o700), root.MakeBucket(bucket)))
	s := &store{endpoint: "http://" + l.Addr().String(), dir: filepath.Join(string(root), bucket)}
	s.Server = emulator.New(gated{root, &s.gates}, emulator.Config{})
	served := make(chan error)
	go func() { served <- s.Serve(l) }()
	o.Cleanup(func() {
		s.release()
		o.must(errors.Join(s.Close(), <-served))
	})
	return s
}

// listen takes a free port that the cluster can reach.
func (o *operator) listen() net.Listener {
	if o.simulated != nil {
		return o.simulated.Network.NewHost().NewProgram().Listen(80)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	o.must(err)
	return l
}

// proxy returns a handler that passes requests on to the store.
func (o *operator) proxy() *httputil.ReverseProxy {
	target, err := url.Parse(o.store.endpoint)
	o.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DialContext: o.dial}
	return proxy
}

// through returns a URL of s at which a gateway answers.
func (o *operator) through(s sample, gateway http.Handler) string {
	l, server := o.listen(), &http.Server{Handler: gateway}
	go func() { _ = server.Serve(l) }() // ends with the test
	o.Cleanup(func() { o.must(server.Close()) })
	return strings.Replace(s.url, o.store.endpoint, "http://"+l.Addr().String(), 1)
}

func (s *store) url(prefix string) string {
	return "s3://" + bucket + "/" + prefix + "?endpoint=" + s.endpoint
}

// hold keeps an object from its readers, and so a restore from ending, however fast the machine is.
func (s *store) hold(key string) { s.gates.LoadOrStore(key, make(chan struct{})) }

// holding reports whether any object is held.
func (s *store) holding() bool {
	for range s.gates.Range {
		return true
	}
	return false
}

// release ends every hold.
func (s *store) release() {
	s.gates.Range(func(key, gate any) bool {
		s.gates.Delete(key)
		close(gate.(chan struct{}))
		return true
	})
}
