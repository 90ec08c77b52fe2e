package restores

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/transport/access"
)

// defaultReadyCopies is how many replicas hold a table when it opens, unless the request says.
const defaultReadyCopies = 2

// planWait is how long Submit waits for a new job's plan to be written. The caller would otherwise see no progress while a long one loads.
const planWait = 10 * time.Second

// Check refuses a request that is wrong in itself, and normalizes any other.
func Check(r *api.RestoreRequest) error {
	if err := normalizeLocations(r); err != nil {
		return err
	}
	if r.ShardSize < 0 || r.RateLimit < 0 {
		return errors.New("sizes and rates cannot be negative")
	}
	r.ShardSize = min(r.ShardSize, plan.LargestShardSize)
	if r.KeepOld != "" && !r.Replace {
		return errors.New("only a restore that replaces tables has old ones to keep")
	}
	if err := checkInPlace(r); err != nil {
		return err
	}
	if r.Point != "" && r.AsOfUnixMs != 0 {
		return errors.New("a recovery point is chosen by its id or by a time, not both")
	}
	if r.Follow && (r.Point != "" || r.AsOfUnixMs != 0 || r.KeepOld != "" || r.VerifyOnly || r.GroupBy != "" || len(r.First) > 0) {
		return errors.New("a standby follows the newest point and opens all its tables at once, so it takes no point, time, order or groups, and neither keeps old tables nor only verifies")
	}
	if r.Follow && r.Replace && r.DryRun {
		return errors.New("a standby that replaces tables has no dry run; `longshore diff` shows what it would change")
	}
	if r.DiscardWrites && (!r.Follow || !r.Replace) {
		return errors.New("only a standby that replaces tables has writes to discard")
	}
	if r.VerifyOnly {
		if r.Replace || r.DryRun {
			return errors.New("a restore that only verifies cannot replace tables, and has no dry run")
		}
		if r.Prefix != "" || r.GroupBy != "" || r.ReadyCopies != 0 || r.Source != api.Source_SOURCE_AUTO || r.AllowMissingRevocations {
			return errors.New("a restore that only verifies opens no table, loads one copy and revokes nothing, so it takes no prefix, group_by, ready_copies, source or allow_missing_revocations")
		}
		r.ReadyCopies = catalog.Copies
	}
	if r.ReadyCopies = cmp.Or(r.ReadyCopies, defaultReadyCopies); r.ReadyCopies > catalog.Copies {
		return fmt.Errorf("tables can open with 1, 2 or 3 copies, not %d", r.ReadyCopies)
	}
	r.Token = jobs.TokenOrNew(r.Token)
	return jobs.CheckID(r.Id)
}

// checkInPlace is Check for the options of changing tables in place.
func checkInPlace(r *api.RestoreRequest) error {
	switch ranged := restore.Ranged(r); {
	case (ranged || r.MaxPauseMs != 0) && (!r.Replace || r.Follow || r.KeepOld != ""):
		return errors.New("a range of keys and a longest pause are only for a restore that replaces tables, and neither follows nor keeps the old ones")
	case ranged && r.MaxPauseMs < 0:
		return errors.New("a range of keys can only be changed in place, which needs a pause")
	case r.MaxPauseMs > math.MaxInt64/int64(time.Millisecond) || r.MaxPauseMs < -1:
		return errors.New("the longest pause is out of range")
	}
	return checkRange(r.Start, r.End)
}

func checkRange(start, end []byte) error {
	if len(end) > 0 && bytes.Compare(start, end) >= 0 {
		return errors.New("the range of keys is empty: its end must come after its start")
	}
	return nil
}

// A submission is a request that repeats no job, on its way to becoming one.
type submission struct {
	*Runner
	r         *api.RestoreRequest
	submitted time.Time
	found     located
	// m is nil until it has been read, and again once the job's run has it.
	m           *manifest.Manifest
	nodes       int               // that m is split for
	revocations []*api.Revocation // of the backup, which the catalog lacks
	warnings    []string
	standby     uint64 // the job for which it loads tables, or zero
	rewinds     bool   // the job is to begin by changing tables in place
	unheld      bool   // the backup is a recovery point, and could be held nowhere
}

