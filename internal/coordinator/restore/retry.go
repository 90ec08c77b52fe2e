package restore

import (
	"errors"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// UnservedFiles returns the files of a job's loading shards that nodes keep failing to get: one for each table of a shard.
func UnservedFiles(v *health.View, job *pb.JobRecord) (files []*pb.UnservedFile) {
	seen := map[[2]uint64]bool{}
	for _, n := range v.Usable() {
		for _, f := range v.Status(n.Name).Jobs[job.Number].GetUnserved() {
			key := [2]uint64{f.Shard, f.Table}
			if s := v.Shard(f.Shard); s != nil && s.State == pb.Shard_LOADING && s.Job == job.Number && !seen[key] {
				files, seen[key] = append(files, f), true
			}
		}
	}
	return files
}

// LoadingShards returns a job's loading shards, in the order in which nodes load them.
func LoadingShards(c *catalog.Catalog, job *pb.JobRecord) []*pb.Shard {
	shards := slices.DeleteFunc(slices.Collect(c.UnpublishedShards(job)), func(s *pb.Shard) bool { return s.State != pb.Shard_LOADING })
	slices.SortFunc(shards, func(a, b *pb.Shard) int { return a.LoadOrder().Compare(b.LoadOrder()) })
	return shards
}

// Readmit returns the commands that load deferred tables again: those of each group in which all are readable.
func Readmit(v *health.View, job *pb.JobRecord, readable map[uint64]bool) ([]*pb.Command, error) {
	waiting := map[string]bool{} // by group
	for t := range v.SetAside(job) {
		if t.Deferred && !readable[t.Id] {
			waiting[catalog.GroupOf(job, t)] = true
		}
	}
	return tryAgain(balance.NewRound(v), job, func(t *pb.TableRecord) bool { return t.Deferred && !waiting[catalog.GroupOf(job, t)] })
}

// Resume returns the commands that let a job go on, and try its failed and deferred tables again.
func Resume(v *health.View, job *pb.JobRecord) ([]*pb.Command, error) {
	r := balance.NewRound(v)
	r.Add(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_RESUME}}})
	if job.TablesFailed+job.TablesDeferred == 0 || job.State == pb.JobRecord_CANCELLED {
		return r.Commands, nil
	} else if err := v.CheckMayRun(job); err != nil { // the later commands would be refused as stale, which asks for another try
		return nil, err
	}
	return tryAgain(r, job, func(*pb.TableRecord) bool { return true })
}

// tryAgain adds the commands that load the wanted ones of a job's failed and deferred tables, which are whole
// groups: damaged pieces one by one, and tables left out of shared shards under new ids.
func tryAgain(r *balance.Round, job *pb.JobRecord, wanted func(*pb.TableRecord) bool) ([]*pb.Command, error) {
	v := r.View
	resumed := &pb.JobRecord{State: pb.JobRecord_RUNNING, Request: job.Request} // only a running job has an emergency's room
	errNoRoom := errors.New("fewer than three live nodes have room for the tables that were left out; start or add nodes, then resume")
	tables := slices.Collect(v.SetAside(job))
	for _, s := range damagedShards(v, tables) {
		if !slices.ContainsFunc(v.Pending(s), wanted) {
			continue
		}
		rebuild := &pb.Rebuild{At: catalog.At(s), Nodes: sameTeam(v, s)}
		if rebuild.Nodes == nil {
			if rebuild.Nodes = r.TeamFor(resumed, s.StoredBytes); rebuild.Nodes == nil {
				return nil, errNoRoom
			}
		}
		r.Add(&pb.Command{Kind: &pb.Command_Rebuild{Rebuild: rebuild}})
	}
	var retries []*pb.Retry
	var sizes []int64
	tables = slices.DeleteFunc(tables, func(t *pb.TableRecord) bool { return !v.LeftOut(t) || !wanted(t) })
	for i, t := range tables {
		last := len(retries) - 1
		newGroup := i == 0 || catalog.GroupOf(job, t) != catalog.GroupOf(job, tables[i-1])
		if last < 0 || newGroup && sizes[last] >= plan.SmallBytes && (sizes[last]+t.StoredBytes > job.ShardSize || len(retries[last].Tables) >= batchRecords) {
			retries, sizes, last = append(retries, &pb.Retry{Job: job.Number}), append(sizes, 0), last+1
		}
		retries[last].Tables = append(retries[last].Tables, t.Id)
		sizes[last] += t.StoredBytes
	}
	for i, retry := range retries {
		if retry.Nodes = r.TeamFor(resumed, sizes[i]); retry.Nodes == nil {
			return nil, errNoRoom
		}
		r.Add(&pb.Command{Kind: &pb.Command_Retry{Retry: retry}})
	}
	return r.Commands, nil
}

// damagedShards returns, in key order, the damaged shards of tables that are in id order.
func damagedShards(v *health.View, tables []*pb.TableRecord) (damaged []*pb.Shard) {
	for _, t := range tables {
		for s := range v.ShardsIn(keys.TableSpan(t.Id)) {
			if s.State == pb.Shard_DAMAGED {
				damaged = append(damaged, s)
			}
		}
	}
	return slices.Compact(damaged)
}

// sameTeam returns the nodes that s was planned on, leader first, if all are still usable.
func sameTeam(v *health.View, s *pb.Shard) []string {
	team := []string{s.Member(s.Leader).Node}
	for _, r := range s.Replicas {
		if !v.Status(r.Node).Live || v.Node(r.Node).State != pb.NodeRecord_ACTIVE {
			return nil
		}
		if r.Id != s.Leader {
			team = append(team, r.Node)
		}
	}
	return team
}
