package coordinator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// historyVersion is the cluster version from which backups keep a history in their repository.
const historyVersion = 5

// author describes the cluster to the job's repository.
func (r *backupRun) author() repository.Author { return r.authorOf(r.job.Backup) }

func (l *leader) authorOf(b *pb.BackupRecord) repository.Author {
	upgrading := l.versions.InUse() < historyVersion
	// The claim comes before the first attempt, except during an upgrade, when only the first point makes it.
	unclaimed := b.Attempt == 0 || upgrading && !catalog.HasPoints(b)
	return repository.Author{
		Cluster: l.clusterID(), URL: b.Request.Url, Ledger: historyLedger{l}, Terms: &l.historyTerms,
		TakeOver: b.Request.TakeOver && unclaimed, TakeOverFrom: b.TakeOverFrom, Upgrading: upgrading,
		EarlyTakeOver: b.Request.TakeOver && b.TakeOverFrom == "" && !catalog.HasPoints(b),
	}
}

// noteOwner records in a new job from whom it may take its repository over.
func (l *leader) noteOwner(ctx context.Context, store repository.Store, b *pb.BackupRecord, key *backup.Key) error {
	if !b.Request.Repository || !b.Request.TakeOver || l.versions.InUse() < historyVersion {
		return nil
	}
	s, err := repository.ReadState(ctx, store)
	if err == nil {
		b.TakeOverFrom, err = s.Owner(ctx, store, key)
	}
	return err
}

// checkStillOwner refuses to answer a new take-over with a running job that has used its own, and has been replaced since.
func (l *leader) checkStillOwner(ctx context.Context, job *pb.JobRecord, r *api.BackupRequest) error {
	if !r.Repository || !r.TakeOver {
		return nil
	}
	_, job = l.snapshot(job)
	author := l.authorOf(job.Backup)
	if job.State != pb.JobRecord_RUNNING || job.Backup.Request.Token == r.Token || author.TakeOver || author.EarlyTakeOver {
		return nil
	}
	return l.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		if owns, err := (repository.Addition{Store: store, Key: l.backupKey(r.Plaintext), Author: author}).Owns(ctx); owns || err != nil {
			return err
		}
		return fmt.Errorf("job %s has used its --take-over, and this cluster has lost the repository since; "+
			"if it has the right data, run `longshore job cancel %[1]s` and repeat the command, with a new --id if it has one", job.Id)
	})
}

// historyLedger is the catalog as a [repository.Ledger].
type historyLedger struct{ *leader }

func (l historyLedger) term(id string) *pb.HistoryPosition {
	defer l.rlock()()
	return l.view.HistoryTerm(id)
}

func (l historyLedger) save(p *pb.HistoryPosition) error {
	return l.propose(&pb.Command{Kind: &pb.Command_RecordHistory{RecordHistory: p}})
}

func (l historyLedger) Record(p repository.Position) error {
	return l.save(&pb.HistoryPosition{Term: p.Term, Entries: p.Entries})
}

func (l historyLedger) Recorded(p repository.Position) bool {
	known := l.term(p.Term)
	return known.GetSurrendered() < p.Entries && p.Entries <= known.GetEntries()
}

func (l historyLedger) Began(term string) bool { return l.term(term) != nil }

func (l historyLedger) Surrender(p repository.Position) error {
	if known := l.term(p.Term); known == nil || known.Surrendered >= p.Entries {
		return nil
	}
	return l.save(&pb.HistoryPosition{Term: p.Term, Surrendered: p.Entries})
}

const departuresPrefix = "left-"

// departures names a term whose entries count the cluster's departures from a URL, and its returns. The two alternate.
func departures(url string) string {
	return fmt.Sprintf("%s%.8x", departuresPrefix, sha256.Sum256([]byte(url)))
}

func (l historyLedger) HasLeft(url string) bool { return l.term(departures(url)).GetEntries()%2 == 1 }

func (l historyLedger) HasLeftAny() bool {
	defer l.rlock()()
	return slices.ContainsFunc(l.view.HistoryTerms(), func(p *pb.HistoryPosition) bool {
		return strings.HasPrefix(p.Term, departuresPrefix) && p.Entries%2 == 1
	})
}

func (l historyLedger) SetLeft(url string, left bool) error {
	count := l.term(departures(url)).GetEntries()
	if hasLeft := count%2 == 1; hasLeft == left {
		return nil
	}
	return l.save(&pb.HistoryPosition{Term: departures(url), Entries: count + 1})
}

func (l historyLedger) Restored(point string) bool {
	defer l.rlock()()
	return slices.ContainsFunc(l.view.Jobs(), func(job *pb.JobRecord) bool {
		return job.Point == point && l.tablesLeftOf(job) > 0 && job.Tables == job.Selection.GetBackupTables() && job.BackupLacks == nil
	})
}

func (l historyLedger) Sources() (points []string) {
	defer l.rlock()()
	for _, job := range l.view.Jobs() {
		if left := l.tablesLeftOf(job); left > 0 && (job.Request.Prefix == "" || left == l.view.TableCount()) {
			points = append(points, job.Point)
		}
	}
	return points
}

// tablesLeftOf counts the tables that the cluster still has from a job, if that has restored a point. The caller holds the lock.
func (l historyLedger) tablesLeftOf(job *pb.JobRecord) (count int) {
	if job.Point == "" || job.Backup != nil || job.State != pb.JobRecord_SUCCEEDED || job.Request.VerifyOnly {
		return 0
	}
	for t := range l.view.TablesOf(job) {
		if t.State != pb.TableRecord_DROPPING {
			count++
		}
	}
	return count
}

func (l historyLedger) Added(point string) bool {
	defer l.rlock()()
	return slices.ContainsFunc(l.view.Jobs(), func(job *pb.JobRecord) bool {
		return job.Backup != nil && (job.Point == point || job.Backup.Standing.GetNewest().GetId() == point)
	})
}

func (l historyLedger) AddedTo(url string) bool {
	defer l.rlock()()
	return slices.ContainsFunc(l.view.Jobs(), func(job *pb.JobRecord) bool {
		added := job.State == pb.JobRecord_SUCCEEDED || job.Backup.GetStanding().GetNewest() != nil
		return added && job.Backup.GetRequest().GetRepository() && objstore.SamePlace(job.Backup.Request.Url, url)
	})
}
