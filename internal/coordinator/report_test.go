package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

var groupTables = []string{"g-a", "g-b"}

// groupTotals are those of each of the groupTables.
var groupTotals = &pb.Totals{Keys: 7, Bytes: 70, Checksum: 700}

// planGroup opens a restore of one group, whose two tables have a shard each.
func (l testLeader) planGroup() (*pb.JobRecord, []*pb.Shard) {
	l.t.Helper()
	return l.planTables(true)
}

// planTables opens a restore of the groupTables, as one group or each by itself.
func (l testLeader) planTables(grouped bool) (*pb.JobRecord, []*pb.Shard) {
	l.t.Helper()
	replace := l.view.Named(groupTables[0]) != nil
	job := &pb.JobRecord{Id: "j", Tables: 2, Shards: 2, Request: &api.RestoreRequest{Replace: replace}}
	if grouped {
		job.Groups, job.Request.GroupBy = 1, "-"
	}
	l.apply(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: l.view.NamesRevision()}}})
	tables, shards := &pb.AddTables{Job: job.Number}, &pb.AddShards{Job: job.Number}
	for i, name := range groupTables {
		span, content := keys.TableSpan(job.FirstTable+uint64(i)), &pb.Content{}
		if grouped {
			content.Group = &pb.GroupSpan{FirstTable: job.FirstTable, Tables: 2}
		}
		tables.Tables = append(tables.Tables, &pb.TableRecord{
			Name: name, State: pb.TableRecord_RESTORING, Keys: groupTotals.Keys, Bytes: groupTotals.Bytes, Checksum: groupTotals.Checksum,
		})
		shards.Shards = append(shards.Shards, &pb.NewShard{Start: span.Start, End: span.End, Content: content, Nodes: []string{"node-0", "node-1", "node-2"}})
	}
	l.apply(&pb.Command{Kind: &pb.Command_AddTables{AddTables: tables}}, &pb.Command{Kind: &pb.Command_AddShards{AddShards: shards}})
	return l.view.Job(job.Number), l.shards()[1:]
}

// seal seals a restore's shard, whose replicas then run.
func (l testLeader) seal(s *pb.Shard) {
	l.t.Helper()
	l.apply(&pb.Command{Kind: &pb.Command_Seal{Seal: &pb.Seal{Shard: s.Id, Replicas: s.Replicas, ReadBack: groupTotals}}})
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
	if status.KeysVerified != uint64(status.TablesDone)*groupTotals.Keys || status.Checksum != uint64(status.TablesDone)*groupTotals.Checksum {
		l.t.Errorf("%s, %d tables have %d keys and the checksum %d", when, status.TablesDone, status.KeysVerified, status.Checksum)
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
		if _, err := backupjob.NewPlan(layout, &pb.BackupRecord{Request: &api.BackupRequest{Tables: []string{name}}}); (err == nil) != ready {
			l.t.Errorf("%s, backing %s up gives %v", when, name, err)
		}
		request := &api.ChangeTableRequest{Action: rename, Name: name, NewName: "other", Token: l.catalog.Revision()}
		if !ready && l.try(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: request}}}) == nil {
			l.t.Errorf("%s, %s can be renamed", when, name)
		}
	}
}

// Before that, the nodes' disks would not show a forced recovery that the group was published.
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
	l.cancelJob(job)
	l.failOver()
	l.turn()
	l.checkShown("after the cancel", job, api.TableUnavailable, api.Reason_REASON_UNAVAILABLE)
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	l.turn()
	l.checkShown("when the replicas know", job, api.TableReady, 0)
}

func TestAFreezeWaitsForTheTablesThatACancelledJobWillStillOpen(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	l.cancelJob(job)
	l.turn()
	if awaited := l.changingTables(); len(awaited) != len(groupTables) {
		t.Errorf("after the cancel, a freeze waits for %v", awaited)
	}
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	l.turn()
	if awaited := l.changingTables(); len(awaited) > 0 {
		t.Errorf("once they have opened, it waits for %v", awaited)
	}
}

func TestACancelledJobCountsTheTablesThatWillStillOpen(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	l.cancelJob(job)
	l.failOver()
	want := fmt.Sprintf("%d more of its %[1]d tables were restored before the cancel, and will open", len(groupTables))
	if status := l.describe(l.view.Job(job.Number)); status.TablesDone != 0 || !strings.Contains(status.Reason, want) {
		t.Errorf("after the cancel, the job is %v", status)
	}
	damaged := proto.CloneOf(l.view.Job(job.Number))
	damaged.TablesFailed = 1
	if reason := l.describe(damaged).Reason; !strings.Contains(reason, want) || !strings.Contains(reason, "had failed") {
		t.Errorf("with a failed table too, the reason is %q", reason)
	}
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	l.turn()
	if status := l.describe(l.view.Job(job.Number)); status.TablesDone != int64(len(groupTables)) || status.Reason != "" {
		t.Errorf("once they have opened, the job is %v", status)
	}
}

