package e2e

import (
	"errors"
	"net"
	"os"
	"path/filepath"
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
	l, err := net.Listen("tcp", "127.0.0.1:0")
	o.must(errors.Join(err, os.Mkdir(string(root), 0o700), root.MakeBucket(bucket)))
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
