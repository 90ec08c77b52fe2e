package coordinator

import (
	"errors"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func applyAt(t *testing.T, c *catalog.Catalog, index uint64, commands ...*pb.Command) {
	t.Helper()
	if err := errors.Join(c.Apply(index, &pb.Batch{Commands: commands})...); err != nil {
		t.Fatal(err)
	}
}

func beginLineage(c *catalog.Catalog, id uint64, forced bool) *pb.Command {
	return &pb.Command{Kind: &pb.Command_BeginLineage{BeginLineage: &pb.BeginLineage{Id: id, Forced: forced, CopyRevision: c.Revision()}}}
}

func registration(name string, disk uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: name, Disk: disk}}}
}

func TestANodeIsAdmittedOnlyIfTheCatalogHasAllThatItActedOn(t *testing.T) {
	c := catalog.New()
	applyAt(t, c, 10, &pb.Command{Kind: &pb.Command_Found{Found: 7}}, registration("n1", 0))
	applyAt(t, c, 20, beginLineage(c, 1, false))
	const admitted, refused, stopped = "admitted", "refused", "refused and stopped"
	expect := func(what string, cluster, lineage, seen uint64, want string) {
		t.Helper()
		err, got := checkLineage(&pb.Hello{Name: "n1", Cluster: cluster, Lineage: lineage, SeenGen: seen}, c), admitted
		if d, ok := errors.AsType[*dismissal](err); ok && d.why.Forked && !d.why.Removed {
			got = stopped
		} else if err != nil {
			got = refused
		}
		if got != want || err != nil && !strings.Contains(err.Error(), "so keep it") {
			t.Errorf("%s: %s (%v), want %s", what, got, err, want)
		}
	}
	expect("an empty disk", 0, 0, 0, admitted)
	expect("another cluster", 8, 1, 5, stopped)
	expect("an earlier release", 7, 0, 10, admitted)
	expect("an earlier release, past the copy that was upgraded", 7, 0, 11, refused)
	expect("up to date", 7, 1, 20, admitted)
	expect("ahead", 7, 1, 21, refused)
	expect("a lineage that has replaced this one", 7, 2, 1<<40, refused)

	applyAt(t, c, 30, beginLineage(c, 2, true))
	second := c.Revision()
	applyAt(t, c, 40, beginLineage(c, 3, true))
	expect("an earlier release, two forks ago", 7, 0, 10, admitted)
	expect("at the first fork", 7, 1, 20, admitted)
	expect("past the first fork", 7, 1, 21, stopped)
	expect("at the second fork", 7, 2, second, admitted)
	expect("past the second fork", 7, 2, second+1, stopped)
	expect("an earlier recovery that this catalog never knew", 7, 9, second, stopped)
	expect("a later recovery", 7, 9, 2*c.IDFloor(), refused)
}

// secondHistoryWithoutTerms returns a catalog that lists n1, and has gone on a second time from revision 10.
func secondHistoryWithoutTerms(t *testing.T) *catalog.Catalog {
	c := catalog.New()
	applyAt(t, c, 10, &pb.Command{Kind: &pb.Command_Found{Found: 7}}, beginLineage(c, 1, false), registration("n1", 1))
	applyAt(t, c, 1200)
	return c
}

func TestANodeThatJoinedInAnotherHistoryIsRefused(t *testing.T) {
	c := secondHistoryWithoutTerms(t)
	applyAt(t, c, 1201, registration("n2", 2), nodeStateCommand("n2", pb.NodeRecord_GONE))
	for what, node := range map[string]struct {
		name       string
		disk, seen uint64
		refused    bool
	}{
		"one that has acted":      {"n4", 4, 1100, true},
		"one with a removed name": {"n2", 5, 1100, true},
		"one that has only heard": {"n4", 4, 0, false},
		"a former disk":           {"n1", 9, 10, false},
		"a disk with a new name":  {"n4", 1, 10, false}, // which gets other advice
	} {
		h := &pb.Hello{Name: node.name, Disk: node.disk, Cluster: 7, Lineage: 1, SeenGen: node.seen}
		if err := checkLineage(h, c); errors.Is(err, errAhead) != node.refused || ahead(h, c) != node.refused {
			t.Errorf("%s: %v; a recovery names it: %t", what, err, ahead(h, c))
		}
	}
}