// loseFirstShard breaks two replicas of a published group's first shard. Its other shard has stored the publishing.
func (l testLeader) loseFirstShard(shards []*pb.Shard) {
	l.hearStored(shards[1], catalog.Copies)
	l.hear(shards[0], 0, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.hear(shards[0], 1, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.hear(shards[0], 2, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, CoversSpan: true, Unpublished: true})
	l.turn()
}

func (l testLeader) cancelJob(job *pb.JobRecord) {
	l.t.Helper()
	l.apply(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_CANCEL}}})
}

// tryDrop begins a drop as the leader does.
func (l testLeader) tryDrop(name string) error {
	commands, _, stuck := l.nextChange(l.request(drop, name, ""))
	return cmp.Or(stuck, l.try(commands...))
}

func TestAJobDoesNotCountATableThatNoReplicaOfALostShardKnowsAsPublished(t *testing.T) {
	l := newTestLeader(t)
	job, _ := l.publishGroup()
	l.join("node-0", 2)
	l.join("node-1", 2)
	if l.turn(); l.describe(l.view.Job(job.Number)).TablesDone > 0 {
		t.Error("the job counts tables that cannot be read")
	}
}

func TestAShardThatIsLostAfterItStoredItsPublishingIsNotReported(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	for _, node := range []string{"node-0", "node-1"} {
		l.view.Disconnect(node)
		l.apply(nodeStateCommand(node, pb.NodeRecord_GONE))
	}
	l.turn()
	l.checkShown("with two nodes given up", job, api.TableRestoring, api.Reason_REASON_BEING_RESTORED)
}

func TestAJobNamesALostShardAndGoesOnOnceThatIsRecovered(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	l.loseFirstShard(shards)
	l.checkShown("while the shard is lost", job, api.TableRestoring, api.Reason_REASON_BEING_RESTORED)
	status := l.describe(l.view.Job(job.Number))
	if status.State != api.JobPaused || !strings.Contains(status.Reason, "recover --shard") || !strings.Contains(status.Reason, "job cancel j") {
		t.Errorf("the job is %s: %s", status.State, status.Reason)
	}
	if l.tryDrop(groupTables[0]) == nil {
		t.Fatal("a table is dropped from a job that could then succeed without it")
	}
	l.salvageAll()
	l.hear(l.view.Shard(shards[0].Id), 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, OnlyVoter: true})
	l.turn()
	l.checkShown("when its last copy serves", job, api.TableReady, 0)
}

func TestTheTablesOfALostShardCanBeDroppedAfterACancelAndAreNeverCounted(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	l.loseFirstShard(shards)
	l.cancelJob(job)
	l.turn()
	l.checkShown("after the cancel", job, api.TableUnavailable, api.Reason_REASON_UNAVAILABLE)
	if err := l.change(l.request(drop, groupTables[0], "")); !errors.Is(err, catalog.ErrBusy) {
		t.Fatalf("a drop in the log of an earlier release gives %v", err)
	}
	if err := l.tryDrop(groupTables[0]); err != nil || l.view.Named(groupTables[0]) != nil {
		t.Fatalf("the drop gives %v, and leaves %v", err, l.view.Named(groupTables[0]))
	}
	check := func(when string, tables int64) {
		t.Helper()
		got := l.describe(l.view.Job(job.Number))
		if got.TablesDone != tables || got.GroupsDone != 0 || got.KeysVerified != uint64(tables)*groupTotals.Keys || got.Checksum != uint64(tables)*groupTotals.Checksum {
			t.Errorf("%s, the job is %v", when, got)
		}
	}
	check("after the drop", 0)
	l.failOver()
	l.hearStored(shards[1], catalog.Copies)
	l.turn()
	check("after the report of the rest", 1)
	if l.view.Reporting(job) || l.view.Named(groupTables[1]).Shown() != pb.TableRecord_READY {
		t.Errorf("the other table is %v", l.view.Named(groupTables[1]))
	}
}

func TestAfterACancelTheListingSaysWhichTablesOfAGroupAreInALostShard(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	l.loseFirstShard(shards)
	l.cancelJob(job)
	ls := &lister{outages: l.findOutages()}
	for i, want := range []string{fmt.Sprintf("shard %d: ", shards[0].Id), catalog.UnreportedNote} {
		if got := ls.describe(l.catalog, nil, groupTables[i]).Table.Reason; !strings.HasPrefix(got, want) {
			t.Errorf("table %s: %s", groupTables[i], got)
		}
	}
}

