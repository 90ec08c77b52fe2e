package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/manifest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/restore"
	"github.com/longshore-db/longshore/internal/units"
)

// Restore implements api.AdminServer. It changes nothing until the whole
// manifest has been checked, every node can read the backup, the names are
// free and the shards fit.
func (c *coordinator) Restore(ctx context.Context, r *api.RestoreRequest) (*api.RestoreResponse, error) {
	submitted := time.Now()
	if err := checkRestore(r); err != nil {
		return nil, invalid(err)
	}
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	response, err := l.submit(ctx, r, submitted)
	if l.ctx.Err() != nil {
		return nil, l.notLeader()
	}
	return response, refusal(err)
}

func checkRestore(r *api.RestoreRequest) (err error) {
	if r.Url, err = normalizeURL(r.Url); err != nil {
		return err
	}
	if r.ShardSize < 0 || r.RateLimit < 0 {
		return errors.New("sizes and rates cannot be negative")
	}
	if r.Token == 0 {
		r.Token = rand.Uint64() | 1
	}
	return checkJobID(r.Id)
}

func (l *leader) submit(ctx context.Context, r *api.RestoreRequest, submitted time.Time) (*api.RestoreResponse, error) {
	if response, err := l.attach(ctx, r); response != nil || err != nil {
		return response, err
	}
	m, nodes, err := l.inspect(ctx, r)
	if err != nil {
		return nil, err
	}
	defer func() {
		if m != nil {
			l.closeManifest(m)
		}
	}()
	if r.DryRun {
		return l.dryRun(ctx, r, m)
	}

	l.planning.Lock()
	defer l.planning.Unlock()
	if response, err := l.attach(ctx, r); response != nil || err != nil {
		return response, err
	}
	job := restore.NewJob(r, m.Digest[:], nodes, m.Split)
	job.SubmittedMs = submitted.UnixMilli()
	p, err := l.openJob(r, job, m)
	if err != nil {
		return nil, err
	}
	unlock := l.lock()
	job, _ = l.findJob(r)
	l.Log.Info("a restore has begun", "job", job.Id, "tables", job.Tables, "shards", job.Shards, "bytes", job.Bytes)
	l.startRun(job.Number, m)
	unlock()
	owned := m
	m = nil
	// If this fails, the run finishes the plan.
	if err := l.writePlan(job.Number, owned, p); err != nil {
		l.Log.Warn("a plan was interrupted", "job", job.Id, "error", err)
	}
	defer l.rlock()()
	return &api.RestoreResponse{Job: l.describe(job)}, nil
}

// openJob checks a job's names, places its shards and records it. The caller holds the planning lock.
func (l *leader) openJob(r *api.RestoreRequest, job *pb.JobRecord, m *manifest.Manifest) (*scattered, error) {
	l.naming.Lock()
	defer l.naming.Unlock()
	namesRevision, err := l.checkNames(r.Prefix, m.Tables)
	if err != nil {
		return nil, err
	}
	p, err := l.scatter(r, m.Split.Shards)
	if err != nil {
		return nil, err
	}
	job.ExemptNodes = p.absent
	return p, l.propose(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: namesRevision}}})
}

// inspect reads and splits the manifest while every node tries the backup. It
// also returns the number of nodes that the split is for.
func (l *leader) inspect(ctx context.Context, r *api.RestoreRequest) (m *manifest.Manifest, nodes int, err error) {
	if err := l.informed(ctx); err != nil {
		return nil, 0, err
	}
	unlock := l.rlock()
	nodes, absent := len(l.view.Usable()), l.view.Absent()
	unlock()
	if nodes < catalog.Copies {
		return nil, 0, fmt.Errorf("too few nodes: %d are live and a restore needs %d (away: %s); start or add nodes",
			nodes, catalog.Copies, units.Some(absent))
	}
	group, ctx := errgroup.WithContext(ctx)
	probe := func(digest []byte) {
		group.Go(func() error {
			_, err := l.probeNodes(ctx, &pb.Probe{Url: r.Url, Digest: digest}, func(string) bool { return true })
			return err
		})
	}
	group.Go(func() (err error) {
		m, err = l.loadManifest(ctx, r, nil, nodes, probe)
		return err
	})
	if err = group.Wait(); err != nil && m != nil {
		l.closeManifest(m)
	}
	return m, nodes, err
}