// Submit opens a job for a request, or returns the job that it repeats. A dry run gets a plan and no job. The caller adds the
// job's description to the response.
//
// Nothing changes until the whole manifest has been checked, the nodes can read the backup, the names are free and the shards fit.
func (rn *Runner) Submit(ctx context.Context, r *api.RestoreRequest, submitted time.Time) (job *pb.JobRecord, response *api.RestoreResponse, err error) {
	locate := sync.OnceValues(func() (located, error) { return rn.locateBackup(ctx, r) })
	if job, response, err = rn.attach(ctx, r, locate); job != nil || err != nil {
		return job, response, err
	}
	s := &submission{Runner: rn, r: r, submitted: submitted}
	if s.found, err = locate(); err != nil {
		return nil, nil, err
	}
	defer s.end()
	s.found.suspects = new(suspects)
	err = s.admit(ctx)
	rot := rn.reportRot(ctx, r, s.found)
	if s.warnings = append(s.warnings, rot...); err != nil {
		return nil, nil, err
	}
	if r.Follow {
		if err := checkFollowable(s.found); err != nil {
			return nil, nil, err
		} else if !r.DryRun {
			return s.openStandby(ctx)
		}
	}
	if r.DryRun {
		if s.rewinds {
			response, err = s.dryRunInPlace(ctx)
		} else {
			response, err = rn.dryRun(ctx, r, s.m, s.found, nil)
		}
		if rot = append(rot, rn.reportRot(ctx, r, s.found)...); err == nil {
			response.Warnings, response.Plan.Notes = s.warnings, append(response.Plan.Notes, slices.Compact(rot)...)
		}
		return nil, response, err
	}
	defer func() {
		if s.m != nil && s.m.Point != "" {
			rn.Detach(func() { rn.releaseUnlessOpened(r, s.found.urls) })
		}
	}()
	if err := s.hold(ctx); err != nil {
		return nil, nil, err
	}
	ended := make(chan error, 2)
	parallel.Go(func() {
		ended <- rn.planInTurn(func() (err error) {
			if job, response, err = rn.attach(ctx, r, locate); job != nil || err != nil { // another command may have come first
				return err
			} else if err := ctx.Err(); err != nil {
				return err
			}
			var writePlan func()
			if job, writePlan, err = s.open(s.plan()); err != nil {
				return err
			}
			response = &api.RestoreResponse{Unreadable: s.found.unreadable, Warnings: s.warnings}
			defer time.AfterFunc(planWait, func() { ended <- nil }).Stop()
			writePlan()
			return nil
		})
	}, func(p *parallel.Panic) { // the job's run, if it has one, goes on with the plan
		jobs.LogPanic(rn.Log, p)
		ended <- p
	})
	err = <-ended
	if p, panicked := errors.AsType[*parallel.Panic](err); panicked {
		panic(p)
	}
	return job, response, err
}

// end closes the manifest, unless a job has it.
func (s *submission) end() {
	if s.m != nil {
		s.closeManifest(s.m)
	}
}

// admit reads the backup's manifest and revocations, and refuses a backup that the cluster cannot or may not read. It changes nothing.
func (s *submission) admit(ctx context.Context) error {
	var (
		reading parallel.Tasks
		revoked access.Revoked
		unread  []error
	)
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reading.Go(func() { revoked, unread = s.readRevocations(ctx, s.r, s.found) }) // which takes as many round trips as the manifest
	m, nodes, err := s.inspect(ctx, forPlacing(s.r, s.standby), s.found)
	if err != nil {
		return s.explainNoMatch(ctx, s.r, s.found, err)
	}
	s.m, s.nodes = m, nodes
	if err := s.checkGroupsWhole(); err != nil {
		return err
	}
	if err := s.CheckHasKey(); err != nil && !s.r.Plaintext {
		return err
	}
	reading.Wait()
	if s.revocations, s.warnings, err = s.newRevocations(ctx, s.r, revoked, unread); err != nil {
		return err
	}
	if s.rewinds, err = s.inPlace(); err == nil && !s.rewinds && (!s.r.Follow || !s.r.Replace) {
		s.awaitRoom(ctx, forPlacing(s.r, s.standby), m.Split.Shards)
	}
	return err
}

