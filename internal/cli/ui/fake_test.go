package ui

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
)

// awkwardNames look like markup, or would reorder the text around them.
var awkwardNames = []string{`<img src=x onerror="document.title='run'">`, "<b>bold</b> &amp;", "Café/ORDERS", "evil\u202egnp.exe\n"}

// fakeCluster is a cluster in the middle of a large restore. node-17 is slow and node-404 is down.
type fakeCluster struct {
	nodes, tables int
	down          atomic.Bool
	calm          atomic.Bool // the restore has succeeded
}

const fakeSeconds = 2400

func fakeJob(seconds float64) *api.Job {
	rate := 62e9 * (1 - math.Exp(-seconds/25)) * (1 + 0.02*math.Sin(seconds/37) + 0.01*math.Sin(seconds/7))
	if seconds > 900 && seconds < 1150 {
		rate *= 0.6
	}
	return &api.Job{
		Id: "monday", Kind: "restore", State: "running", Phase: "load", Url: "s3://backups/monday", Seconds: seconds,
		Bytes: 300e12, BytesDone: 141e12, Tables: 1e6, TablesDone: 990_000, Shards: 1_120_000, ShardsDone: 524_310,
		Rate: rate, SecondsLeft: 2565, KeysVerified: 81_204_733_190, Moved: 212, Traffic: &api.Traffic{Retries: 1893},
		Bottleneck: "node-17 runs at 11% of its peers; moving its work",
	}
}

func (f *fakeCluster) Jobs(context.Context) ([]*api.Job, error) {
	if f.down.Load() {
		return nil, errors.New("no coordinator leads")
	}
	failed := &api.Job{
		Id: "<i>drill</i>", Kind: "restore", State: "failed", Url: "s3://backups/sunday", Seconds: 95, Reason: "data/7.sst is damaged",
		Bytes: 5e12, BytesDone: 4.9e12, Tables: 40, TablesDone: 39, TablesFailed: 1, StartedUnixMs: 1.7e12, EndedUnixMs: 1.7e12 + 95e3,
	}
	partial := &api.Job{
		Id: "early", Kind: "backup", State: "succeeded", Url: "s3://backups/early", Point: "p1", Bytes: 2e9, BytesDone: 2e9, AddedBytes: 7e6,
		StartedUnixMs: 1.7e12, BackupLacks: &api.MissingTables{Count: 3, Names: awkwardNames[:1]},
		Selection: &api.Selection{Tables: []string{"depot-*"}, BackupTables: 50, NotSelected: 10},
	}
	restore, jobs := fakeJob(fakeSeconds), standingJobs()
	if f.calm.Load() {
		restore.State = "succeeded"
		jobs = append(jobs, &api.Job{Id: "later", Kind: "backup", State: "running"})
	}
	return append([]*api.Job{partial, failed, restore}, jobs...), nil
}

// standingJobs are newer than the others, and never end.
func standingJobs() []*api.Job {
	ago := func(d time.Duration) int64 { return time.Now().Add(-d).UnixMilli() }
	return []*api.Job{
		{
			Id: "spare", Kind: "standby", State: "running", Phase: "load", Url: "s3://backups/east", Points: 12, Point: "p12", AsOfUnixMs: ago(3 * time.Hour),
			Bytes: 4e9, BytesDone: 1e9, Bottleneck: "held to the job's rate limit", StartedUnixMs: ago(9 * time.Hour),
			BackupLacks: &api.MissingTables{Count: 1},
			Following:   &api.Following{NewestPoint: "p14", LookedUnixMs: ago(0), BehindSeconds: 7200, Load: "spare-13"},
		},
		{Id: "spare-12", Kind: "restore", State: "succeeded", Standby: "spare"},
		{Id: "spare-13", Kind: "restore", State: "running", Standby: "spare", Bytes: 4e9, BytesDone: 1e9, StartedUnixMs: ago(time.Hour)},
		{
			Id: "hourly", Kind: "backup", State: "paused", Reason: "the store does not answer", Url: "s3://backups/main",
			EveryMs: 3600e3, Points: 7, Point: "p7", AsOfUnixMs: ago(2 * time.Hour), Tables: 40, StartedUnixMs: ago(9 * time.Hour),
		},
	}
}

func (f *fakeCluster) Status(context.Context) (*api.StatusResponse, error) {
	if f.down.Load() {
		return nil, errors.New("no coordinator leads")
	}
	jobs, busiest := standingJobs(), []*api.BusyTable{{Name: "<b>orders</b>", RequestsPerSecond: 41_000, BytesPerSecond: 8e6}, {Name: "stock", RequestsPerSecond: 3}}
	return &api.StatusResponse{Nodes: f.members(), Jobs: jobs, LastBackup: jobs[3], BusiestTables: busiest, Problems: []*api.Problem{
		{Kind: "job_failed", Subjects: []string{"<i>drill</i>"}, Summary: "Jobs that have failed: <i>drill</i>", NextStep: "Run `longshore job resume ID`.", NeedsOperator: true},
		{Kind: "job_paused", Subjects: []string{"hourly"}, Summary: "Jobs that are paused: hourly", NextStep: "Fix what is named.", NeedsOperator: true},
		{Kind: "node_away", Subjects: []string{"node-404"}, Summary: "Nodes that are away: node-404", NextStep: "Start it."},
	}}, nil
}

func (f *fakeCluster) members() (nodes []*api.Node) {
	for i := range 3 {
		nodes = append(nodes, &api.Node{Name: fmt.Sprint("coordinator-", i+1), Role: "coordinator", Live: true, Leader: i == 1})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := 1; i <= f.nodes; i++ {
		rate := 186e6 * (1 + 0.09*random.NormFloat64())
		if i == 17 {
			rate = 20e6
		}
		nodes = append(nodes, &api.Node{
			Name: fmt.Sprint("node-", i), Role: "node", Zone: fmt.Sprint("zone-", i%3+1), Address: fmt.Sprintf("n%d.example:7400", i),
			State: "active", Live: i != 404, Replicas: 3360, Leaders: 1120, StoredBytes: 9e11, FreeBytes: 2e12, Rate: rate,
		})
	}
	return nodes
}

func (f *fakeCluster) Shards(context.Context) (shards []*api.Shard, _ error) {
	random := rand.New(rand.NewPCG(1, 2))
	for range f.tables / 10 {
		size := int64(max(2e6, 250e6*math.Exp(-0.6*random.ExpFloat64())))
		shards = append(shards, &api.Shard{State: "serving", StoredBytes: size, LogicalBytes: 2 * size})
	}
	return append(shards, &api.Shard{State: "loading", StoredBytes: 5000, LogicalBytes: 9000}), nil
}

func (f *fakeCluster) Tables(context.Context) iter.Seq2[client.Table, error] {
	return func(yield func(client.Table, error) bool) {
		for i := range f.tables {
			t := client.Table{Name: fmt.Sprintf("depot-%06d/orders", i), State: client.StateReady, Keys: uint64(i%977 + 1), Checksum: uint64(i+1) * 0x9e3779b97f4a7c15}
			if t.Bytes = 310 * t.Keys; i%100 == 3 {
				t.State = client.StateRestoring
			}
			if awkward := f.tables - 1 - i; awkward < len(awkwardNames) {
				t.Name = awkwardNames[awkward]
			}
			if !yield(t, nil) {
				return
			}
		}
	}
}
