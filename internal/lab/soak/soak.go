// Package soak runs one cluster through the same round of work again and again, while its store
// credentials expire and are renewed, and checks that nothing grows or slows down over time.
package soak

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/process/local"
)

const (
	nodes, zones = 6, 3
	roundTimeout = 10 * time.Minute
	// Credentials last for a number of requests, not for a time, so that they always expire during a job.
	credentialRequests = 10_007
	credentialPoll     = 20 * time.Millisecond
	// Each round writes every key of one table that lives throughout, and as many new keys to a restored table.
	liveTable, liveKeys, valueSize, writers = "live", 2000, 1000, 8
)

// Options describes a run.
type Options struct {
	Duration  time.Duration // after which no round begins
	Rest      time.Duration // after each round, before the cluster is measured
	Bytes     int64         // of the backup
	Seed      uint64
	Dir       string // where to keep data; empty is the temporary folder
	Keep      bool   // leave the data and logs behind
	Logf      func(format string, args ...any)
	EachRound func(Round)
}

type run struct {
	*rig.Rig
	Options
	credentials string // the file that every process reads
}

// Run returns the rounds that it completed. An error is a step that failed, or a wrong answer.
func Run(ctx context.Context, o Options) (rounds []Round, err error) {
	dir, err := os.MkdirTemp(o.Dir, "longshore-soak-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	r := &run{Options: o, credentials: filepath.Join(dir, "credentials")}
	if err := r.writeCredentials(0); err != nil {
		return nil, err
	}
	r.Rig, err = rig.Start(ctx, rig.Config{
		Parent: o.Dir, Keep: o.Keep, Nodes: nodes, Zones: zones, Logf: o.Logf, Launch: r.useCredentialsFile,
		Backups: []gen.Config{{Bytes: o.Bytes, Tables: 50, Files: 500, Seed: o.Seed}},
		Store:   emulator.Config{Latency: 10 * time.Millisecond, LatencyP99: 100 * time.Millisecond, Seed: o.Seed},
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()

	ctx, stop := context.WithCancel(ctx)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.renewCredentials(ctx) })
	tasks.Go(func() (err error) {
		defer stop()
		rounds, err = r.rounds(ctx)
		return err
	})
	err = tasks.Wait()
	return rounds, err
}

func (r *run) useCredentialsFile(_ local.Process, command *exec.Cmd) {
	command.Env = append(command.Env, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE="+r.credentials)
}

func keyID(generation int) string { return fmt.Sprint(emulator.AccessKeyID, "-", generation) }

func (r *run) writeCredentials(generation int) error {
	text := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", keyID(generation), emulator.SecretAccessKey)
	return renameio.WriteFile(r.credentials, []byte(text), 0o600)
}

// renewCredentials replaces the keys in the file, and has the store refuse the old ones as expired.
func (r *run) renewCredentials(ctx context.Context) error {
	for generation := 1; parallel.Sleep(ctx, credentialPoll); {
		if r.Store.Stats().Requests < int64(generation)*credentialRequests {
			continue
		}
		if err := r.writeCredentials(generation); err != nil {
			return err
		}
		r.Store.SetFaults(emulator.Faults{Expired: true, AccessKeyID: keyID(generation)})
		generation++
	}
	return nil
}

func (r *run) rounds(ctx context.Context) (rounds []Round, _ error) {
	if err := r.command(ctx, "table", "create", liveTable); err != nil {
		return nil, err
	}
	for began := time.Now(); time.Since(began) < r.Duration; {
		round := Round{Number: len(rounds) + 1, Figures: map[string]float64{}}
		if err := r.work(ctx, round); err != nil {
			return rounds, fmt.Errorf("round %d: %w", round.Number, err)
		}
		parallel.Sleep(ctx, r.Rest)
		if err := errors.Join(ctx.Err(), r.measure(round)); err != nil {
			return rounds, err
		}
		round.Seconds, round.ExpiredRequests = time.Since(began).Seconds(), r.Store.Stats().Faults
		rounds = append(rounds, round)
		r.EachRound(round)
	}
	return rounds, nil
}

// work restores the backup, writes, backs up, restores and checks that backup, and drops it all again.
func (r *run) work(ctx context.Context, round Round) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	source := r.Backups[0]
	upload := fmt.Sprint("round-", round.Number)
	first := upload + "/"
	written := first + source.Dataset.TableName(0)
	for _, step := range []struct {
		figure string
		do     func() error
	}{
		{"restore_seconds", func() error { return r.command(ctx, "restore", source.URL, "--prefix", first, "--shard-size", "4MiB") }},
		{"read_seconds", func() error { return r.ReadBack(ctx, source, first) }},
		{"write_seconds", func() error { return errors.Join(r.put(ctx, liveTable, round), r.put(ctx, written, round)) }},
		{"backup_seconds", func() error { return r.command(ctx, "backup", "--to", r.UploadURL(upload)) }},
		{"", func() error {
			return r.command(ctx, "restore", r.UploadURL(upload), "--prefix", "copy/", "--shard-size", "4MiB")
		}},
		{"", func() error {
			return errors.Join(r.get(ctx, "copy/"+liveTable, round), r.get(ctx, "copy/"+written, round))
		}},
		{"verify_seconds", func() error { return r.command(ctx, "verify") }},
		{"drop_seconds", func() error { return r.dropAllButLive(ctx) }},
		{"", func() error { return os.RemoveAll(r.UploadDir(upload)) }},
	} {
		began := time.Now()
		if err := step.do(); err != nil {
			return err
		}
		if step.figure != "" {
			round.Figures[step.figure] = time.Since(began).Seconds()
		}
	}
	return nil
}

// command runs one of this program's commands as an operator would.
func (r *run) command(ctx context.Context, args ...string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, self, append(args, "--cluster", r.Cluster.Dir())...)
	command.Env = append(os.Environ(), emulator.Environ()...)
	r.useCredentialsFile(local.Process{}, command)
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, out)
	}
	return nil
}

func eachPair(round Round, use func(key, value []byte) error) error {
	var group errgroup.Group
	group.SetLimit(writers)
	for i := range liveKeys {
		group.Go(func() error {
			return use(fmt.Appendf(nil, "written-%06d", i), fmt.Appendf(nil, "%0*d", valueSize, round.Number*liveKeys+i))
		})
	}
	return group.Wait()
}

func (r *run) put(ctx context.Context, table string, round Round) error {
	return eachPair(round, func(key, value []byte) error { return r.Client.Put(ctx, table, key, value) })
}

func (r *run) get(ctx context.Context, table string, round Round) error {
	return eachPair(round, func(key, want []byte) error {
		got, err := r.Client.Get(ctx, table, key)
		if err == nil && !bytes.Equal(got, want) {
			return fmt.Errorf("%s in %s does not have the value that was written", key, table)
		}
		return err
	})
}

func (r *run) dropAllButLive(ctx context.Context) error {
	var drops errgroup.Group
	drops.SetLimit(writers)
	for table, err := range r.Client.Tables(ctx) {
		if err != nil {
			return errors.Join(err, drops.Wait())
		}
		if table.Name != liveTable {
			drops.Go(func() error { return r.command(ctx, "table", "drop", table.Name, "--yes") })
		}
	}
	return drops.Wait()
}
