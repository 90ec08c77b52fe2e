package backups

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A standby's promotion is an operator's word, like --take-over, for the repository that it has followed.

// TakeOverFrom makes the cluster the owner of a repository. It fails with [repository.ErrNotOwner] if a third cluster owns it.
func (rn *Runner) TakeOverFrom(ctx context.Context, url string, key *backup.Key, source string) error {
	return jobs.UseStore(ctx, url, objstore.Options{Dial: rn.Dial, Existing: "."}, func(store objstore.RetryingStore) error {
		author := rn.follower(url)
		s, err := repository.ReadState(ctx, repository.Recent(store))
		if err == nil {
			err = s.InferTerms(ctx, store, key)
		}
		if err != nil {
			return err
		} else if owner := s.OwnerCluster(); owner != source && owner != author.Cluster {
			return fmt.Errorf("%w: cluster %s has taken it over", repository.ErrNotOwner, owner)
		}
		return author.TakeOver(ctx, store, key, s.Owner())
	})
}

func (rn *Runner) follower(url string) repository.Author {
	author := rn.Author(url)
	author.Follows = true
	return author
}

// NoteOriginal has the cluster count as the one to which a promotion is about to be said, and no later copy of its disks.
func (rn *Runner) NoteOriginal() error {
	if rn.isListed(rn.Lock) {
		return nil
	}
	return rn.noteLocks(true)
}

// promotedFrom returns a standby that could not take a repository over when it was promoted, and the tenure that it had followed.
// That is empty if there is none, or if the cluster no longer has a table that the promotion opened.
func (rn *Runner) promotedFrom(url string) (standby uint64, tenure string) {
	rn.Read(func(v *health.View) {
		for _, job := range v.Jobs() {
			if f := job.Following; f != nil && catalog.Promoted(job) && catalog.TakesOver(job) && slices.Contains(job.URLs(), url) {
				standby, tenure = job.Number, f.Owner
			}
		}
	})
	if tenure == "" || !rn.servesTableOf(standby) {
		return 0, ""
	}
	return standby, tenure
}

// usePromotion takes a repository over for such a standby, unless the owner has changed since.
// That works once, as a copy may bring the source's tenure back.
func (rn *Runner) usePromotion(ctx context.Context, store repository.Store, url string, key *backup.Key) error {
	standby, from := rn.promotedFrom(url)
	if from == "" || !rn.isOriginal() {
		return nil
	}
	if err := rn.follower(url).TakeOver(ctx, store, key, from); err != nil && !errors.Is(err, repository.ErrNotOwner) { // the job will say who owns it
		return err
	}
	return rn.Propose(&pb.Command{Kind: &pb.Command_StepStandby{StepStandby: &pb.StepStandby{Job: standby, Step: &pb.StepStandby_Owner{}}}})
}

// servesTableOf reports whether the cluster still has a table that a standby has opened, or that rollbacks have made of one.
// A rollback in place keeps the table's id. One that swaps it counts only until a restore may have made such a table anew.
func (rn *Runner) servesTableOf(number uint64) bool {
	var first, last uint64
	rollbacks := map[uint64]bool{} // for each, whether it can only have replaced the standby's tables
	rn.Read(func(v *health.View) {
		var standby *pb.JobRecord
		refilled := false
		for _, job := range v.Jobs() {
			switch {
			case job.Number == number:
				standby, first, last = job, job.FirstTable, job.Following.LastTable
			case standby == nil || job.Request == nil || job.Following != nil || job.Standby != 0 || job.Request.Prefix != "":
			case job.TablesReplaced > 0:
				rollbacks[job.Number] = !refilled && catalog.ShareURL(job, standby)
			case job.TablesDone > 0 && !job.Request.VerifyOnly:
				refilled = true
			}
		}
	})
	for t := range rn.servingTables() {
		if proven, rolledBack := rollbacks[t.Job]; t.Job == number || proven || rolledBack && first <= t.Id && t.Id <= last {
			return true
		}
	}
	return false
}

// AddPointsNow has each standing backup add a point without waiting for its interval. After a freeze has ended,
// that takes the place of a point which says that it has every write.
func (rn *Runner) AddPointsNow(v *health.View) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, job := range v.RunningBackups() {
		if r := rn.runs[job.Number]; r != nil && triesPoints(job) {
			r.wanted = max(r.wanted, job.Backup.Attempt+1)
		}
	}
}
