package restores

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// attach returns the job that the request repeats, or nil if it is a new one. Another command's job
// stands for this request only if its success would mean what this request asks for: it restores the
// backup that is now at the request's URLs, which locate finds, and its tables are still there. That job then
// reads those URLs first.
func (rn *Runner) attach(ctx context.Context, r *api.RestoreRequest, locate func() (located, error)) (*pb.JobRecord, *api.RestoreResponse, error) {
	job, err := rn.findJob(r, nil)
	if job == nil && err == nil {
		found, _ := locate() // the caller reports a failure
		job, err = rn.findJob(r, found.digest)
	}
	switch {
	case job == nil || err != nil:
		return nil, nil, err
	case r.DryRun:
		return nil, nil, fmt.Errorf("job %s already restores this; `longshore job show %s` describes it", job.Id, job.Id)
	case rn.request(job).Token == r.Token:
		return job, &api.RestoreResponse{Warnings: job.Warnings, Unreadable: job.Unreadable}, nil
	}
	if r.Follow {
		return job, &api.RestoreResponse{Attached: true, Warnings: job.Warnings}, jobs.Get(rn, func(*health.View) error { return checkFollows(job, r) })
	}
	response, err := rn.join(ctx, job, r, locate)
	return job, response, err
}

// join has another command's job stand for r.
func (rn *Runner) join(ctx context.Context, job *pb.JobRecord, r *api.RestoreRequest, locate func() (located, error)) (*api.RestoreResponse, error) {
	if err := jobs.Get(rn, func(*health.View) error { return checkStandsFor(job, r) }); err != nil {
		return nil, err
	}
	found, err := locate()
	var (
		known          bool
		commands       []*pb.Command
		tooMany        error
		added, movedTo []string
	)
	rn.Read(func(*health.View) {
		isNew := func(url string) bool {
			return !slices.Contains(job.URLs(), url) && !slices.Contains(requestURLs(job.Request), url)
		}
		known = slices.Contains(job.URLs(), r.Url) && !slices.ContainsFunc(requestURLs(r), isNew) && (sameChoice(job.Request, r) || r.Point != "" && r.Point == job.Point)
		commands, tooMany = readFirst(job, found.urls...)
		added = slices.DeleteFunc(slices.Clone(found.urls), func(url string) bool { return slices.Contains(job.URLs(), url) || cannotGoOn(job) })
		if movedTo = added; len(added) == 0 && len(commands) > 0 && !cannotGoOn(job) { // it moves to mirrors that it already has
			movedTo = found.urls
		}
	})
	switch {
	case known && !r.VerifyOnly && errors.Is(err, fs.ErrNotExist): // the store says that no other backup has taken its place
	case err != nil:
		return nil, fmt.Errorf("cannot tell whether job %s restores the backup that is now at this URL; "+
			"`longshore job show %[1]s` describes it, and `longshore job wait %[1]s` follows it: %w", job.Id, err)
	case !bytes.Equal(found.digest, job.Digest):
		return nil, fmt.Errorf("job %s restores another backup than is now at this URL; choose another --id%s", job.Id, replaceWarning(r))
	case tooMany != nil:
		return nil, tooMany
	}
	if err := rn.checkStillRestored(job); err != nil {
		return nil, err
	}
	warnings, err := rn.holdAtAdded(ctx, job.Request, found.root, movedTo, found.urls, r.WithoutHold)
	if err != nil {
		return nil, err
	}
	ofRevocations, err := rn.adoptRevocationsAt(ctx, job.Request, located{urls: added, root: found.root}, r.AllowMissingRevocations)
	if warnings = append(warnings, ofRevocations...); err != nil {
		return nil, err
	}
	if r.Emergency {
		commands = append(commands, &pb.Command{Kind: &pb.Command_AllowEmergency{AllowEmergency: job.Number}})
	}
	if len(commands) > 0 {
		if err := rn.ProposeOnce(r, commands...); err != nil {
			return nil, err
		}
	}
	warnings = slices.Concat(job.Warnings, slices.DeleteFunc(warnings, func(w string) bool { return slices.Contains(job.Warnings, w) }))
	return &api.RestoreResponse{Attached: true, Warnings: warnings, Unreadable: found.unreadable}, nil
}

