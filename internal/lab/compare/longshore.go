package compare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/process/local"
)

const table = "pairs"

type longshore struct {
	program string
	cluster *local.Cluster
	client  *client.Client
}

// withLongshore runs a cluster with one empty table for as long as use takes.
func withLongshore(ctx context.Context, program, dir string, use func(*longshore) error) (err error) {
	s := &longshore{program: program}
	if s.cluster, err = local.Open(dir, local.Options{Nodes: 3, Binary: program, Attached: true}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.cluster.Down(context.WithoutCancel(ctx))) }()
	if err := s.cluster.Up(ctx); err != nil {
		return err
	}
	if _, err := s.command(ctx, "table", "create", table); err != nil {
		return err
	}
	if s.client, err = client.Open(dir); err != nil {
		return err
	}
	return errors.Join(use(s), s.client.Close())
}

func (*longshore) name() string { return "longshore" }

func (s *longshore) pids() (pids []int) {
	for _, p := range s.cluster.Processes() {
		if pid, err := s.cluster.Pid(p.Name); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (s *longshore) get(ctx context.Context, key []byte) ([]byte, error) {
	return s.client.Get(ctx, table, key)
}

func (s *longshore) put(ctx context.Context, key, value []byte) error {
	return s.client.Put(ctx, table, key, value)
}

func (s *longshore) load(ctx context.Context, data dataset) (err error) {
	writer := s.client.NewWriter(ctx)
	for i := 0; i < data.pairs && err == nil; i++ {
		err = writer.Put(table, data.key(i), data.value(i))
	}
	return errors.Join(err, writer.Flush())
}

// printing is the workload of a command that prints a line for each pair.
func (s *longshore) printing(data dataset, args ...string) workload {
	return workload{name: args[0], unit: "MB/s", run: func(ctx context.Context) (float64, error) {
		lines, err := s.command(ctx, args...)
		if err == nil && int(lines) != data.pairs {
			err = fmt.Errorf("%d lines for %d pairs", lines, data.pairs)
		}
		return float64(data.bytes) / 1e6, err
	}}
}

func (s *longshore) command(ctx context.Context, args ...string) (lines lineCount, _ error) {
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, s.program, append([]string{"--cluster", s.cluster.Dir()}, args...)...)
	command.Stdout, command.Stderr = &lines, &complaint
	if err := command.Run(); err != nil {
		return 0, fmt.Errorf("%w: %s", err, &complaint)
	}
	return lines, nil
}

type lineCount int

func (n *lineCount) Write(p []byte) (int, error) {
	*n += lineCount(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}