// hold holds a recovery point against prunes. It fails if it cannot, unless the request can do without.
func (s *submission) hold(ctx context.Context) error {
	warnings, unheld, err := s.holdPoint(ctx, s.r, s.found.root, s.found.urls)
	if err == nil && unheld && !s.r.WithoutHold && !s.r.VerifyOnly {
		warnings, err = s.mustHoldPoint(ctx, s.r, s.found.root, s.found.urls)
		unheld = false
	}
	s.warnings, s.unheld = append(warnings, s.warnings...), unheld
	return err
}

// plan returns the record of the new job.
func (s *submission) plan() *pb.JobRecord {
	r, m := proto.CloneOf(s.r), s.m
	r.WithoutHold = false                                             // the job has no use for it
	r.AllowMissingRevocations = r.AllowMissingRevocations && r.Follow // only a standby reads the lists again

	if s.unheld && r.ReadyCopies < catalog.Copies { // a point that a prune may delete cannot stand in for a copy
		r.ReadyCopies, s.warnings = catalog.Copies, append(s.warnings, "since its point has no hold, the job opens tables only with three copies")
	}
	job := restore.NewJob(r, m.Digest[:], s.nodes, m.Split)
	if job.SubmittedMs = s.submitted.UnixMilli(); !r.VerifyOnly {
		job.Claims = catalog.Claims(r.Prefix, m.Tables)
	}
	job.Selection, job.Point, job.Standby = describeSelection(r, int64(len(m.Tables)), m.BackupTables, m.Excluded), m.Point, s.standby
	job.Warnings, job.Unreadable = s.warnings, s.found.unreadable
	if m.Missing.Count > 0 {
		job.BackupLacks = &api.MissingTables{Count: m.Missing.Count, Names: m.Missing.Names}
	}
	if s.r = r; s.rewinds {
		withoutPlan(job)
	} else {
		r.MaxPauseMs = 0 // which earlier releases do not know
	}
	return job
}

