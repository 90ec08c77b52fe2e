package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/plan/manifest"
)

// defaultReadyCopies is how many replicas hold a table when it opens, unless the request says.
const defaultReadyCopies = 2

// warningsVersion is the cluster version from which a job's record keeps its warnings.
const warningsVersion = 5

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
	if r.DryRun {
		response, err := l.submit(ctx, r, submitted)
		return response, l.explain(ctx, err)
	}
	return once(ctx, l, r, func() (*api.RestoreResponse, error) { return l.submit(ctx, r, submitted) })
}

func checkRestore(r *api.RestoreRequest) error {
	if err := normalizeLocations(r); err != nil {
		return err
	}
	if r.ShardSize < 0 || r.RateLimit < 0 {
		return errors.New("sizes and rates cannot be negative")
	}
	if r.KeepOld != "" && !r.Replace {
		return errors.New("only a restore that replaces tables has old ones to keep")
	}
	if r.Point != "" && r.AsOfUnixMs != 0 {
		return errors.New("a recovery point is chosen by its id or by a time, not both")
	}
	if r.ReadyCopies = cmp.Or(r.ReadyCopies, defaultReadyCopies); r.ReadyCopies > catalog.Copies {
		return fmt.Errorf("tables can open with 1, 2 or 3 copies, not %d", r.ReadyCopies)
	}
	if r.VerifyOnly {
		if r.Replace || r.DryRun {
			return errors.New("a restore that only verifies cannot replace tables, and has no dry run")
		}
		r.Prefix, r.GroupBy, r.ReadyCopies = "", "", catalog.Copies // no table opens
	}
	r.Token = tokenOrNew(r.Token)
	return checkJobID(r.Id)
}

