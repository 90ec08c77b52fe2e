package coordinator

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	maxJobID      = 128
	reportTimeout = 2 * time.Second
)

func checkJobID(id string) error {
	if len(id) > maxJobID || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return fmt.Errorf("a job's id is text of up to %d bytes, with no control characters", maxJobID)
	}
	return nil
}

// normalizeURL refuses a plain path, which would be relative to the coordinator's folder and not the caller's.
func normalizeURL(url string) (string, error) {
	if !strings.Contains(url, "://") {
		return "", errors.New("the backup's URL must begin with s3://, gs://, azblob:// or file://")
	}
	return objstore.Normalize(url)
}

// describe returns a job's status. The caller holds the lock.
func (l *leader) describe(job *pb.JobRecord) *api.Job {
	describe := l.describeRestore
	if job.Backup != nil {
		describe = l.describeBackup
	}
	status := describe(job)
	status.Digest, status.EndedUnixMs, status.Selection = cmp.Or(status.Digest, hex.EncodeToString(job.Digest)), job.EndedMs, selectionOf(job)
	status.Prefer, status.Url = job.Prefer, objstore.Typed(status.Url)
	if job.Point != "" && (job.Backup == nil || job.State == pb.JobRecord_SUCCEEDED) {
		status.Point, status.AsOfUnixMs = job.Point, repository.TimeOf(job.Point).UnixMilli()
	}
	status.Reason, status.Bottleneck = sendable(status.Reason), sendable(status.Bottleneck)
	if job.State == pb.JobRecord_RUNNING {
		status.Warnings = append(l.networkWarnings(), l.storeWarnings()...)
		if held := l.view.SpaceHeldByBackups(); held != "" {
			status.Warnings = append(status.Warnings, held)
		}
	}
	if status.Ended() { // until then, Warnings has only what is so now
		for _, warning := range slices.Concat(job.Warnings, job.Unreadable) {
			status.Warnings = append(status.Warnings, "when the job began: "+warning)
		}
	}
	return status
}

// sendable mends an error's words for a message. They may quote a path that is not UTF-8, which protobuf refuses.
func sendable(text string) string { return strings.ToValidUTF8(text, "?") }

func (l *leader) describeRestore(job *pb.JobRecord) *api.Job {
	var notes restore.Notes
	if run := l.runs[job.Number]; run != nil {
		notes = run.notes
	}
	status := restore.Progress(l.view, job, notes)
	status.Ranks, status.Locations = restore.Ranks(job), describeLocations(job)
	if job.State == pb.JobRecord_FAILED && job.GroupsFailed > 0 {
		status.Reason = fmt.Sprintf("%d of %d groups stay hidden, so %s", job.GroupsFailed, job.Groups, status.Reason)
	}
	if job.State == pb.JobRecord_CANCELLED && job.TablesFailed > 0 {
		status.Reason = strings.TrimPrefix(fmt.Sprintf("%s; %d of %d tables had failed: %s; `longshore job tables %s --failed` lists them",
			status.Reason, job.TablesFailed, job.Tables, strings.Join(job.Damage, "; "), job.Id), "; ")
	}
	if job.State == pb.JobRecord_CANCELLED && restore.Outdated(job) {
		status.Reason = "an earlier release began its plan, which this one cannot finish; it restored nothing, so start the restore again"
	}
	return status
}

// job returns the confirmed leader and one of its jobs.
func (c *coordinator) job(ctx context.Context, id string) (*leader, *pb.JobRecord, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, nil, err
	}
	job, err := l.jobNamed(id)
	return l, job, err
}

func (l *leader) jobNamed(id string) (*pb.JobRecord, error) {
	defer l.rlock()()
	job := l.view.JobNamed(id)
	if job == nil {
		return nil, api.Errorf(api.Reason_REASON_NO_SUCH_JOB, "no such job %q; `longshore jobs` lists them", id)
	}
	return job, nil
}

// GetJob implements api.AdminServer.
func (c *coordinator) GetJob(ctx context.Context, r *api.GetJobRequest) (*api.Job, error) {
	l, job, err := c.job(ctx, r.Id)
	if err != nil {
		return nil, err
	}
	wait, cancel := context.WithTimeout(ctx, time.Duration(r.WaitMs)*time.Millisecond)
	defer cancel()
	if err := l.await(wait, func() bool { return job.State != pb.JobRecord_RUNNING }); err != nil && wait.Err() == nil {
		return nil, err
	}
	if err := l.awaitProgress(ctx); err != nil {
		return nil, err
	}
	defer l.rlock()()
	return l.describe(job), nil
}

// awaitProgress gives a new leader a moment to hear what the nodes have loaded, so that no job seems to go back.
func (l *leader) awaitProgress(ctx context.Context) error {
	wait, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	unknown := func(job *pb.JobRecord) bool { return !l.view.KnowsProgress(job) }
	if err := l.await(wait, func() bool { return !slices.ContainsFunc(l.view.Running(), unknown) }); wait.Err() == nil {
		return err
	}
	return nil // a low figure is better than none
}