func TestALostShardThatHasOnlyOtherTablesLeftHoldsUpNoReport(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.publishGroup()
	now := func(i int) *pb.ShardAt { return catalog.At(l.shards()[i]) }
	l.apply(&pb.Command{Kind: &pb.Command_BeginMerge{BeginMerge: &pb.BeginMerge{Left: now(0), Right: now(1)}}})
	l.apply(&pb.Command{Kind: &pb.Command_CommitMerge{CommitMerge: now(1)}})
	l.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: now(0)}}})
	l.loseFirstShard([]*pb.Shard{l.shards()[0], shards[1]})
	l.cancelJob(job)
	if err := l.tryDrop(groupTables[0]); err != nil {
		t.Fatal(err)
	}
	if l.turn(); l.view.Reporting(job) {
		t.Error("the other table of the group waits for a shard that has none of it")
	}
}

func TestALostShardHoldsUpNoOtherUnit(t *testing.T) {
	l := newTestLeader(t)
	job, shards := l.planTables(false)
	l.seal(shards[0])
	l.turn()
	l.hear(shards[0], 0, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.hear(shards[0], 1, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.turn()
	if status := l.describe(l.view.Job(job.Number)); status.State != api.JobRunning || !strings.Contains(status.Reason, "lost its majority") {
		t.Errorf("while it loads, the job is %s: %s", status.State, status.Reason)
	}
	l.seal(shards[1])
	l.turn()
	l.hearStored(shards[1], catalog.Copies)
	l.turn()
	if done := l.describe(l.view.Job(job.Number)).TablesDone; done != 1 || l.view.Named(groupTables[1]).Shown() != pb.TableRecord_READY {
		t.Errorf("%d tables are done, and the sound one is %v", done, l.view.Named(groupTables[1]))
	}
}

// A replica that has no data has no mark either, so it does not say that it is unpublished.
func TestAReplicaWithoutDataDoesNotCountTowardsAReport(t *testing.T) {
	for _, state := range []pb.ReplicaReport_State{pb.ReplicaReport_JOINING, pb.ReplicaReport_BROKEN} {
		l := newTestLeader(t)
		job, shards := l.publishGroup()
		l.hearStored(shards[0], catalog.Copies)
		l.hearStored(shards[1], 1)
		l.hear(shards[1], 1, &pb.ReplicaReport{State: state})
		l.turn()
		l.checkShown("when the second replica is "+state.String(), job, api.TableRestoring, api.Reason_REASON_BEING_RESTORED)
	}
}

// While a job settles, a slow leader may take a census in every turn.
func TestACensusAndAStepEachReportAGroup(t *testing.T) {
	for _, census := range []bool{true, false} {
		l := newTestLeader(t)
		_, shards := l.publishGroup()
		d := &decide.Decider{View: l.view, Balancer: balance.New(), Clock: func() time.Time { return time.Now().Add(time.Hour) }}
		if !census {
			l.decide(d) // which takes the census that is due
		}
		for _, s := range shards {
			l.hearStored(s, catalog.Copies)
		}
		if commands, _ := l.decide(d); !slices.ContainsFunc(commands, func(c *pb.Command) bool { return c.GetReportTables() != nil }) {
			t.Errorf("a turn (census: %t) decides %v", census, commands)
		}
	}
}

// Nodes answer listings and waits from copies, which hear only of changes.
func TestTheListingsFeedFollowsAGroupToItsReport(t *testing.T) {
	l := newTestLeader(t)
	var copied *directory.Snapshot
	check := func(when, want string, whole bool) {
		t.Helper()
		changes, err := l.lister.changes(l.leader, copied.Feed())
		if err != nil || changes.Whole != whole {
			t.Fatalf("%s, the feed gives %v, %v", when, changes, err)
		}
		for _, name := range groupTables {
			if i := slices.IndexFunc(changes.Tables, func(row *pb.ListedTable) bool { return row.Table.Name == name }); i < 0 || changes.Tables[i].Table.State != want {
				t.Errorf("%s, %s is not %s in %v", when, name, want, changes.Tables)
			}
		}
		copied = copied.Next(changes)
	}
	job, shards := l.planGroup()
	check("while it loads", api.TableRestoring, true)
	for _, s := range shards {
		l.seal(s)
	}
	l.turn()
	check("when it is published", api.TableRestoring, false)
	l.cancelJob(job)
	check("after a cancel", api.TableUnavailable, false)
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	l.turn()
	check("when it is reported", api.TableReady, false)
}
