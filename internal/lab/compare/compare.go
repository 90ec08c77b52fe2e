// Package compare runs the same clients against three Longshore nodes and then three etcd members.
// Both use mutual TLS, synced writes to a majority and linearizable reads.
package compare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Options say what to compare.
type Options struct {
	Program  string        // the longshore program
	Etcd     string        // the etcd program, or empty to leave it out
	Text     string        // a file whose paragraphs are the values
	Bytes    int64         // of values to load
	Duration time.Duration // of each YCSB workload
	Dir      string
	Report   func(Result) error
}

// A Result is one workload on one system.
type Result struct {
	System    string  `json:"system"`
	Workload  string  `json:"workload"`
	Rate      float64 `json:"rate"`
	Unit      string  `json:"unit"`
	ServerCPU float64 `json:"server_cpu_seconds"`
	WrittenMB float64 `json:"written_mb"`
	PeakMB    float64 `json:"peak_memory_mb"` // of the largest server, since it started
}

// A store is a running cluster and its client.
type store interface {
	name() string
	pids() []int
	get(ctx context.Context, key []byte) ([]byte, error)
	put(ctx context.Context, key, value []byte) error
	// load writes every pair in the system's fastest way.
	load(ctx context.Context, data dataset) error
}

// A dataset repeats some values under numbered keys.
type dataset struct {
	values [][]byte
	pairs  int
	bytes  int64
}

func (dataset) key(i int) []byte     { return fmt.Appendf(nil, "key/%012d", i) }
func (d dataset) value(i int) []byte { return d.values[i%len(d.values)] }

func readDataset(path string, size int64) (d dataset, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return d, err
	}
	const longest = 8 << 10 // so that a transaction fits in one of etcd's requests
	for paragraph := range bytes.SplitSeq(text, []byte("\n\n")) {
		d.values = slices.AppendSeq(d.values, slices.Chunk(paragraph, longest))
	}
	if len(d.values) == 0 {
		return d, fmt.Errorf("%s has no text", path)
	}
	for ; d.bytes < size; d.pairs++ {
		d.bytes += int64(len(d.key(d.pairs)) + len(d.value(d.pairs)))
	}
	return d, nil
}

// Run measures each system in turn. It fails at the first error or wrong answer.
func Run(ctx context.Context, o Options) (err error) {
	data, err := readDataset(o.Text, o.Bytes)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.Dir, "longshore-compare-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	ours := filepath.Join(dir, "longshore")
	err = withLongshore(ctx, o.Program, ours, func(s *longshore) error {
		return o.measure(ctx, s, slices.Insert(append(workloads(s, data, o.Duration), s.dropping()), 1,
			s.printing(data, "export"), s.printing(data, "scan", table)))
	})
	if err != nil || o.Etcd == "" {
		return err
	}
	return withEtcd(ctx, o.Etcd, dir, filepath.Join(ours, "credentials"), func(s *etcd) error {
		return o.measure(ctx, s, workloads(s, data, o.Duration))
	})
}

func (o Options) measure(ctx context.Context, s store, all []workload) error {
	for _, w := range all {
		if w.prepare != nil {
			if err := w.prepare(ctx); err != nil {
				return fmt.Errorf("before %s on %s: %w", w.name, s.name(), err)
			}
		}
		before, began := used(s.pids()), time.Now()
		amount, err := w.run(ctx)
		if err != nil {
			return fmt.Errorf("%s on %s: %w", w.name, s.name(), err)
		}
		seconds, after := time.Since(began).Seconds(), used(s.pids())
		if err := o.Report(Result{
			System: s.name(), Workload: w.name, Rate: amount / seconds, Unit: w.unit,
			ServerCPU: after.ServerCPU - before.ServerCPU, WrittenMB: after.WrittenMB - before.WrittenMB, PeakMB: after.PeakMB,
		}); err != nil {
			return err
		}
	}
	return nil
}

// used returns what some processes have cost since they started. What the kernel does not tell counts as 0.
func used(pids []int) (r Result) {
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil {
			stat, _ := p.Stat()
			status, _ := p.NewStatus()
			io, _ := p.IO()
			r.ServerCPU += stat.CPUTime()
			r.WrittenMB += float64(io.WriteBytes) / 1e6
			r.PeakMB = max(r.PeakMB, float64(status.VmHWM)/1e6)
		}
	}
	return r
}