// attach returns the job that the request repeats, or nil if it is a new one.
func (l *leader) attach(ctx context.Context, r *api.RestoreRequest) (*api.RestoreResponse, error) {
	unlock := l.rlock()
	job, err := l.findJob(r)
	unlock()
	if job == nil || err != nil {
		return nil, err
	}
	if r.DryRun {
		return nil, fmt.Errorf("job %s already restores this; `longshore job show %s` describes it", job.Id, job.Id)
	}
	own := job.Request.Token == r.Token
	if !own {
		if err := l.checkSameBackup(ctx, job, r.Url); err != nil {
			return nil, err
		}
	}
	defer l.rlock()()
	if !own && job.State == pb.JobRecord_SUCCEEDED {
		if dropped := l.view.Dropped(job); dropped > 0 {
			return nil, fmt.Errorf("job %s succeeded, but %d of its %d tables have been dropped since; choose another --id to restore them again",
				job.Id, dropped, job.Tables)
		}
	}
	return &api.RestoreResponse{Job: l.describe(job), Attached: !own}, nil
}

// checkSameBackup refuses to answer with a job that restores an earlier backup at url. An unfinished job can be
// followed while its store is down, but a success is repeated only if the backup is the same or gone.
func (l *leader) checkSameBackup(ctx context.Context, job *pb.JobRecord, url string) error {
	unlock := l.rlock()
	succeeded := job.State == pb.JobRecord_SUCCEEDED
	unlock()
	if !succeeded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
	}
	switch digest, err := l.rootDigest(ctx, url); {
	case err == nil && !bytes.Equal(digest, job.Digest):
		return fmt.Errorf("job %s restores another backup that was at this URL; choose another --id", job.Id)
	case err != nil && succeeded && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("cannot tell whether job %s restored the backup that is now at this URL; `longshore job show %s` describes it: %w", job.Id, job.Id, err)
	}
	return nil
}

// findJob returns the job with the request's token or id or, if it has no id,
// an unfinished job for the same tables.
func (l *leader) findJob(r *api.RestoreRequest) (*pb.JobRecord, error) {
	if job := l.view.JobNamed(r.Id); job != nil {
		if !sameRestore(job.Request, r) {
			return nil, fmt.Errorf("job %s exists with another backup or selection; choose another --id", r.Id)
		}
		return job, nil
	}
	for _, job := range slices.Backward(l.view.Jobs()) {
		unfinished := job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED
		if job.Request.GetToken() == r.Token || r.Id == "" && unfinished && sameRestore(job.Request, r) {
			return job, nil
		}
	}
	return nil, nil
}

func sameRestore(a, b *api.RestoreRequest) bool {
	same := func(a, b []string) bool {
		return slices.Equal(slices.Compact(slices.Sorted(slices.Values(a))), slices.Compact(slices.Sorted(slices.Values(b))))
	}
	return a != nil && a.Url == b.Url && a.Prefix == b.Prefix && same(a.Tables, b.Tables) && same(a.Exclude, b.Exclude)
}

// checkNames refuses names that are taken or too long. Opening the job fails
// if any name is claimed after the revision that it returns.
func (l *leader) checkNames(prefix string, tables []backup.Table) (revision uint64, err error) {
	unlock := l.rlock()
	revision = l.view.NamesRevision()
	unlock()
	var taken []string
	for chunk := range slices.Chunk(tables, listChunk) {
		unlock := l.rlock()
		for _, t := range chunk {
			if l.view.Named(prefix+t.Name) != nil {
				taken = append(taken, fmt.Sprintf("%q", prefix+t.Name))
			}
		}
		unlock()
		for _, t := range chunk {
			if err := backup.CheckTableName(prefix + t.Name); err != nil {
				return 0, fmt.Errorf("with --prefix: %w", err)
			}
		}
	}
	if len(taken) > 0 {
		slices.Sort(taken)
		return 0, fmt.Errorf("these table names are already taken: %s; use --prefix or --exclude, or drop the tables", units.Some(taken))
	}
	return revision, nil
}

// scattered is a placement of shards on the nodes that were usable at the time.
type scattered struct {
	nodes     []plan.Node
	absent    []string
	placement plan.Placement
}

func (l *leader) scatter(r *api.RestoreRequest, shards []plan.Shard) (*scattered, error) {
	unlock := l.rlock()
	p := &scattered{nodes: restore.Nodes(l.view), absent: l.view.Absent()}
	unlock()
	var err error
	p.placement, err = plan.Scatter(shards, p.nodes, plan.ScatterOptions{ByCount: r.Policy.GetScatterByCount()})
	return p, err
}
