package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/api"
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