// open records a job and starts its run. It returns the catalog's record, and the function that writes the plan. Both are called inside Plan.
func (s *submission) open(job *pb.JobRecord) (_ *pb.JobRecord, writePlan func(), _ error) {
	var p *scattered
	err := s.KeepNames(func() (err error) {
		p, err = s.openJob(s.r, job, s.m, s.revocations)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	var m *manifest.Manifest
	if !s.rewinds {
		m, s.m = s.m, nil
	}
	s.Read(func(v *health.View) {
		job, _ = findJob(v, s.r, nil)
		s.Log.Info("a restore has begun", "job", job.Id, "tables", job.Tables, "shards", job.Shards, "bytes", job.Bytes)
		s.startRun(v, job.Number, m)
		s.releaseWhenDone(job)
	})
	if s.rewinds {
		return job, func() {}, nil
	}
	return job, func() {
		if err := s.writePlan(job.Number, m, p); err != nil { // the run will finish it
			s.Log.Warn("a plan was interrupted", "job", job.Id, "error", err)
		}
	}, nil
}

// describeSelection records for the job's report which of the backup's tables it leaves out.
func describeSelection(r *api.RestoreRequest, selected, all int64, excludedNames []string) *api.Selection {
	const keptNames = 100
	excluded := int64(len(excludedNames))
	return &api.Selection{
		Tables: r.Tables, Exclude: r.Exclude, Prefix: r.Prefix, GroupBy: r.GroupBy,
		BackupTables: all, NotSelected: all - selected - excluded,
		Excluded: excluded, ExcludedNames: excludedNames[:min(excluded, keptNames)],
	}
}

// openJob checks a job's names, places its shards and records it after the backup's revocations.
func (rn *Runner) openJob(r *api.RestoreRequest, job *pb.JobRecord, m *manifest.Manifest, revocations []*api.Revocation) (*scattered, error) {
	namesRevision, _, err := rn.CheckNames(job, m.Tables)
	if err != nil {
		return nil, err
	}
	p := new(scattered)
	if job.Rewind == nil {
		if p, err = rn.scatterAll(forPlacing(r, job.Standby), m.Split.Shards); err != nil {
			return nil, err
		}
	}
	if len(revocations) > 0 {
		if err := rn.Propose(catalog.Revoke(revocations)); err != nil {
			return nil, err
		}
	}
	job.ExemptNodes = p.absent
	commands, err := rn.proposeAllButLast(catalog.OpenCommands(job, namesRevision), nil)
	if err != nil {
		return nil, err
	}
	return p, rn.ProposeOnce(r, commands[0])
}

// inspect reads and splits the manifest while every node tries the backup. It
// also returns the number of nodes that the split is for.
func (rn *Runner) inspect(ctx context.Context, r *api.RestoreRequest, found located) (m *manifest.Manifest, nodes int, err error) {
	if err := rn.Informed(ctx); err != nil {
		return nil, 0, err
	}
	var absent []string
	rn.Read(func(v *health.View) { nodes, absent = len(restore.Takers(v, r)), v.Absent() })
	if nodes < catalog.Copies {
		return nil, 0, fmt.Errorf("too few nodes: %d are live and a restore needs %d (away: %s); start or add nodes",
			nodes, catalog.Copies, units.Some(absent))
	}
	group, ctx := parallel.WithContext(ctx)
	group.Go(func() error { return rn.checkAccess(ctx, r, found) })
	group.Go(func() (err error) {
		m, err = rn.loadManifest(ctx, r, found, nodes, rn.leastRoom(r))
		return err
	})
	if err = group.Wait(); err != nil && m != nil {
		rn.closeManifest(m)
	}
	return m, nodes, err
}

// forPlacing returns the request by which a job's shards are placed. Those of a standby's load are placed as the standby's own would be.
func forPlacing(r *api.RestoreRequest, standby uint64) *api.RestoreRequest {
	if standby != 0 {
		r = proto.CloneOf(r)
		r.Follow = true
	}
	return r
}

// scattered is a placement of shards on the nodes that were usable at the time.
type scattered struct {
	nodes     []plan.Node
	absent    []string
	placement plan.Placement
}

// scatterAll is scatter for a job that has yet to be accepted, which is refused if it could not end balanced.
func (rn *Runner) scatterAll(r *api.RestoreRequest, shards []plan.Shard) (*scattered, error) {
	return rn.scatterBeside(r, shards, nil)
}

// scatterBeside is scatterAll as if so many more bytes were used on each node.
func (rn *Runner) scatterBeside(r *api.RestoreRequest, shards []plan.Shard, used map[string]int64) (*scattered, error) {
	p, err := rn.scatter(r, shards, used)
	if err == nil && !r.Emergency && !r.VerifyOnly {
		err = plan.CheckEven(shards, p.nodes)
	}
	return p, rn.explainNoRoom(err)
}

func (rn *Runner) scatter(r *api.RestoreRequest, shards []plan.Shard, used map[string]int64) (*scattered, error) {
	p := &scattered{}
	rn.Read(func(v *health.View) { p.nodes, p.absent = restore.Nodes(v, r) })
	for i, n := range p.nodes {
		p.nodes[i].Free = max(n.Free-used[n.Name], 0)
	}
	var err error
	if r.VerifyOnly {
		p.placement, err = plan.Deal(shards, p.nodes)
	} else {
		p.placement, err = plan.Scatter(shards, p.nodes, plan.ScatterOptions{ByCount: r.Policy.GetScatterByCount()})
	}
	return p, err
}
