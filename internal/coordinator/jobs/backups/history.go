package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// linkedVersion is the cluster version from which each root names the point before it, and the catalog lists the coordinators' locks.
const linkedVersion = 6

func (rn *Runner) linked() bool { return rn.Versions.InUse() >= linkedVersion }

// Author describes the cluster to the repository at a normalized URL. Its TakeOver is an operator's word for that URL.
func (rn *Runner) Author(url string) repository.Author {
	author := repository.Author{Cluster: rn.clusterID(), URL: url, Ledger: historyLedger{rn}, Terms: &rn.historyTerms, Linked: rn.linked()}
	rn.Read(func(v *health.View) {
		author.Recovered = v.LastRecovery()
		if late, _ := latePoints(v, url); len(late) > 0 {
			author.Unstored = slices.Max(late)
		}
	})
	return author
}

// latePoints returns the points from before the last recovery that are being stored at a URL, and how many jobs run there.
func latePoints(v *health.View, url string) (ids []string, running int) {
	for _, job := range v.RunningBackups() {
		if b := job.Backup; b.Request.Repository && objstore.SamePlace(b.Request.Url, url) {
			running++
			if b.Phase >= pb.BackupRecord_COPYING && b.CutRevision < v.LastRecovery() {
				ids = append(ids, repository.PointID(time.UnixMilli(job.PlannedMs), b.Folder))
			}
		}
	}
	return ids, running
}

// endsTenure returns the [repository.Addition.EndsTenure] at a URL.
func endsTenure(v *health.View, url string) string {
	if late, running := latePoints(v, url); len(late) > 0 && running > 1 {
		return slices.Min(late)
	}
	return ""
}

// takeOver makes the cluster the owner of a request's repository, unless it lacks selected tables that the last owner had.
func (rn *Runner) takeOver(ctx context.Context, store repository.Store, r *api.BackupRequest, key *backup.Key) error {
	selected, err := backup.Selection{Include: r.Tables, Exclude: r.Exclude}.Matcher()
	if err != nil {
		return err
	}
	prefixes, names := map[uint64]string{}, map[string]bool{}
	rn.Read(func(v *health.View) {
		for _, job := range v.Jobs() {
			prefixes[job.Number] = job.Request.GetPrefix()
		}
	})
	for t := range rn.servingTables() { // a table counts under its name in a backup too
		names[t.Name], names[strings.TrimPrefix(cmp.Or(t.RestoredName, t.Name), prefixes[t.Job])] = true, true
	}
	author := rn.Author(r.Url)
	author.HasTable = func(name string) bool { return names[name] }
	author.RequiresTable = func(name string) bool { return !r.AllowPartial && selected(name) }
	return author.TakeOver(ctx, store, key, "")
}

// servingTables yields the tables that clients can use, or can once a rename has ended.
func (rn *Runner) servingTables() iter.Seq[*pb.TableRecord] {
	return func(yield func(*pb.TableRecord) bool) {
		for t := range rn.Layout().TablesIn(keys.TablesSpan(0, math.MaxInt64)) {
			if shown := t.Shown(); t.Standby == 0 && (shown == pb.TableRecord_READY || shown == pb.TableRecord_RENAMING) && !yield(t) {
				return
			}
		}
	}
}

// checkStillOwner refuses to answer a new take-over with a running job, if the cluster has lost the repository since that began.
func (rn *Runner) checkStillOwner(ctx context.Context, job *pb.JobRecord, r *api.BackupRequest) error {
	_, job = rn.Snapshot(job)
	if !r.Repository || !r.TakeOver || job.State != pb.JobRecord_RUNNING || job.Backup.Request.Token == r.Token {
		return nil
	}
	return rn.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		err := rn.Author(r.Url).CheckOwns(ctx, store)
		if errors.Is(err, repository.ErrNotOwner) {
			return fmt.Errorf("job %s has used its --take-over, and this cluster has lost the repository since; "+
				"if it has the right data, repeat the command without --every and --id", job.Id)
		}
		return err
	})
}

// pointsAt returns the points that the remembered jobs, apart from one, have added at a URL or are storing there.
func pointsAt(v *health.View, url string, except *pb.JobRecord) (ids []string) {
	for _, job := range v.Jobs() {
		if b := job.Backup; job != except && b.GetRequest().GetRepository() && objstore.SamePlace(b.Request.Url, url) {
			if ids = append(ids, job.Point, b.Standing.GetNewest().GetId()); b.Phase >= pb.BackupRecord_COPYING {
				ids = append(ids, repository.PointID(time.UnixMilli(job.PlannedMs), b.Folder))
			}
		}
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" })
}

// previousPoint returns the last point before a cut that is being taken, which another job may have cut since the
// history was read, and may still be storing. It is empty while the fifth release may read the root.
func (r *run) previousPoint(newest string, cut time.Time) string {
	if !r.job.Backup.Request.Repository || !r.linked() {
		return ""
	}
	for _, id := range jobs.Get(r, func(v *health.View) []string { return pointsAt(v, r.job.Backup.Request.Url, r.record) }) {
		if !repository.TimeOf(id).After(cut) { // or else it was misdated, and has been given up
			newest = max(newest, id)
		}
	}
	return newest
}

// historyLedger is the catalog as a [repository.Ledger].
type historyLedger struct{ *Runner }

func (l historyLedger) term(id string) *pb.HistoryPosition {
	return jobs.Get(l, func(v *health.View) *pb.HistoryPosition { return v.HistoryTerm(id) })
}

func (l historyLedger) Record(p repository.Position) error {
	if !l.isListed(l.Lock) {
		if err := l.noteLocks(true); err != nil {
			return err
		}
	}
	return l.Propose(&pb.Command{Kind: &pb.Command_RecordHistory{RecordHistory: &pb.HistoryPosition{Term: p.Term, Entries: p.Entries}}})
}

func (l historyLedger) Recorded(p repository.Position) bool {
	known := l.term(p.Term)
	return known.GetSurrendered() < p.Entries && p.Entries <= known.GetEntries()
}

func (l historyLedger) Surrender(lost []repository.Position) error {
	var commands []*pb.Command
	for _, p := range lost {
		entries := l.term(p.Term).GetEntries()
		commands = append(commands, &pb.Command{Kind: &pb.Command_RecordHistory{RecordHistory: &pb.HistoryPosition{Term: p.Term, Entries: entries, Surrendered: entries}}})
	}
	return l.Propose(commands...)
}

func (l historyLedger) Lost(ending string) bool {
	last := jobs.Get(l, func(v *health.View) *pb.HistoryPosition { return v.LastHistoryTerm(ending) })
	return last != nil && last.Surrendered >= last.Entries
}

func (l historyLedger) Began(term string) bool { return l.term(term) != nil }

func (l historyLedger) Original() bool { return l.isOriginal() }

func (l historyLedger) Added(url, point string) bool {
	ids := jobs.Get(l, func(v *health.View) []string { return pointsAt(v, url, nil) })
	if point == "" {
		return len(ids) > 0
	}
	// With no history, no position could have lapsed in this repository's name.
	return slices.Contains(ids, point) && !jobs.Get(l, func(v *health.View) bool { return v.BeganAnew() })
}