func (l *leader) submit(ctx context.Context, r *api.RestoreRequest, submitted time.Time) (*api.RestoreResponse, error) {
	locate := sync.OnceValues(func() (located, error) { return l.locateBackup(ctx, r) })
	if response, err := l.attach(ctx, r, locate); response != nil || err != nil {
		return response, err
	}
	found, err := locate()
	if err != nil {
		return nil, err
	}
	m, nodes, err := l.inspect(ctx, r, found)
	if err != nil {
		return nil, err
	}
	defer func() {
		if m != nil {
			l.closeManifest(m)
		}
	}()
	if err := l.checkHasKey(); err != nil && !r.Plaintext {
		return nil, err
	}
	revocations, ofRevocations, err := l.backupRevocations(ctx, r, found.root, found.urls)
	if err != nil {
		return nil, err
	}
	l.awaitRoom(ctx, r, m.Split.Shards)
	if r.DryRun {
		response, err := l.dryRun(ctx, r, m, found)
		if err == nil {
			response.Warnings = append(response.Warnings, ofRevocations...)
		}
		return response, err
	}
	defer func() {
		if m != nil && m.Point != "" {
			go l.releaseUnlessOpened(r, found.urls)
		}
	}()
	warnings, unheld, err := l.holdPoint(ctx, r, found.root, found.urls)
	if err == nil && unheld && !r.WithoutHold && !r.VerifyOnly {
		warnings, err = l.mustHoldPoint(ctx, r, found.root, found.urls)
		unheld = false
	}
	if err != nil {
		return nil, err
	}
	warnings = append(warnings, ofRevocations...)

	defer l.planning.lockForRestore()()
	if response, err := l.attach(ctx, r, locate); response != nil || err != nil {
		return response, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r = proto.CloneOf(r)
	r.WithoutHold = false // the job has no use for it, and a coordinator of cluster version 4 could not read it

	if unheld && r.ReadyCopies < catalog.Copies { // a point that a prune may delete cannot stand in for a copy
		r.ReadyCopies, warnings = catalog.Copies, append(warnings, "since its point has no hold, the job opens tables only with three copies")
	}
	job := restore.NewJob(r, m.Digest[:], nodes, m.Split)
	if job.SubmittedMs = submitted.UnixMilli(); !r.VerifyOnly {
		job.Claims = catalog.Claims(r.Prefix, m.Tables)
	}
	job.Selection, job.Point = describeSelection(r, m), m.Point
	if l.versions.InUse() >= warningsVersion {
		job.Warnings, job.Unreadable = warnings, found.unreadable
	}
	if m.Missing.Count > 0 {
		job.BackupLacks = &api.MissingTables{Count: m.Missing.Count, Names: m.Missing.Names}
	}
	p, err := l.openJob(r, job, m, revocations)
	if err != nil {
		return nil, err
	}
	unlock := l.lock()
	job, _ = l.findJob(r, nil)
	l.Log.Info("a restore has begun", "job", job.Id, "tables", job.Tables, "shards", job.Shards, "bytes", job.Bytes)
	l.startRun(job.Number, m)
	l.releaseWhenDone(job)
	unlock()
	owned := m
	m = nil
	// If this fails, the run finishes the plan.
	if err := l.writePlan(job.Number, owned, p); err != nil {
		l.Log.Warn("a plan was interrupted", "job", job.Id, "error", err)
	}
	defer l.rlock()()
	return &api.RestoreResponse{Job: l.describe(job), Unreadable: found.unreadable, Warnings: warnings}, nil
}

// describeSelection records for the job's report which of the backup's tables it leaves out.
func describeSelection(r *api.RestoreRequest, m *manifest.Manifest) *api.Selection {
	const keptNames = 100
	excluded := int64(len(m.Excluded))
	return &api.Selection{
		Tables: r.Tables, Exclude: r.Exclude, Prefix: r.Prefix, GroupBy: r.GroupBy,
		BackupTables: m.BackupTables, NotSelected: m.BackupTables - int64(len(m.Tables)) - excluded,
		Excluded: excluded, ExcludedNames: m.Excluded[:min(excluded, keptNames)],
	}
}

// openJob checks a job's names, places its shards and records it after the backup's revocations. The caller holds the planning lock.
func (l *leader) openJob(r *api.RestoreRequest, job *pb.JobRecord, m *manifest.Manifest, revocations []*api.Revocation) (*scattered, error) {
	l.naming.Lock()
	defer l.naming.Unlock()
	namesRevision, _, err := l.checkNames(job, m.Tables)
	if err != nil {
		return nil, err
	}
	p, err := l.scatterAll(r, m.Split.Shards)
	if err != nil {
		return nil, err
	}
	if len(revocations) > 0 {
		if err := l.propose(revokeCommand(revocations)); err != nil {
			return nil, err
		}
	}
	job.ExemptNodes = p.absent
	commands, err := l.proposeAllButLast(catalog.OpenCommands(job, namesRevision), nil)
	if err != nil {
		return nil, err
	}
	return p, l.proposeOnce(r, commands[0])
}

// inspect reads and splits the manifest while every node tries the backup. It
// also returns the number of nodes that the split is for.
func (l *leader) inspect(ctx context.Context, r *api.RestoreRequest, found located) (m *manifest.Manifest, nodes int, err error) {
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
	group.Go(func() error { return l.checkAccess(ctx, r, found) })
	group.Go(func() (err error) {
		m, err = l.loadManifest(ctx, r, found, nodes)
		return err
	})
	if err = group.Wait(); err != nil && m != nil {
		l.closeManifest(m)
	}
	return m, nodes, err
}

// scattered is a placement of shards on the nodes that were usable at the time.
type scattered struct {
	nodes     []plan.Node
	absent    []string
	placement plan.Placement
}

// scatterAll is scatter for a job that has yet to be accepted, which is refused if it could not end balanced.
func (l *leader) scatterAll(r *api.RestoreRequest, shards []plan.Shard) (*scattered, error) {
	p, err := l.scatter(r, shards)
	if err == nil && !r.Emergency && !r.VerifyOnly {
		err = plan.CheckEven(shards, p.nodes)
	}
	return p, l.explainNoRoom(err)
}

func (l *leader) scatter(r *api.RestoreRequest, shards []plan.Shard) (*scattered, error) {
	unlock := l.rlock()
	p := &scattered{}
	p.nodes, p.absent = restore.Nodes(l.view, r)
	unlock()
	var err error
	if r.VerifyOnly {
		p.placement, err = plan.Deal(shards, p.nodes)
	} else {
		p.placement, err = plan.Scatter(shards, p.nodes, plan.ScatterOptions{ByCount: r.Policy.GetScatterByCount()})
	}
	return p, err
}
