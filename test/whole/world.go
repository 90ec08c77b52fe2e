package whole

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

// A World is one simulation: a network, a store, and any number of clusters.
type World struct {
	*testing.T
	Seed    uint64
	Random  *rand.Rand // for the scenario's own goroutine
	Dir     string     // a real folder, which is kept if the test fails
	Network *Network
	Store   *Store
	// Record is checked against the promises when the scenario ends, and saved as history.jsonl.
	Record *workload.Recorder

	clusters []*Cluster
}

func newWorld(t *testing.T, seed uint64, dir string) *World {
	w := &World{T: t, Seed: seed, Random: rand.New(rand.NewPCG(seed, 0)), Dir: dir, Network: newNetwork(), Record: workload.NewRecorder()}
	w.Store = w.NewStore("store", emulator.Config{Latency: 20 * time.Millisecond, Seed: seed})
	return w
}

// Must fails the test on an error.
func (w *World) Must(err error) {
	w.Helper()
	if err != nil {
		w.Fatalf("at %v: %v", w.Record.Now(), err)
	}
}

// Within repeats check until it returns nil, and fails the test if that takes longer than limit.
func (w *World) Within(limit time.Duration, check func() error) {
	w.Helper()
	for end := time.Now().Add(limit); ; time.Sleep(250 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(end) {
			w.Must(fmt.Errorf("gave up after %v: %w", limit, err))
		}
	}
}

// Notef adds a line to the history, for whoever reads that of a failed run.
func (w *World) Notef(format string, args ...any) { w.Record.Addf(history.Note, format, args...) }

// end checks the history and the logs, and saves what explains a failure.
func (w *World) end() {
	events := w.Record.Events()
	for _, violation := range history.Check(events) {
		w.Error(violation)
	}
	for _, c := range w.clusters {
		c.end()
	}
	if !w.Failed() && !*keep {
		return
	}
	for _, e := range events {
		if e.Op == history.Fault {
			w.Log(e)
		}
	}
	if err := workload.Save(w.Dir, events); err != nil {
		w.Error(err)
	}
}

// A Store is the S3 emulator on a host of its own, over a real folder.
type Store struct {
	*emulator.Server
	*Host
	Dir string // holds the objects of its one bucket

	world    *World
	endpoint string
}

const bucket = "backups"

// NewStore adds a store.
func (w *World) NewStore(name string, config emulator.Config) *Store {
	root := filepath.Join(w.Dir, name)
	s := &Store{Server: emulator.New(emulator.Dir(root), config), Host: w.Network.NewHost(), Dir: filepath.Join(root, bucket), world: w}
	w.Must(os.MkdirAll(s.Dir, 0o700))
	listener := s.NewProgram().Listen(9000)
	s.endpoint = "http://" + listener.Addr().String()
	go func() { _ = s.Serve(listener) }() // its listener never fails
	return s
}

// URL returns that of a prefix in the store.
func (s *Store) URL(prefix string) string {
	return "s3://" + bucket + "/" + prefix + "?endpoint=" + s.endpoint
}

// Generate puts a synthetic backup into the store, in no time and with no request.
func (s *Store) Generate(prefix string, config gen.Config) (url string, _ *gen.Dataset) {
	s.world.Helper()
	data, err := gen.New(config)
	s.world.Must(err)
	var objects backuptest.Memory
	_, err = data.Write(s.world.Context(), &objects, gen.Whole, nil)
	for name, content := range objects.Objects() {
		path := filepath.Join(s.Dir, prefix, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600))
	}
	s.world.Must(err)
	return s.URL(prefix), data
}
