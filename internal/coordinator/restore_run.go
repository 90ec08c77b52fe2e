package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// restoreRun is the leader's part in a restore: it holds the manifest for the
// nodes, finishes the plan if that was interrupted, and defers tables. Guarded by mu.
type restoreRun struct {
	job      *pb.JobRecord      // which the catalog may forget, once it has ended
	manifest *manifest.Manifest // nil while it is being read
	notes    restore.Notes
}

// startRun starts a job's run unless it has one, with the manifest if that is
// at hand. The caller holds the lock.
func (l *leader) startRun(number uint64, m *manifest.Manifest) {
	if l.runs[number] != nil || l.ctx.Err() != nil {
		if m != nil {
			l.closeManifest(m)
		}
		return
	}
	r := &restoreRun{job: l.view.Job(number), manifest: m}
	l.runs[number] = r
	ctx, stop := context.WithCancel(l.ctx)
	l.watchUnserved(ctx, r)
	l.tasks.Go(func() {
		defer stop()
		for l.keepRun(number, r) {
			err := l.prepare(number, r)
			unlock := l.lock()
			r.notes.Trouble = ""
			if err != nil {
				r.notes.Trouble = err.Error()
			}
			unlock()
			parallel.Sleep(l.ctx, beat)
		}
	})
}

// keepRun reports whether the run is still needed, and ends it if not.
func (l *leader) keepRun(number uint64, r *restoreRun) bool {
	unlock := l.lock()
	job, m := r.job, r.manifest
	if l.view.NeedsBackup(job) && l.ctx.Err() == nil {
		unlock()
		return true
	}
	if job.State != pb.JobRecord_RUNNING {
		l.Log.Info("a job has ended", "job", job.Id, "state", job.State.String())
	}
	delete(l.runs, number)
	unlock()
	if m != nil {
		l.closeManifest(m)
	}
	return false
}

// prepare makes sure that the manifest is at hand and the plan is complete.
func (l *leader) prepare(number uint64, r *restoreRun) (err error) {
	unlock := l.rlock()
	job, m, urls := r.job, r.manifest, r.job.URLs()
	planned := catalog.Planned(job)
	idle := restore.Settling(l.view, job)
	unlock()
	if m == nil && !idle {
		if m, err = l.reloadManifest(job, urls); err != nil {
			return fmt.Errorf("reading the backup's manifest: %w", err)
		}
		unlock := l.lock()
		r.manifest = m
		unlock()
	}
	if planned {
		return nil
	}
	if err := l.informed(l.ctx); err != nil {
		return err
	}
	l.planning.Lock()
	defer l.planning.Unlock()
	return l.writePlan(number, m, nil)
}

// reloadManifest reads a job's manifest from urls. It gives up as soon as the job has other locations, which may answer sooner.
func (l *leader) reloadManifest(job *pb.JobRecord, urls []string) (*manifest.Manifest, error) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	l.tasks.Go(func() {
		_ = l.await(ctx, func() bool { return !slices.Equal(job.URLs(), urls) }) // it fails once the reading has ended
		cancel()
	})
	return l.loadManifest(ctx, job.Request, located{urls: urls, digest: job.Digest, point: job.Point}, int(job.PlannedNodes))
}

// writePlan writes what is missing of a job's fine plan, placing the shards
// unless p has. The caller holds the planning lock.
func (l *leader) writePlan(number uint64, m *manifest.Manifest, p *scattered) (err error) {
	unlock := l.rlock()
	job := proto.CloneOf(l.view.Job(number))
	unlock()
	if job == nil || catalog.Planned(job) || job.State != pb.JobRecord_RUNNING {
		return nil
	}
	if err := restore.CheckSplit(job, m.Split); err != nil {
		return err
	}
	for batch := range restore.TableBatches(job, m.Tables) {
		if err := l.propose(batch); err != nil {
			return err
		}
	}
	rest := m.Split.Shards[job.ShardsWritten:]
	if p == nil {
		if p, err = l.scatter(job.Request, rest); err != nil {
			return err
		}
	}
	for batch := range restore.ShardBatches(job, rest, p.nodes, p.placement) {
		if err := l.propose(batch); err != nil {
			return err
		}
	}
	return nil
}

func (l *leader) spools() string { return l.FS.PathJoin(l.Data, "spool") }

// clearSpools deletes the copies of manifests that a crash left behind.
func (l *leader) clearSpools() {
	if err := l.FS.RemoveAll(l.spools()); err != nil {
		l.Log.Warn("deleting old copies of manifests", "error", err)
	}
}

func (l *leader) loadManifest(ctx context.Context, r *api.RestoreRequest, at located, nodes int) (*manifest.Manifest, error) {
	if err := l.FS.MkdirAll(l.spools(), 0o700); err != nil {
		return nil, err
	}
	began := time.Now()
	m, err := manifest.Load(ctx, manifest.Request{
		URL: at.urls[0], Mirrors: at.urls[1:], Digest: at.digest, Point: repository.Choice{ID: at.point}, Key: l.backupKey(r.Plaintext),
		Selection: backup.Selection{Include: r.Tables, Exclude: r.Exclude}, First: r.First, GroupBy: r.GroupBy,
		Split: restore.SplitOptions(r, nodes), Dial: l.Dial,
		SpoolFS: l.FS, SpoolPath: l.FS.PathJoin(l.spools(), fmt.Sprintf("%016x", rand.Uint64())),
	})
	if err == nil {
		l.Log.Info("read a manifest", "tables", len(m.Tables), "seconds", time.Since(began).Seconds())
	}
	return m, err
}

func (l *leader) closeManifest(m *manifest.Manifest) {
	if err := m.Close(); err != nil {
		l.Log.Warn("deleting the copy of a manifest", "error", err)
	}
}