// ListJobs implements api.AdminServer.
func (c *coordinator) ListJobs(ctx context.Context, r *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	l, err := c.confirmedUnless(ctx, r.AcceptUnconfirmed)
	if err != nil {
		return nil, err
	}
	if r.From != math.MaxUint64 { // with which a command asks for the revision alone
		if err := l.awaitProgress(ctx); err != nil {
			return nil, err
		}
	}
	return l.describeJobs(r.From), nil
}

// describeJobs returns a page of the jobs, beginning at a job's number.
func (l *leader) describeJobs(from uint64) *api.ListJobsResponse {
	defer l.rlock()()
	page, size := &api.ListJobsResponse{Revision: l.view.Revision()}, 0
	for _, job := range l.view.Jobs() {
		if size > messageBytes {
			page.Next = job.Number
			break
		}
		if job.Number >= from {
			described := l.describe(job)
			page.Jobs, size = append(page.Jobs, described), size+proto.Size(described)
		}
	}
	return page
}

// ControlJob implements api.AdminServer.
func (c *coordinator) ControlJob(ctx context.Context, r *api.ControlJobRequest) (*api.Job, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := backup.CompileGlobs(r.First); err != nil {
		return nil, invalid(err)
	}
	r.Token = tokenOrNew(r.Token)
	return once(ctx, l, r, func() (*api.Job, error) {
		job, err := l.jobNamed(r.Id)
		var warnings []string
		if err == nil {
			warnings, err = l.checkResumeFrom(ctx, job, r)
		}
		if err != nil {
			return nil, err
		}
		if job.Backup != nil {
			return l.controlBackup(ctx, job, r)
		}
		described, err := l.controlRestore(ctx, job, r)
		if err == nil {
			described.Warnings = append(described.Warnings, warnings...)
		}
		return described, err
	})
}

func (l *leader) controlRestore(ctx context.Context, job *pb.JobRecord, r *api.ControlJobRequest) (*api.Job, error) {
	var err error
	switch r.Action {
	case api.ControlJobRequest_ACTION_RESUME:
		err = l.informed(ctx)
	case api.ControlJobRequest_ACTION_FIRST, api.ControlJobRequest_ACTION_UNDO_FIRST:
		err = l.awaitPlan(ctx, job)
	}
	if err == nil {
		err = l.changeOnce(r, func() ([]*pb.Command, error) { return l.control(job, r) })
	}
	if err == nil && r.Action == api.ControlJobRequest_ACTION_CANCEL {
		err = l.await(ctx, func() bool { return job.State == pb.JobRecord_CANCELLED })
		l.awaitReports(ctx, job)
	}
	defer l.lock()()
	if job.State == pb.JobRecord_RUNNING {
		l.startRun(job.Number, nil)
	}
	if err != nil {
		return nil, err
	}
	return l.describe(job), nil
}

// awaitReports gives the tables that a cancel has kept a moment to be reported, so that its answer counts them.
func (l *leader) awaitReports(ctx context.Context, job *pb.JobRecord) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_ = l.await(ctx, func() bool { return !l.view.Reporting(job) }) // the cancel stands either way
}

// awaitPlan waits until a job's shards exist, so that there is something to reorder.
func (l *leader) awaitPlan(ctx context.Context, job *pb.JobRecord) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	err := l.await(ctx, func() bool { return catalog.Planned(job) || job.State != pb.JobRecord_RUNNING })
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("job %s has not finished its plan; `longshore job show %[1]s` says why", job.Id)
	}
	return err
}

func (l *leader) control(job *pb.JobRecord, r *api.ControlJobRequest) ([]*pb.Command, error) {
	switch r.Action {
	case api.ControlJobRequest_ACTION_RESUME:
		defer l.rlock()()
		return l.resume(job, r.From)
	case api.ControlJobRequest_ACTION_FIRST:
		layout, job := l.snapshot(job)
		return l.proposeAllButLast(restore.First(layout, job, r.First))
	case api.ControlJobRequest_ACTION_UNDO_FIRST:
		layout, job := l.snapshot(job)
		return l.proposeAllButLast(restore.UndoFirst(layout, job, r.First))
	}
	return plainControl(job, r)
}

// snapshot returns the catalog's layout and a copy of a job's record, for work that is too long to do under the lock.
func (l *leader) snapshot(job *pb.JobRecord) (*catalog.Catalog, *pb.JobRecord) {
	defer l.lock()()
	return l.view.Layout(), proto.CloneOf(job)
}

// proposeAllButLast commits commands one by one, unless err is set, and returns the last for the caller to commit under its token.
func (l *leader) proposeAllButLast(commands []*pb.Command, err error) ([]*pb.Command, error) {
	for ; err == nil && len(commands) > 1; commands = commands[1:] {
		err = l.propose(commands[0])
	}
	return commands, err
}

func plainControl(job *pb.JobRecord, r *api.ControlJobRequest) ([]*pb.Command, error) {
	if r.RateLimit < 0 {
		return nil, invalid(errors.New("a rate cannot be negative"))
	}
	control := &pb.ControlJob{Job: job.Number, Action: r.Action, RateLimit: r.RateLimit, Prefer: r.Prefer, InPieces: true}
	return []*pb.Command{{Kind: &pb.Command_ControlJob{ControlJob: control}}}, nil
}
