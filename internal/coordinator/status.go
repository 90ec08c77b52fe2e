package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// Status implements api.AdminServer.
func (c *coordinator) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	l, err := c.observing(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.awaitProgress(ctx); err != nil {
		return nil, err
	}
	if err := l.accounted(ctx); err != nil {
		return nil, err
	}
	status, err := l.status(ctx)
	if err != nil {
		return nil, err
	}
	status.Problems = slices.DeleteFunc(status.Problems, func(p *api.Problem) bool { return p.Count == 0 })
	return status, nil
}

// status describes the cluster. Its problems include the kinds that nothing has. The caller checks with observing that l still leads.
func (l *leader) status(ctx context.Context) (*api.StatusResponse, error) {
	members, err := l.listNodes(ctx)
	if err != nil {
		return nil, err
	}
	var live []string
	for _, m := range members.Nodes {
		if m.Role == api.RoleCoordinator && m.Live {
			live = append(live, m.Address)
		}
	}
	keys := l.unequalKeys(ctx, live, keyCheckTimeout/8) // status must not wait long for one that has just stopped
	l.refresh()
	defer l.rlock()()
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	status := &api.StatusResponse{Nodes: members.Nodes, Tables: int64(l.view.TableCount()), Shards: int64(l.view.ShardCount()), ClusterVersion: members.ClusterVersion}
	status.SleepingShards = int64(l.view.Count(health.IsAsleep))
	facts := problems.Facts{View: l.view, Network: l.networkFacts(), Keepers: l.keeperFacts(), MissingWitnesses: l.missingWitnesses()}
	facts.Coordinators = slices.DeleteFunc(slices.Clone(members.Nodes), func(n *api.Node) bool { return n.Role != api.RoleCoordinator })
	facts.ListedCoordinators, facts.Unwitnessed, facts.Progress = len(l.Folder.Coordinators), unwitnessed(l.view, facts.Coordinators), l.progress
	if facts.UnequalKeys = keys; keys == nil && l.BackupKey == nil && (l.hadKey || l.view.HadBackupKey()) && !l.view.LastAskedForPlaintext() {
		facts.UnequalKeys = map[string]string{l.Name: "missing, though the cluster has had one"}
	}
	facts.CoordinatorWitnesses = l.coordinatorsReliance()
	status.Jobs, facts.Jobs, status.LastBackup = l.notableJobs()
	for _, failed := range facts.Jobs {
		failed.Reason = repository.AsOfThen(failed.Reason)
	}
	facts.Jobs = append(facts.Jobs, status.Jobs...)
	status.Problems = problems.List(facts)
	status.BusiestShards, status.BusiestTables = l.busiest()
	return status, nil
}

// watchJobs samples the jobs' progress until the leadership ends.
func (l *leader) watchJobs() {
	for parallel.Sleep(l.ctx, problems.SampleEvery) {
		l.change(func() {
			if l.ctx.Err() == nil {
				l.sampleJobs()
			}
		})
	}
}

// sampleJobs notes how far each running job is. The caller holds the lock.
func (l *leader) sampleJobs() {
	var jobs []*api.Job
	for _, job := range slices.Concat(l.view.Running(), l.view.RunningBackups(), l.view.RunningStandbys()) {
		jobs = append(jobs, l.describe(job))
	}
	l.progress.Sample(l.view, jobs)
	l.backups.Excuse(l.view, &l.progress)
}

// describeBriefly is describe without long lists of patterns. If the description would still take more than
// room bytes, it has no lists of tables at all, so that many jobs fit in one message.
func (l *leader) describeBriefly(job *pb.JobRecord, room int) *api.Job {
	described := l.describe(job)
	described.Selection = catalog.AbridgeSelection(described.Selection)
	if proto.Size(described) <= room {
		return described
	}
	if s := described.Selection; s != nil {
		s.OmittedPatterns += int64(len(s.Tables) + len(s.Exclude))
		s.Tables, s.Exclude, s.ExcludedNames = nil, nil, nil
	}
	if lacks := described.BackupLacks; lacks != nil {
		described.BackupLacks = &api.MissingTables{Count: lacks.Count}
	}
	described.Ranks = nil
	return described
}

// notableJobs returns the jobs that have not ended, the failed ones that no later backup has superseded, and the
// last backup of every table. The caller holds the lock.
func (l *leader) notableJobs() (running, failed []*api.Job, lastBackup *api.Job) {
	jobs, room := l.view.Jobs(), messageBytes
	for _, job := range slices.Backward(jobs) {
		supersedes := func(later *pb.JobRecord) bool { return catalog.Supersedes(later, job) }
		switch {
		case job.State == pb.JobRecord_RUNNING:
			described := l.describeBriefly(job, room)
			running, room = append(running, described), room-proto.Size(described)
		case job.State == pb.JobRecord_FAILED && (job.Backup == nil || !slices.ContainsFunc(jobs, supersedes)):
			failed = append(failed, l.describe(job))
		}
	}
	slices.Reverse(running)
	// A backup that is dated in the future has no known age. The minute allows for an earlier leader's clock.
	if last := l.view.LastBackupUntil(time.Now().Add(time.Minute).UnixMilli()); last != nil {
		lastBackup = l.describeBriefly(last, messageBytes)
		if whole := last.Backup.Standing.GetWhole(); whole != nil {
			backupjob.DescribePoint(lastBackup, whole)
			lastBackup.Tables = whole.Tables
		}
	}
	return running, failed, lastBackup
}