// checkStandsFor refuses another command's job, of the same selection, whose success would mean less than r asks for.
func checkStandsFor(job *pb.JobRecord, r *api.RestoreRequest) error {
	const advice = "follow it with `longshore job wait %[1]s`, or cancel it and restore what is left"
	switch {
	case r.VerifyOnly && !sameSet(job.URLs(), requestURLs(r)):
		return fmt.Errorf("job %s verifies other copies of the backup; choose another --id", job.Id)
	case r.VerifyOnly && job.State != pb.JobRecord_RUNNING:
		return fmt.Errorf("job %s has ended, and says nothing of the backup as it is now; choose another --id to verify it again, "+
			"or see the result with `longshore job show %[1]s`", job.Id)
	case int(r.ReadyCopies) > job.ReadyCopies() && job.State != pb.JobRecord_SUCCEEDED:
		return fmt.Errorf("job %s already restores this, with --ready-copies %d; "+advice, job.Id, job.ReadyCopies())
	case r.ShardSize != 0 && r.ShardSize != job.Request.ShardSize && r.ShardSize != job.ShardSize:
		return fmt.Errorf("job %s already restores this, with another --shard-size; "+advice, job.Id)
	case r.MaxPauseMs != 0 && restore.MaxPause(r) < restore.MaxPause(job.Request) && catalog.Rewinding(job):
		return fmt.Errorf("job %s already restores this, with a longer --max-pause; "+advice, job.Id)
	case r.MaxPauseMs < 0 && job.Rewind.GetTablesDone() > 0:
		return fmt.Errorf("job %s has changed tables in place; to load them anew, choose another --id%s", job.Id, replaceWarning(r))
	}
	return nil
}

// checkStillRestored refuses to repeat a job whose tables no longer have the names that it gave them.
func (rn *Runner) checkStillRestored(job *pb.JobRecord) error {
	layout, job := rn.Snapshot(job)
	if job.Request.VerifyOnly || job.State != pb.JobRecord_RUNNING && job.State != pb.JobRecord_SUCCEEDED {
		return nil
	}
	if gone := layout.DroppedOrRenamed(job); gone > 0 {
		return fmt.Errorf("%d of the %d tables of job %s have been dropped or renamed since it restored them; "+
			"follow the job with `longshore job wait %[3]s`, or name just those tables with --tables and choose another --id%[4]s",
			gone, max(job.Tables, job.Rewind.GetTables()), job.Id, replaceWarning(job.Request))
	}
	return nil
}

// replaceWarning follows the advice to choose another id, since a new id lifts the guard against replacing tables twice.
func replaceWarning(r *api.RestoreRequest) string {
	if !r.Replace {
		return ""
	}
	return " (with --replace, a new job replaces every table that it selects, which loses their later writes)"
}

// findJob returns the job with the request's token or id or, if it has no id, an unfinished job for the same tables
// that reads the request's URL, or a backup with the given digest. A job that verifies is found only by its id,
// since what it has read so far says nothing of the backup as it is now.
func (rn *Runner) findJob(r *api.RestoreRequest, digest []byte) (*pb.JobRecord, error) {
	return jobs.Try(rn, func(v *health.View) (*pb.JobRecord, error) { return findJob(v, r, digest) })
}

func findJob(v *health.View, r *api.RestoreRequest, digest []byte) (*pb.JobRecord, error) {
	if job := v.JobNamed(r.Id); job != nil && (!catalog.Refused(job) || job.Request.Token == r.Token) {
		if !sameSelection(job, r) {
			return nil, fmt.Errorf("job %s exists with another selection, grouping or replacement, or is no restore; choose another --id%s", r.Id, replaceWarning(r))
		}
		return job, nil
	}
	var same *pb.JobRecord
	for _, job := range v.Jobs() {
		if job.Request.GetToken() == r.Token {
			return job, nil
		}
		if mayRepeat(job, r) && (slices.Contains(job.URLs(), r.Url) || digest != nil && bytes.Equal(job.Digest, digest)) {
			same = job
		}
	}
	return same, nil
}

// mayRepeat reports whether r, which names no job, repeats an unfinished restore if it names a copy of that job's backup.
func mayRepeat(job *pb.JobRecord, r *api.RestoreRequest) bool {
	unfinished := job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED
	return r.Id == "" && !r.VerifyOnly && unfinished && sameSelection(job, r)
}

func sameChoice(a, b *api.RestoreRequest) bool {
	return a.Point == b.Point && a.AsOfUnixMs == b.AsOfUnixMs
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Compact(slices.Sorted(slices.Values(a))), slices.Compact(slices.Sorted(slices.Values(b))))
}

func sameSelection(job *pb.JobRecord, b *api.RestoreRequest) bool {
	a := job.Request
	return a != nil && job.Standby == 0 && a.Follow == b.Follow && a.GroupBy == b.GroupBy && a.Replace == b.Replace && a.KeepOld == b.KeepOld && a.VerifyOnly == b.VerifyOnly &&
		bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End) && catalog.Selects(job, b.Prefix, b.Tables, b.Exclude)
}
