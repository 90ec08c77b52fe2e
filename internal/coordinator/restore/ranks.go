package restore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// Ranks returns the operator's priorities for a job, the most urgent first.
func Ranks(job *pb.JobRecord) []*api.Rank {
	if job.Rerankings > 0 {
		return job.Ranks
	}
	var ranks []*api.Rank
	for _, pattern := range job.Request.First {
		ranks = append(ranks, &api.Rank{Patterns: []string{pattern}, FromStart: true})
	}
	return ranks
}

// Urgent returns a test of whether the operator has given a table any priority, by its name in the backup.
func Urgent(job *pb.JobRecord) func(name string) bool {
	var patterns []string
	for _, rank := range Ranks(job) {
		patterns = append(patterns, rank.Patterns...)
	}
	globs, err := backup.CompileGlobs(patterns) // they compiled when they were given
	prefix := job.Request.Prefix
	return func(name string) bool {
		return len(patterns) > 0 && err == nil && (globs.Match(name) || globs.Match(prefix+name))
	}
}

// First returns the commands that put the tables that match ahead of all the job's others. A
// pattern may give a table's name with the job's prefix or without.
func First(c *catalog.Catalog, job *pb.JobRecord, patterns []string) ([]*pb.Command, error) {
	ranking, err := plan.NewRanking([][]string{patterns})
	if err != nil {
		return nil, err
	}
	err = ranking.CheckMatched(func(yield func(string) bool) {
		for t := range c.TablesOf(job) {
			if !yield(t.Name) || !yield(backupName(job, t)) {
				return
			}
		}
	})
	if err != nil {
		return nil, fmt.Errorf("%w in job %s", err, job.Id)
	}
	tables, _ := c.Unpublished(job)
	if !slices.ContainsFunc(tables, func(t *pb.TableRecord) bool { return ranking.Match(t.Name) || ranking.Match(backupName(job, t)) }) {
		return nil, fmt.Errorf("no table that job %s has yet to restore matches %q", job.Id, patterns)
	}
	return rerank(c, job, slices.Insert(without(Ranks(job), patterns), 0, &api.Rank{Patterns: patterns}))
}

// UndoFirst returns the commands that take back the priority of each of the patterns.
func UndoFirst(c *catalog.Catalog, job *pb.JobRecord, patterns []string) ([]*pb.Command, error) {
	if job.State == pb.JobRecord_SUCCEEDED || job.State == pb.JobRecord_CANCELLED {
		return nil, fmt.Errorf("job %s has ended", job.Id)
	}
	ranks := Ranks(job)
	for _, pattern := range patterns {
		if !slices.ContainsFunc(ranks, func(r *api.Rank) bool { return slices.Contains(r.Patterns, pattern) }) {
			return nil, fmt.Errorf("job %s has no priority for the pattern %q; `longshore job show %[1]s` lists them", job.Id, pattern)
		}
	}
	return rerank(c, job, without(ranks, patterns))
}

// without returns a copy of ranks that lacks the patterns, and any rank that is then empty.
func without(ranks []*api.Rank, patterns []string) (rest []*api.Rank) {
	for _, r := range ranks {
		kept := slices.DeleteFunc(slices.Clone(r.Patterns), func(p string) bool { return slices.Contains(patterns, p) })
		if len(kept) > 0 {
			rest = append(rest, &api.Rank{Patterns: kept, FromStart: r.FromStart})
		}
	}
	return rest
}

// rerank returns the commands that give a job new ranks, and each loading shard the highest rank of
// the tables that wait for it. Each is for a log entry of its own, and only the last changes the job's ranks.
func rerank(c *catalog.Catalog, job *pb.JobRecord, ranks []*api.Rank) ([]*pb.Command, error) {
	all, later := make([][]string, len(ranks)), make([][]string, len(ranks))
	for i, r := range ranks {
		if all[i] = r.Patterns; !r.FromStart {
			later[i] = r.Patterns
		}
	}
	byBackupName, err := plan.NewRanking(all)
	if err != nil {
		return nil, err
	}
	byClusterName, err := plan.NewRanking(later)
	if err != nil {
		return nil, err
	}
	var commands []*pb.Command
	var command *pb.Prioritize
	beginCommand := func() {
		command = &pb.Prioritize{Job: job.Number, Rerankings: job.Rerankings + uint64(len(commands)), Ranks: Ranks(job)}
		commands = append(commands, &pb.Command{Kind: &pb.Command_Prioritize{Prioritize: command}})
	}
	beginCommand()
	var unit keys.Span
	var rank uint32 // of the unit
	for s := range c.UnpublishedShards(job) {
		if !unit.Contains(s.Start) {
			unit, rank = s.UnitSpan(), 0
			for t := range c.TablesIn(unit) {
				rank = max(rank, byBackupName.Rank(backupName(job, t)), byClusterName.Rank(t.Name))
			}
		}
		if order := s.LoadOrder(); s.State == pb.Shard_LOADING && (order.Rank != rank || order.Wanted() != (rank > 0)) {
			if len(command.Shards) == health.PieceShards {
				beginCommand()
			}
			command.Shards, command.ShardRanks = append(command.Shards, s.Id), append(command.ShardRanks, rank)
		}
	}
	command.Ranks = ranks
	return commands, nil
}

func backupName(job *pb.JobRecord, t *pb.TableRecord) string {
	return strings.TrimPrefix(t.Name, job.Request.Prefix)
}
