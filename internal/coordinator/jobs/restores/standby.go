package restores

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// This file has what operators do with a standby. The catalog's standbys.go says what a standby is.

// fromCopyVersion is the first cluster version whose catalog records that a promotion may use a copy, or needs a frozen point.
const fromCopyVersion = 7

// checkFollowable refuses a backup that no standby can apply.
func checkFollowable(found located) error {
	if found.point == "" {
		return errors.New("only a repository can be followed, and this is a single backup; make one with `longshore backup --repo URL --every 1m`")
	}
	return nil
}

// openStandby records a standby, unless its first load would be refused.
func (s *submission) openStandby(ctx context.Context) (*pb.JobRecord, *api.RestoreResponse, error) {
	job := &pb.JobRecord{
		Id: s.r.Id, Request: s.r, RateLimit: s.r.RateLimit, Prefer: s.r.Prefer, SubmittedMs: s.submitted.UnixMilli(),
		Following: &pb.Following{Source: s.found.root.Point.Cluster},
	}
	warnings, err := s.standbyWarnings(ctx)
	if err != nil {
		return nil, nil, err
	}
	job.Warnings = warnings // for a repeat of the command, if this answer is lost
	response := &api.RestoreResponse{Unreadable: s.found.unreadable, Warnings: warnings}
	err = s.planInTurn(func() error {
		if repeated, attached, err := s.attach(ctx, s.r, func() (located, error) { return s.found, nil }); repeated != nil || err != nil {
			job, response = repeated, attached
			return err
		}
		if _, _, err := s.CheckNames(job, s.m.Tables); err != nil {
			return err
		}
		if s.r.Replace { // it needs no room for the tables that the cluster has
			if err := s.checkNotServing(); err != nil {
				return err
			}
		} else if _, err := s.scatterAll(s.r, s.m.Split.Shards); err != nil {
			return err
		}
		if err := s.ProposeOnce(s.r, &pb.Command{Kind: &pb.Command_OpenStandby{OpenStandby: job}}); err != nil {
			return err
		}
		s.Read(func(v *health.View) {
			job, _ = findJob(v, s.r, nil)
			s.startFollowers(v)
		})
		return nil
	})
	return job, response, err
}

// checkNotServing refuses to make a standby of the cluster that has last taken the repository's place, as after a wrong --cluster.
func (s *submission) checkNotServing() error {
	const advice = "so there is nothing to follow; check --cluster, or first run `longshore backup --repo` on the cluster that serves now"
	own, newest := s.clusterID(), s.found.root.Point
	if newest.Cluster == own {
		return errors.New("the repository's newest point is this cluster's own, " + advice)
	} else if s.found.home.OwnerCluster() == own {
		return errors.New("this cluster owns the repository, " + advice)
	}
	if s.r.DiscardWrites && s.hasReplacedOwner(s.found) { // the old cluster may be serving again, so only writes that would be lost count
		return errors.New("this cluster was promoted in place of the repository's owner, which has not followed it since; check --cluster, " +
			"or if that cluster serves now, save this one's writes with `longshore freeze` and `longshore backup --to URL`, and leave out --discard-writes")
	}
	return nil
}

// standbyWarnings says what an operator would otherwise learn only at the promotion.
func (s *submission) standbyWarnings(ctx context.Context) (warnings []string, err error) {
	if s.r.Replace {
		warnings, err = s.describeUnlisted(ctx)
	}
	if !s.found.atHome {
		warnings = append(warnings, "the source adds its points at none of the URLs that have answered, so they may lag, and a promotion from them needs --from-copy")
	} else if !s.found.home.IsProvenHome() {
		warnings = append(warnings, "the source runs an earlier release, so nothing proves that it adds its points at this URL; "+
			"if this is a replica, let it catch up before you promote")
	}
	return warnings, err
}

// notAtHome is the refusal of a promotion that cannot show its point to be the source's last.
func notAtHome(job *pb.JobRecord) error {
	return fmt.Errorf("job %s reads only copies of the repository, or reads it under another URL than the source's, so it may lack later points, even if the source is frozen; "+
		"finish any copy, and then open its newest point with `longshore job promote %[1]s --from-copy`", job.Id)
}

