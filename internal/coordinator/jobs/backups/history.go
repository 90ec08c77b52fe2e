package backups

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// historyVersion is the cluster version from which backups keep a history in their repository.
const historyVersion = 5

// author describes the cluster to the job's repository.
func (r *run) author() repository.Author { return r.authorOf(r.job.Backup) }

func (rn *Runner) authorOf(b *pb.BackupRecord) repository.Author {
	upgrading := rn.Versions.InUse() < historyVersion
	// The claim comes before the first attempt, except during an upgrade, when only the first point makes it.
	unclaimed := b.Attempt == 0 || upgrading && !catalog.HasPoints(b)
	return repository.Author{
		Cluster: rn.clusterID(), URL: b.Request.Url, Ledger: historyLedger{rn}, Terms: &rn.historyTerms,
		TakeOver: b.Request.TakeOver && unclaimed, TakeOverFrom: b.TakeOverFrom, Upgrading: upgrading,
		EarlyTakeOver: b.Request.TakeOver && b.TakeOverFrom == "" && !catalog.HasPoints(b),
	}
}

// noteOwner records in a new job from whom it may take its repository over.
func (rn *Runner) noteOwner(ctx context.Context, store repository.Store, b *pb.BackupRecord, key *backup.Key) error {
	if !b.Request.Repository || !b.Request.TakeOver || rn.Versions.InUse() < historyVersion {
		return nil
	}
	s, err := repository.ReadState(ctx, store)
	if err == nil {
		b.TakeOverFrom, err = s.Owner(ctx, store, key)
	}
	return err
}

// checkStillOwner refuses to answer a new take-over with a running job that has used its own, and has been replaced since.
func (rn *Runner) checkStillOwner(ctx context.Context, job *pb.JobRecord, r *api.BackupRequest) error {
	if !r.Repository || !r.TakeOver {
		return nil
	}
	_, job = rn.Snapshot(job)
	author := rn.authorOf(job.Backup)
	if job.State != pb.JobRecord_RUNNING || job.Backup.Request.Token == r.Token || author.TakeOver || author.EarlyTakeOver {
		return nil
	}
	return rn.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		if owns, err := (repository.Addition{Store: store, Key: rn.KeyFor(r.Plaintext), Author: author}).Owns(ctx); owns || err != nil {
			return err
		}
		return fmt.Errorf("job %s has used its --take-over, and this cluster has lost the repository since; "+
			"if it has the right data, run `longshore job cancel %[1]s` and repeat the command, with a new --id if it has one", job.Id)
	})
}

// historyLedger is the catalog as a [repository.Ledger].
type historyLedger struct{ *Runner }

func (rn historyLedger) term(id string) *pb.HistoryPosition {
	return jobs.Get(rn, func(v *health.View) *pb.HistoryPosition {
		return v.HistoryTerm(id)
	})
}

func (rn historyLedger) save(p *pb.HistoryPosition) error {
	return rn.Propose(&pb.Command{Kind: &pb.Command_RecordHistory{RecordHistory: p}})
}

func (rn historyLedger) Record(p repository.Position) error {
	return rn.save(&pb.HistoryPosition{Term: p.Term, Entries: p.Entries})
}

func (rn historyLedger) Recorded(p repository.Position) bool {
	known := rn.term(p.Term)
	return known.GetSurrendered() < p.Entries && p.Entries <= known.GetEntries()
}

func (rn historyLedger) Began(term string) bool { return rn.term(term) != nil }

func (rn historyLedger) Surrender(p repository.Position) error {
	if known := rn.term(p.Term); known == nil || known.Surrendered >= p.Entries {
		return nil
	}
	return rn.save(&pb.HistoryPosition{Term: p.Term, Surrendered: p.Entries})
}

const departuresPrefix = "left-"

// departures names a term whose entries count the cluster's departures from a URL, and its returns. The two alternate.
func departures(url string) string {
	return fmt.Sprintf("%s%.8x", departuresPrefix, sha256.Sum256([]byte(url)))
}

func (rn historyLedger) HasLeft(url string) bool { return rn.term(departures(url)).GetEntries()%2 == 1 }

func (rn historyLedger) HasLeftAny() bool {
	return jobs.Get(rn, func(v *health.View) bool {
		return slices.ContainsFunc(v.HistoryTerms(), func(p *pb.HistoryPosition) bool {
			return strings.HasPrefix(p.Term, departuresPrefix) && p.Entries%2 == 1
		})
	})
}

func (rn historyLedger) SetLeft(url string, left bool) error {
	count := rn.term(departures(url)).GetEntries()
	if hasLeft := count%2 == 1; hasLeft == left {
		return nil
	}
	return rn.save(&pb.HistoryPosition{Term: departures(url), Entries: count + 1})
}

func (rn historyLedger) Restored(point string) bool {
	return jobs.Get(rn, func(v *health.View) bool {
		return slices.ContainsFunc(v.Jobs(), func(job *pb.JobRecord) bool {
			return job.Point == point && tablesLeftOf(v, job) > 0 && job.Tables == job.Selection.GetBackupTables() && job.BackupLacks == nil
		})
	})
}

func (rn historyLedger) Sources() []string {
	return jobs.Get(rn, func(v *health.View) (points []string) {
		for _, job := range v.Jobs() {
			if left := tablesLeftOf(v, job); left > 0 && (job.Request.Prefix == "" || left == v.TableCount()) {
				points = append(points, job.Point)
			}
		}
		return points
	})
}

// tablesLeftOf counts the tables that the cluster still has from a job, if that has restored a point.
func tablesLeftOf(v *health.View, job *pb.JobRecord) (count int) {
	if job.Point == "" || job.Backup != nil || job.State != pb.JobRecord_SUCCEEDED || job.Request.VerifyOnly {
		return 0
	}
	for t := range v.TablesOf(job) {
		if t.State != pb.TableRecord_DROPPING {
			count++
		}
	}
	return count
}

func (rn historyLedger) Added(point string) bool {
	return jobs.Get(rn, func(v *health.View) bool {
		return slices.ContainsFunc(v.Jobs(), func(job *pb.JobRecord) bool {
			return job.Backup != nil && (job.Point == point || job.Backup.Standing.GetNewest().GetId() == point)
		})
	})
}

func (rn historyLedger) AddedTo(url string) bool {
	return jobs.Get(rn, func(v *health.View) bool {
		return slices.ContainsFunc(v.Jobs(), func(job *pb.JobRecord) bool {
			added := job.State == pb.JobRecord_SUCCEEDED || job.Backup.GetStanding().GetNewest() != nil
			return added && job.Backup.GetRequest().GetRepository() && objstore.SamePlace(job.Backup.Request.Url, url)
		})
	})
}
