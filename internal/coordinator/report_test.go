package coordinator

import (
	"bytes"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/balance"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/cut"
	"github.com/longshore-db/longshore/internal/decide"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
)

var groupTables = []string{"g-a", "g-b"}

// planGroup opens a restore of one group, whose two tables have a shard each.
func (l testLeader) planGroup() (*pb.JobRecord, []*pb.Shard) {
	l.t.Helper()
	job := &pb.JobRecord{Id: "j", Tables: 2, Shards: 2, Groups: 1, Request: &api.RestoreRequest{GroupBy: "-"}}
	l.apply(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: l.view.NamesRevision()}}})
	tables, shards := &pb.AddTables{Job: job.Number}, &pb.AddShards{Job: job.Number}
	for i, name := range groupTables {
		span, content := keys.TableSpan(job.FirstTable+uint64(i)), &pb.Content{Group: &pb.GroupSpan{FirstTable: job.FirstTable, Tables: 2}}
		tables.Tables = append(tables.Tables, &pb.TableRecord{Name: name, State: pb.TableRecord_RESTORING})
		shards.Shards = append(shards.Shards, &pb.NewShard{Start: span.Start, End: span.End, Content: content, Nodes: []string{"node-0", "node-1", "node-2"}})
	}
	l.apply(&pb.Command{Kind: &pb.Command_AddTables{AddTables: tables}}, &pb.Command{Kind: &pb.Command_AddShards{AddShards: shards}})
	return l.view.Job(job.Number), l.shards()[1:]
}

// seal seals a restore's shard, whose replicas then run.
func (l testLeader) seal(s *pb.Shard) {
	l.t.Helper()
	l.apply(&pb.Command{Kind: &pb.Command_Seal{Seal: &pb.Seal{Shard: s.Id, Replicas: s.Replicas, ReadBack: &pb.Totals{}}}})
	l.hearStored(s, 0)
}

// hearStored has a shard's replicas run, of which the first few have stored its publishing.
func (l testLeader) hearStored(s *pb.Shard, stored int) {
	for i := range s.Replicas {
		l.hear(s, i, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: i == 0, Unpublished: i >= stored})
	}
}

// turn applies what the leader's loop decides in two turns, as the first may be a census.
// It leaves merges out, which would leave the tests no shards to name.
func (l testLeader) turn() {
	l.t.Helper()
	d := &decide.Decider{View: l.view, Balancer: balance.New(), Clock: func() time.Time { return time.Now().Add(time.Hour) }}
	for range 2 {
		commands, _ := l.decide(d)
		for _, command := range commands {
			if command.GetBeginMerge() == nil {
				l.apply(command)
			}
		}
	}
}

// publishGroup has a restore publish a group, whose nodes have only heard of the seals.
func (l testLeader) publishGroup() (*pb.JobRecord, []*pb.Shard) {
	l.t.Helper()
	job, shards := l.planGroup()
	for _, s := range shards {
		l.seal(s)
	}
	if l.turn(); !l.view.Shard(shards[0].Id).Published {
		l.t.Fatal("the group is not published")
	}
	return job, shards
}

// failOver gives a checkpoint of the catalog to a leader that has heard of no replica.
func (l testLeader) failOver() {
	l.t.Helper()
	var checkpoint bytes.Buffer
	err := l.catalog.Capture()(&checkpoint)
	if err == nil {
		l.catalog, err = catalog.Read(&checkpoint)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	l.view = health.New(l.catalog, time.Now().Add(-time.Hour))
	l.catalog.Watch(l.view)
	for _, n := range l.view.Nodes() {
		l.view.Connect(n.Name)
	}
}

// checkShown demands that every way of asking shows the whole group as restored if it is to be listed as ready, and otherwise that none does.
func (l testLeader) checkShown(when string, job *pb.JobRecord, listed string, located api.Reason) {
	l.t.Helper()
	ready, layout, status := listed == api.TableReady, l.view.Layout(), l.describe(l.view.Job(job.Number))
	if (status.TablesDone == 2) != ready || (status.TablesDone == 0) == ready || (status.GroupsDone == 1) != ready {
		l.t.Errorf("%s, %d tables and %d groups are done", when, status.TablesDone, status.GroupsDone)
	}
	for i, name := range groupTables {
		_, err := l.locate(&api.LocateRequest{Table: name})
		if state := l.lister.describe(layout, nil, name).Table.State; state != listed || (err == nil) != ready || !ready && api.ReasonOf(err) != located {
			l.t.Errorf("%s, %s is listed as %s, and a look-up gives %v", when, name, state, err)
		}
		if table := l.jobTables(job)[i]; (table.State == "restored") != ready {
			l.t.Errorf("%s, the job has %v", when, table)
		}
		if _, err := newVerification(layout, []string{name}); (err == nil) != ready {
			l.t.Errorf("%s, verifying %s gives %v", when, name, err)
		}
		if _, err := cut.NewPlan(layout, &api.BackupRequest{Tables: []string{name}}); (err == nil) != ready {
			l.t.Errorf("%s, backing %s up gives %v", when, name, err)
		}
		request := &api.ChangeTableRequest{Action: rename, Name: name, NewName: "other", Token: l.catalog.Revision()}
		if !ready && l.try(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: request}}}) == nil {
			l.t.Errorf("%s, %s can be renamed", when, name)
		}
	}
}

// If every process died before that, a rebuilt catalog would discard a table of the group.
func TestAGroupIsReportedOnlyOnceMostReplicasOfEachShardHaveStoredThat(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	check := func(when, listed string) {
		t.Helper()
		l.turn()
		l.checkShown(when, job, listed, api.Reason_REASON_BEING_RESTORED)
	}
	check("when no replica knows", api.TableRestoring)
	l.hearStored(shards[0], 3)
	l.hearStored(shards[1], 1)
	check("when one replica of a shard knows", api.TableRestoring)
	if l.try(&pb.Command{Kind: &pb.Command_FinishJob{FinishJob: &pb.FinishJob{Job: job.Number}}}) == nil {
		t.Fatal("the job ends before its tables are reported")
	}
	l.failOver()
	check("under a new leader", api.TableRestoring)
	l.hearStored(shards[0], 2)
	l.hearStored(shards[1], 2)
	check("when two replicas of each shard know", api.TableReady)
	l.failOver()
	check("under a leader that has heard of no replica", api.TableReady)
}

func TestACancelKeepsAnUnreportedGroupUnavailableUntilItsReport(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	l.apply(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_CANCEL}}})
	l.failOver()
	l.turn()
	l.checkShown("after the cancel", job, api.TableUnavailable, api.Reason_REASON_UNAVAILABLE)
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	l.turn()
	l.checkShown("when the replicas know", job, api.TableReady, 0)
}

func TestALostShardHoldsUpNoReport(t *testing.T) {
	l := newTestLeader(t)
	l.publishGroup()
	l.join("node-0", 2)
	l.join("node-1", 2)
	if l.turn(); l.view.Named(groupTables[0]).Shown() != pb.TableRecord_READY {
		t.Error("the table can be neither used nor dropped")
	}
}

func TestAJobDoesNotCountATableThatNoReplicaOfALostShardKnowsAsPublished(t *testing.T) {
	knownbug.Open(t, "A restore can count a table as restored whose shard was lost just as it was to open")
	l := newTestLeader(t)
	job, _ := l.publishGroup()
	l.join("node-0", 2)
	l.join("node-1", 2)
	if l.turn(); l.describe(l.view.Job(job.Number)).TablesDone > 0 {
		t.Error("the job counts tables that cannot be read, and that a rebuilt catalog would discard")
	}
}