// checkFollows refuses to let a standby of the same selection stand for r, unless it is following r's repository.
func checkFollows(job *pb.JobRecord, r *api.RestoreRequest) error {
	switch stage := job.Following.Stage; {
	case !sameSet(job.URLs(), requestURLs(r)):
		return fmt.Errorf("job %s follows other URLs; `longshore job show %[1]s` describes it", job.Id)
	case stage != pb.Following_FOLLOWING:
		return fmt.Errorf("job %s has been promoted or discarded, and follows no more; `longshore job show %[1]s` describes it", job.Id)
	case job.State != pb.JobRecord_RUNNING:
		return fmt.Errorf("job %s was cancelled, and has kept its tables; go on from those with `longshore job resume %[1]s`", job.Id)
	}
	return nil
}

// ControlStandby promotes, cancels or steers a standby. It waits for the tables to be gone after a discard, and for nothing else.
func (rn *Runner) ControlStandby(ctx context.Context, job *pb.JobRecord, r *api.ControlJobRequest) error {
	promote, cancel := r.Action == api.ControlJobRequest_ACTION_PROMOTE, r.Action == api.ControlJobRequest_ACTION_CANCEL
	if r.RateLimit < 0 || (r.Now || r.Rehearsal || r.FromCopy || r.Frozen) && !promote || r.Force && !r.Now || r.Frozen && r.Now || r.Discard && !cancel {
		return api.Errorf(api.Reason_REASON_INVALID, "a rate cannot be negative, and each option needs its own action")
	}
	if r.Frozen && rn.Versions.InUse() < fromCopyVersion {
		return api.Errorf(api.Reason_REASON_REFUSED, "--frozen needs `longshore upgrade finish` on this cluster, and nothing was done; "+
			"or run `longshore job promote %s`, and move the applications only if its Source line says frozen", job.Id)
	}
	control := &api.ControlJobRequest{
		Action: r.Action, RateLimit: r.RateLimit, Prefer: r.Prefer, Now: r.Now, Force: r.Force, Rehearsal: r.Rehearsal, Discard: r.Discard, Frozen: r.Frozen,
	}
	control.FromCopy = r.FromCopy && rn.Versions.InUse() >= fromCopyVersion
	err := rn.ChangeOnce(r, func() ([]*pb.Command, error) {
		var err error
		_, was := rn.Snapshot(job)
		switch {
		case promote && was.State == pb.JobRecord_SUCCEEDED && jobs.Get(rn, (*health.View).FrozenSince) > was.EndedMs:
			err = fmt.Errorf("job %s was promoted earlier, at point %s, and nothing was done now; the cluster has been frozen since, and may lack later writes, "+
				"so follow the repository anew, or run `longshore unfreeze` to serve what it has", was.Id, was.Point)
		case promote && !r.Now && was.State == pb.JobRecord_SUCCEEDED && !was.Following.Now && was.Following.Rehearsal == r.Rehearsal: // the catalog refuses other flags
			err = rn.checkStillNewest(ctx, was)
		case !promote || r.Rehearsal || catalog.Promoted(was):
		case !r.Now && !r.FromCopy && restore.FollowsCopies(was):
			err = notAtHome(was)
		default:
			err = rn.owner.NoteOriginal()
		}
		if err != nil {
			return nil, err
		}
		if promote {
			rn.allowCopy(was, r.FromCopy && !control.FromCopy)
		}
		return []*pb.Command{stepOf(job, &pb.StepStandby{Step: &pb.StepStandby_Control{Control: control}})}, nil
	})
	if _, now := rn.Snapshot(job); err == nil && r.Force && catalog.Patching(now) {
		rn.Go(job.Number, func() { rn.forceOnceStuck(job, now.Following, control) })
	}
	if rn.Read(rn.startFollowers); err != nil || !cancel {
		return err
	}
	return rn.Await(ctx, func(v *health.View) bool { return !v.Removing(job) && job.Following.Stage != pb.Following_DISCARDING })
}

