package coordinator

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// historyVersion is the cluster version from which backups keep a history in their repository.
const historyVersion = 5

// author describes the cluster to the job's repository.
func (r *backupRun) author() repository.Author {
	return repository.Author{
		Cluster: r.clusterID(), Ledger: historyLedger{r.leader}, Terms: &r.historyTerms,
		TakeOver:  r.job.Backup.Request.TakeOver && !catalog.HasPoints(r.job.Backup),
		Upgrading: r.versions.InUse() < historyVersion,
	}
}

// historyLedger is the catalog as a [repository.Ledger].
type historyLedger struct{ *leader }

func (l historyLedger) Record(p repository.Position) error {
	return l.propose(&pb.Command{Kind: &pb.Command_RecordHistory{RecordHistory: &pb.HistoryPosition{Term: p.Term, Entries: p.Entries}}})
}

func (l historyLedger) Recorded(p repository.Position) bool {
	defer l.rlock()()
	return l.view.HistoryEntries(p.Term) >= p.Entries
}

func (l historyLedger) Restored(point string) bool {
	defer l.rlock()()
	return slices.ContainsFunc(l.view.Jobs(), func(job *pb.JobRecord) bool {
		whole := job.Tables == job.Selection.GetBackupTables() && job.BackupLacks == nil
		return job.Point == point && whole && job.Backup == nil && job.State == pb.JobRecord_SUCCEEDED && !job.Request.VerifyOnly
	})
}
