package formats

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
)

// This file writes and checks what data folders hold since format 2.

const (
	partialBackup = "partial" // lacks the tables of the paused jobs and standbys
	openedJob     = "large"   // its table's opening time is checked
)

// records is a part of contents. Its fields are never renamed.
type records struct {
	Paused      map[string]pausedJob // by id
	Refusals    map[uint64]string    // by token, a table whose rename was refused because it did not exist
	RepairLimit int64
	Revoked     []string // names of credentials
	// Absent is a node under maintenance. The cluster serves without it only if it can read its witnesses' records.
	Absent string
	// StoppedUnixMs is later than the opening of every ready table.
	StoppedUnixMs int64
}

// pausedJob is a restore that has opened none of its tables.
type pausedJob struct {
	Tables tables // by their names in the cluster
	Groups int64
	Ranks  []string // one pattern each, the most urgent first
}

// addRecords leaves a final refusal, and a paused restore with groups, ranks and a preference.
func (c *cluster) addRecords(r *records, id string) {
	token, absent := rand.Uint64()|1, "absent-"+id
	c.wantRefusal(token, absent)
	r.Refusals[token] = absent

	tenants := tables{"a/orders": numbered(30), "a/users": numbered(20), "b/orders": numbered(30), "b/users": numbered(20), "c/users": numbered(20)}
	job := pausedJob{Tables: tables{}, Groups: 3, Ranks: []string{"c/*", "b/*"}}
	for name, pairs := range tenants {
		job.Tables[id+"-"+name] = pairs
	}
	r.Paused[id] = job
	c.importTables(id, tenants, 4<<10)
	c.hold(&api.RestoreRequest{Url: urlOf(id), Id: id, Prefix: id + "-", GroupBy: "/", First: []string{"b/*"}, Prefer: api.Preference_PREFERENCE_RESTORE, Plaintext: true})
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_FIRST, First: []string{"c/*"}})
}

// addSettings leaves a limit on repair, a revocation, and a node of the first shard under maintenance.
func (c *cluster) addSettings(r *records) {
	first := value(value(c.admin.ListShards(c.ctx, &api.ListShardsRequest{})).Recv()).Shards[0]
	r.RepairLimit, r.Absent = 123<<20, slices.Min(first.Replicas)
	_, err := c.admin.LimitRepair(c.ctx, &api.LimitRepairRequest{RateLimit: proto.Int64(r.RepairLimit)})
	c.must(err)
	c.revoke(r, "former-app")
	maintain := &api.ChangeNodeRequest{
		Action: api.ChangeNodeRequest_ACTION_MAINTAIN, Name: r.Absent, MaintenanceMs: time.Hour.Milliseconds(), Token: rand.Uint64(),
	}
	c.until("the node can be stopped", func() bool {
		reply, err := c.admin.ChangeNode(c.ctx, maintain)
		c.must(err)
		return reply.ShardsAtRisk == 0
	})
	r.StoppedUnixMs = time.Now().UnixMilli()
}

func (c *cluster) revoke(r *records, name string) {
	r.Revoked = append(r.Revoked, name)
	_, err := c.admin.Revoke(c.ctx, &api.RevokeRequest{Name: name, Force: true})
	c.must(err)
}

// checkRecords starts the cluster and finishes its paused jobs, whose tables it adds to want.
// It cannot check the maintenance, which has run out in all but a new set.
func (c *cluster) checkRecords(want contents) {
	r := want.Records
	if c.migrated {
		c.start() // the migration needs every node
		c.wantTables("the migrated cluster", c.read(), want.Cluster)
		c.stop()
	}
	c.start(r.Absent)
	c.wantTables("the cluster, without "+r.Absent+",", c.scan(), want.Cluster)
	c.stop()

	c.start()
	_, err := c.admin.ChangeNode(c.ctx, &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_MAINTAIN, Name: r.Absent})
	c.must(err)
	if reply, err := c.admin.LimitRepair(c.ctx, &api.LimitRepairRequest{}); reply.GetRateLimit() != r.RepairLimit {
		c.Errorf("the limit on repair is %v, with the error %v; want %d", reply, err, r.RepairLimit)
	}
	revoked, err := c.admin.ListRevocations(c.ctx, &api.ListRevocationsRequest{})
	if !slices.EqualFunc(revoked.GetRevocations(), r.Revoked, func(got *api.Revocation, name string) bool { return got.Name == name }) {
		c.Errorf("the revocations are %v, with the error %v; want %v", revoked, err, r.Revoked)
	}
	for token, table := range r.Refusals {
		c.change(want.Cluster, api.ChangeTableRequest_ACTION_CREATE, table, "")
		c.wantRefusal(token, table) // only the stored answer can refuse it now
	}
	c.wantOpenedBy(openedJob, r.StoppedUnixMs)

	var lacking []string
	for id, job := range r.Paused {
		c.finish(id, job)
		for name, pairs := range job.Tables {
			want.Cluster[name], lacking = pairs, append(lacking, name)
		}
	}
	for _, held := range want.Standbys {
		lacking = slices.AppendSeq(lacking, maps.Keys(held))
	}
	slices.Sort(lacking)
	partial, err := backup.Open(c.ctx, c.openBackup(partialBackup))
	c.must(err)
	if partial.Missing.Count != int64(len(lacking)) || !slices.Equal(partial.Missing.Names, lacking) {
		c.Errorf("the partial backup lacks %v, want %q", partial.Missing, lacking)
	}
}

// finish checks what a paused job has kept, and resumes it.
func (c *cluster) finish(id string, want pausedJob) {
	job := c.job(id)
	var ranks []string
	for _, rank := range job.Ranks {
		ranks = append(ranks, rank.Patterns...)
	}
	if job.State != "paused" || job.Groups != want.Groups || !slices.Equal(ranks, want.Ranks) || job.Prefer != api.Preference_PREFERENCE_RESTORE {
		c.Errorf("job %s is %v; want it paused, with %d groups and the ranks %q, and preferred to clients", id, job, want.Groups, want.Ranks)
	}
	c.resume(id, "")
}

func (c *cluster) wantRefusal(token uint64, table string) {
	c.Helper()
	rename := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_RENAME, Name: table, NewName: table + ", renamed", Token: token}
	if _, err := c.admin.ChangeTable(c.ctx, rename); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
		c.Fatalf("renaming %s gave %v, want it refused", table, err)
	}
}

// wantOpenedBy checks that each table of a job opened between the job's submission and a later time.
func (c *cluster) wantOpenedBy(id string, unixMs int64) {
	job := c.job(id)
	stream, err := c.admin.ListJobTables(c.ctx, &api.ListJobTablesRequest{Id: id})
	c.must(err)
	var listed int64
	for page, err := stream.Recv(); !errors.Is(err, io.EOF); page, err = stream.Recv() {
		c.must(err)
		for _, table := range page.Tables {
			if listed++; table.OpenedUnixMs < job.StartedUnixMs || table.OpenedUnixMs > unixMs {
				c.Errorf("job %s lists %v; want it opened from %d to %d", id, table, job.StartedUnixMs, unixMs)
			}
		}
	}
	if listed != job.Tables {
		c.Errorf("job %s lists %d of its %d tables", id, listed, job.Tables)
	}
}

func (c *cluster) job(id string) *api.Job {
	c.Helper()
	job, err := c.admin.GetJob(c.ctx, &api.GetJobRequest{Id: id})
	c.must(err)
	return job
}

func (c *cluster) control(r *api.ControlJobRequest) {
	c.Helper()
	_, err := c.admin.ControlJob(c.ctx, r)
	c.must(err)
}