// forceOnceStuck gives up the patch that a forced promotion waits for if it cannot be finished, and repeats the order, which then
// opens the tables. It waits while the job is paused, and ends with the patch, the job or a later promotion.
func (rn *Runner) forceOnceStuck(job *pb.JobRecord, ordered *pb.Following, control *api.ControlJobRequest) {
	var stuck bool
	err := rn.Await(rn.Context(), func(*health.View) bool {
		f := job.Following
		waits := job.State == pb.JobRecord_RUNNING && f.Stage == pb.Following_CATCHING_UP && f.Promotions == ordered.Promotions && f.Patch == ordered.Patch
		stuck = waits && !job.Held && rn.cannotFinishPatch(job)
		return stuck || !waits
	})
	// The first is refused if the patch has been finished meanwhile.
	if err == nil && stuck && rn.Propose(stepOf(job, &pb.StepStandby{Step: &pb.StepStandby_LosePatch{LosePatch: ordered.Patch}})) == nil {
		_ = rn.Propose(stepOf(job, &pb.StepStandby{Step: &pb.StepStandby_Control{Control: control}})) // the job then says why it waits
	}
}

// cannotFinishPatch reports whether a standby's committed patch has been held up for long, as by disks that another program has filled.
func (rn *Runner) cannotFinishPatch(job *pb.JobRecord) bool {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	f := rn.followers[job.Number]
	return catalog.Patching(job) && f != nil && f.notes.Phase == "patch" && f.notes.Obstacle != "" && time.Since(f.notes.Moved) >= restore.StuckPatchTime
}

// allowCopy notes whether a standby's next promotion may open the newest point of a copy.
func (rn *Runner) allowCopy(job *pb.JobRecord, allowed bool) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	delete(rn.fromCopy, job.Number)
	if allowed {
		rn.fromCopy[job.Number] = job.Following.Promotions + 1
	}
}

// checkStillNewest refuses to repeat a promotion that has ended, unless that opened the last point which another cluster has added.
func (rn *Runner) checkStillNewest(ctx context.Context, job *pb.JobRecord) error {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	done := fmt.Sprintf("job %s was promoted earlier, at point %s, and nothing was done now", job.Id, job.Point)
	newest, err := rn.locateAmong(ctx, job.Request, repository.Choice{}, rn.identify(ctx, job.Request, repository.Choice{}), true)
	if err != nil {
		return fmt.Errorf("%s; whether that is still the newest cannot be told: %w", done, err)
	}
	if newest.point != job.Point && newest.point != "" && newest.root.Point.Cluster != rn.clusterID() {
		return fmt.Errorf("%s; the repository has the later point %s, which this cluster lacks, so follow it anew", done, newest.point)
	}
	return nil
}

func stepOf(job *pb.JobRecord, step *pb.StepStandby) *pb.Command {
	step.Job = job.Number
	return &pb.Command{Kind: &pb.Command_StepStandby{StepStandby: step}}
}

func (rn *Runner) describeStandby(v *health.View, job *pb.JobRecord) *api.Job {
	var notes restore.StandbyNotes
	parallel.Locked(&rn.mu, func() {
		if f := rn.followers[job.Number]; f != nil {
			notes = f.notes
		}
	})
	if load := v.UnfinishedLoad(job); load != nil {
		notes.Load = rn.Describe(v, load)
	}
	point := restore.ShownPoint(job)
	if notes.Newest != "" && point != "" {
		notes.Behind = repository.TimeOf(notes.Newest).Sub(repository.TimeOf(point))
	}
	status := restore.StandbyProgress(v, job, notes)
	status.Locations = describeLocations(job)
	if jobs.Complete(status, job); point != job.Point {
		status.Point, status.AsOfUnixMs, status.Following.Frozen = point, repository.TimeOf(point).UnixMilli(), false
	}
	return status
}