// The fourth release gives keepers up without beginning a lineage, so only the folder's age tells such a node from one that was away.
func TestAListedNodeOfAHistoryThatTheFourthReleaseLeftIsRefused(t *testing.T) {
	c, h := secondHistoryWithoutTerms(t), &pb.Hello{Name: "n1", Disk: 1, Cluster: 7, Lineage: 1, SeenGen: 1100, HeardRevision: 1100, OldFolder: true}
	if err := checkLineage(h, c); err != nil || ahead(h, c) {
		t.Errorf("it cannot take part in the migration: %v", err)
	}
	applyAt(t, c, 1201, migrateCommand)
	if err := checkLineage(h, c); err == nil || !strings.Contains(err.Error(), "export --from-disk") || !ahead(h, c) {
		t.Errorf("after the migration, it gets %v", err)
	}
}

func TestAForcedCatalogSweepsNoBackupAndReusesNoID(t *testing.T) {
	c := catalog.New()
	open := func(url string) *pb.Command {
		return &pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: &pb.JobRecord{Backup: &pb.BackupRecord{Request: &api.BackupRequest{Url: url}}}}}
	}
	step := func(s *pb.StepBackup) *pb.Command { return &pb.Command{Kind: &pb.Command_StepBackup{StepBackup: s}} }
	applyAt(t, c, 1, beginLineage(c, 1, false), open("copying"), open("abandoned"))
	for job := uint64(1); job <= 2; job++ {
		applyAt(t, c, 1+job, step(&pb.StepBackup{Job: job, Step: &pb.StepBackup_Begin{Begin: job}}),
			step(&pb.StepBackup{Job: job, Attempt: 1, Step: &pb.StepBackup_Taken_{Taken: &pb.StepBackup_Taken{}}}))
	}
	applyAt(t, c, 4, step(&pb.StepBackup{Job: 2, Attempt: 1, Step: &pb.StepBackup_Abandon{Abandon: true}}))
	jobs := c.Backups()
	applyAt(t, c, 5, beginLineage(c, 2, true), open("next"))
	for _, job := range jobs {
		if job.State != pb.JobRecord_FAILED || catalog.NeedsCleanup(job) || !strings.Contains(job.Backup.Left, "inspect") {
			t.Errorf("after the recovery: %v", job)
		}
	}
	if next := c.Backups(); len(jobs) != 2 || len(next) != 1 || next[0].Number < 1<<36 {
		t.Errorf("the backups at work were %v, and are %v", jobs, next)
	}
}

func TestANodeOfAnEarlierReleaseIsRefusedIfItHoldsTablesThatTheCatalogLost(t *testing.T) {
	span := keys.TableSpan(5)
	hello := func(published bool) *pb.Hello {
		return &pb.Hello{Name: "n1", Cluster: 7, Copies: []*pb.Copy{{Shard: 3, Start: span.Start, End: span.End, Published: published}}}
	}
	for what, forced := range map[string]bool{"rebuilt by that release": false, "recovered by force": true} {
		c := catalog.New()
		applyAt(t, c, 1, &pb.Command{Kind: &pb.Command_Found{Found: 7}})
		if checkRebuilt(c, 99, nil) == nil || checkRebuilt(c, 0, map[string]*pb.Hello{"n1": hello(true)}) == nil {
			t.Error("a catalog that has yet to learn from its nodes is upgraded")
		}
		if !forced {
			applyAt(t, c, 2, &pb.Command{Kind: &pb.Command_BeginSurvey{BeginSurvey: &pb.BeginSurvey{Rebuild: 99}}})
			if err := checkRebuilt(c, 99, map[string]*pb.Hello{"n1": hello(false)}); err != nil {
				t.Errorf("after the survey: %v", err)
			}
		}
		applyAt(t, c, 3, beginLineage(c, 1, forced))
		if kept, loaded := checkLineage(hello(true), c), checkLineage(hello(false), c); kept == nil || loaded != nil {
			t.Errorf("%s: a published copy gets %v, and part of an unfinished restore %v", what, kept, loaded)
		}
	}
}
