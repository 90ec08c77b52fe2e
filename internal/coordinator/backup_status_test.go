package coordinator

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAFailedBackupShowsUntilALaterCutStandsInForIt(t *testing.T) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	succeed := &pb.StepBackup{Step: &pb.StepBackup_Succeed{Succeed: true}}
	point := []*pb.StepBackup{begin, taken, commit, {Step: &pb.StepBackup_NextFolder{NextFolder: "next"}}}
	openStanding := func(id string) *pb.JobRecord {
		job := &pb.JobRecord{Id: id, SubmittedMs: 1, Backup: &pb.BackupRecord{Request: &api.BackupRequest{Url: id, EveryMs: 1000}, Standing: &pb.Standing{}}}
		l.apply(&pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: job}})
		return job
	}
	want := func(count int, when string) {
		t.Helper()
		if _, failed, _ := l.notableJobs(); len(failed) != count {
			t.Errorf("%s, %d failures show", when, len(failed))
		}
	}
	older, offsite := openStanding("older"), l.openBackup("offsite", begin, taken)
	l.openBackup("local", begin, taken, commit, succeed)
	l.step(offsite, fail)
	want(1, "after a newer job has succeeded first")
	l.step(older, point...)
	want(0, "after an older job's later point")
	l.step(openStanding("standing"), fail)
	l.openBackup("single", begin, taken, commit, succeed)
	want(1, "with a single backup in place of a standing one")
	l.step(older, point...)
	want(0, "with another standing backup")
}

func TestABackupThatStandsStillIsAProblem(t *testing.T) {
	l := newTestLeader(t)
	job := l.openBackup("nightly", begin, taken)
	run := &backupRun{record: job}
	l.backups = map[uint64]*backupRun{job.Number: run}
	for _, active := range []bool{true, false, true} {
		for range 30 {
			run.active.Store(active)
			l.sampleJobs()
		}
		found := problems.List(problems.Facts{View: l.view, Progress: l.progress, Jobs: []*api.Job{l.describe(job)}})
		if slices.ContainsFunc(found, func(p *api.Problem) bool { return p.Kind == "job_stalled" && p.Count == 1 }) == active {
			t.Errorf("with active %t, whether the job has stalled is wrong", active)
		}
	}
}
