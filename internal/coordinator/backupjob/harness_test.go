package backupjob_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/cli"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// TestMain lets the test binary stand in for longshore, which starts copies of itself.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main())
	}
	for _, setting := range emulator.Environ() {
		name, value, _ := strings.Cut(setting, "=")
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	os.Exit(m.Run())
}

type tables = map[string]map[string]string

// A cluster is real processes and a store that takes uploads.
type cluster struct {
	*rig.Rig
	t   *testing.T
	ctx context.Context
}

// newCluster starts a cluster and, if bytes is not zero, restores that much into it.
func newCluster(t *testing.T, nodes int, bytes int64, options ...func(*rig.Config)) *cluster {
	t.Helper()
	slowtest.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	config := rig.Config{Parent: t.TempDir(), Nodes: nodes}
	if bytes > 0 {
		config.Backups = []gen.Config{{Tables: 12, Files: 60, Bytes: bytes, Seed: 7}}
	}
	for _, option := range options {
		option(&config)
	}
	r, err := rig.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{r, t, ctx}
	t.Cleanup(func() {
		for _, p := range r.Cluster.Coordinators() {
			if log, _ := os.ReadFile(r.Cluster.LogFile(p.Name)); t.Failed() {
				t.Logf("%s:\n%s", p.Name, log)
			}
		}
		c.must(r.Close())
	})
	if bytes > 0 {
		c.run("restore", r.Backups[0].URL, "--shard-size", "1MiB")
	}
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) try(args ...string) (stdout, stderr string, status int) {
	var out, errs bytes.Buffer
	status = cli.Run(c.ctx, append(args, "--cluster", c.Cluster.Dir()), strings.NewReader(""), &out, &errs)
	return out.String(), errs.String(), status
}

func (c *cluster) run(args ...string) string {
	c.t.Helper()
	stdout, stderr, status := c.try(args...)
	if status != 0 {
		c.t.Fatalf("%v exited with %d: %s", args, status, stderr)
	}
	return stdout
}

func (c *cluster) refuses(words string, args ...string) {
	c.t.Helper()
	if _, stderr, status := c.try(args...); status != 1 || !strings.Contains(stderr, words) {
		c.t.Fatalf("%v exited with %d and said %q; want 1 and %q", args, status, stderr, words)
	}
}

// export returns every pair, in a fixed order.
func (c *cluster) export() []string {
	c.t.Helper()
	return slices.Sorted(strings.Lines(c.run("export")))
}

// until returns the job once it is as wanted.
func (c *cluster) until(id string, want func(*api.Job) bool) *api.Job {
	c.t.Helper()
	for job := (*api.Job)(nil); ; time.Sleep(20 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatalf("the job is still %v", job)
		}
		if now, err := c.Admin.GetJob(c.ctx, &api.GetJobRequest{Id: id}); err == nil {
			if job = now; want(job) {
				return job
			}
		}
	}
}

// begin starts a slow backup, whose id and folder are name, and returns once it has stored something.
func (c *cluster) begin(name string, args ...string) {
	c.t.Helper()
	c.run(append([]string{"backup", "--to", c.UploadURL(name), "--id", name, "--detach", "--rate-limit", "2MB/s"}, args...)...)
	c.until(name, func(job *api.Job) bool { return job.BytesDone > 0 })
	// Over the open connection: on a busy machine the backup can end before a new command has dialled.
	_, err := c.Admin.ControlJob(c.ctx, &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_LIMIT, Id: name, RateLimit: 1000})
	c.must(err)
}

// finish lets a slow backup run to its end, and returns what it holds.
func (c *cluster) finish(name string) tables {
	c.t.Helper()
	// A job whose limit is lifted already may end at any moment, and then refuses another.
	if c.until(name, func(*api.Job) bool { return true }).RateLimit != 0 {
		c.run("job", "limit", name, "0")
	}
	c.run("job", "wait", name)
	return c.read(name)
}

// read returns a backup's pairs, and checks that the store has no object that it does not use.
func (c *cluster) read(name string) tables {
	c.t.Helper()
	store, err := objstore.Open(c.ctx, c.UploadDir(name), objstore.Options{})
	c.must(err)
	source := &recorder{Source: objstore.Retrying(store)}
	pairs := backuptest.Read(c.t, source)
	for _, object := range c.objects(name) {
		if _, used := source.names.Load(object); !used {
			c.t.Errorf("backup %s leaves %s behind", name, object)
		}
	}
	return pairs
}

func (c *cluster) objects(name string) (names []string) {
	_ = fs.WalkDir(os.DirFS(c.UploadDir(name)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, filepath.ToSlash(name))
		}
		return nil
	})
	return names
}

// pairs returns what the cluster holds, as a client reads it.
func (c *cluster) pairs() tables {
	c.t.Helper()
	all := tables{}
	for table, err := range c.Client.Tables(c.ctx) {
		c.must(err)
		all[table.Name] = map[string]string{}
		for pair, err := range c.Client.Scan(c.ctx, table.Name, client.Range{}) {
			c.must(err)
			all[table.Name][string(pair.Key)] = string(pair.Value)
		}
	}
	return all
}

func (c *cluster) wantPairs(got, want tables) {
	c.t.Helper()
	count := func(all tables) string {
		sizes := map[string]int{}
		for name, pairs := range all {
			sizes[name] = len(pairs)
		}
		return fmt.Sprint(sizes)
	}
	if !maps.EqualFunc(got, want, maps.Equal) {
		c.t.Fatalf("the pairs differ; got these many:\n%s\nwant:\n%s", count(got), count(want))
	}
}

func (c *cluster) killLeader() {
	c.t.Helper()
	name, err := c.LeadingCoordinator(c.ctx)
	c.must(err)
	c.restart(name)
}

func (c *cluster) restart(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.must(c.Cluster.Kill(name))
	}
	for _, name := range names {
		c.must(c.Cluster.Start(name))
	}
}

// A recorder notes which objects are read.
type recorder struct {
	backup.Source
	names sync.Map
}

func (r *recorder) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	r.names.Store(name, nil)
	return r.Source.Get(ctx, name)
}
