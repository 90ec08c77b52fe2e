package coordinator

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func (l testLeader) tryOnce(token uint64, commands ...*pb.Command) error {
	return errors.Join(l.catalog.Apply(l.catalog.Revision()+1, &pb.Batch{Token: token, Commands: commands})...)
}

// openRestore returns the command that opens a job with these tables.
func (l testLeader) openRestore(id string, names ...string) *pb.Command {
	var tables []backup.Table
	for _, name := range names {
		tables = append(tables, backup.Table{Name: name})
	}
	job := &pb.JobRecord{Id: id, Request: &api.RestoreRequest{}, Tables: int64(len(names)), Shards: 1, Claims: catalog.Claims("", tables)}
	return &pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: l.catalog.NamesRevision()}}}
}

var refuse = &pb.Command{Kind: &pb.Command_Refuse{Refuse: &pb.Refusal{Reason: api.Reason_REASON_REFUSED, Message: "too few nodes"}}}

func TestATryThatArrivesAfterARefusalChangesNothing(t *testing.T) {
	l := newTestLeader(t)
	late := l.request(drop, "first", "")
	if err := errors.Join(l.tryOnce(1000, refuse), l.tryOnce(late.Token, refuse)); err != nil {
		t.Fatal(err)
	}
	var checkpoint bytes.Buffer
	if err := l.catalog.Capture()(&checkpoint); err != nil {
		t.Fatal(err)
	}
	var err error
	if l.catalog, err = catalog.Read(&checkpoint); err != nil {
		t.Fatal(err)
	}
	if err := l.tryOnce(1000, l.openRestore("late", "t")); !errors.Is(err, catalog.ErrAnswered) || len(l.catalog.Jobs()) > 0 {
		t.Errorf("a refused restore gave %v, and the jobs are %v", err, l.catalog.Jobs())
	}
	if err := l.change(late); !errors.Is(err, catalog.ErrAnswered) || l.catalog.Named("first").State != pb.TableRecord_READY {
		t.Errorf("a refused drop gave %v, and the table is %v", err, l.catalog.Named("first"))
	}
}

func TestAnAppliedCommandIsNeitherRefusedNorAppliedAgain(t *testing.T) {
	l := newTestLeader(t)
	job := l.openBackup("b")
	pause := &pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: job.Number, Action: api.ControlJobRequest_ACTION_PAUSE}}}
	if err := errors.Join(l.tryOnce(1000, pause), l.act(job, api.ControlJobRequest_ACTION_RESUME)); err != nil {
		t.Fatal(err)
	}
	if err := l.tryOnce(1000, pause); !errors.Is(err, catalog.ErrAnswered) || job.Held {
		t.Errorf("a late try of the pause gave %v, and the job is %v", err, job)
	}
	if err := l.tryOnce(1000, refuse); !errors.Is(err, catalog.ErrAnswered) || l.host.Answer(1000).Refusal != nil {
		t.Errorf("refusing the pause gave %v, and its answer is %v", err, l.host.Answer(1000))
	}
}

func TestATryThatOutlivesItsAnswerNeitherActsNorIsRefused(t *testing.T) {
	l := newTestLeader(t)
	since := l.catalog.Revision()
	for token := uint64(1000); token == 1000 || l.host.Answer(1000) != nil; token++ {
		if err := l.tryOnce(token, refuse); err != nil {
			t.Fatal(err)
		}
	}
	for _, command := range []*pb.Command{l.openRestore("late", "t"), refuse} {
		errs := l.catalog.Apply(l.catalog.Revision()+1, &pb.Batch{Token: 1000, Since: since, Commands: []*pb.Command{command}})
		if !errors.Is(errs[0], catalog.ErrForgotten) || len(l.catalog.Jobs()) > 0 {
			t.Errorf("%v gave %v, and the jobs are %v", command, errs, l.catalog.Jobs())
		}
	}
}

func TestAnUnfinishedPlanReservesOnlyItsOwnNames(t *testing.T) {
	l := newTestLeader(t)
	l.apply(l.openRestore("stuck", "a", "c"))
	l.mustChange(create, "b", "")
	l.mustChange(rename, "first", "d")
	if _, _, err := l.restores.CheckNames(&pb.JobRecord{Request: &api.RestoreRequest{}}, []backup.Table{{Name: "e"}}); err != nil {
		t.Errorf("restoring another name gave %v", err)
	}
	l.apply(l.openRestore("other", "e"))

	_, _, restoring := l.restores.CheckNames(&pb.JobRecord{Request: &api.RestoreRequest{}}, []backup.Table{{Name: "f"}, {Name: "c"}})
	for _, err := range []error{restoring, l.change(l.request(create, "a", "")), l.change(l.request(rename, "b", "c"))} {
		if api.ReasonOf(refusal(err)) != api.Reason_REASON_REFUSED || !strings.Contains(err.Error(), "job stuck") {
			t.Errorf("taking one of the job's names gave %v", err)
		}
	}
	if l.view.MayClaim("f") || !l.view.MayClaim("c") {
		t.Error("clients are told the wrong names may be restored")
	}
}

func TestABackupAndAVerifyWaitForTheNamesOfAnUnfinishedPlan(t *testing.T) {
	l := newTestLeader(t)
	open := l.openRestore("stuck", "a")
	open.GetOpenJob().Job.Request.Prefix = "new/"
	l.apply(open)
	for patterns, waits := range map[string]bool{"": true, "*": true, "first new/a*": true, "first": false, "f*": false} {
		if _, err := newVerification(l.host.Layout(), strings.Fields(patterns)); (api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE) != waits {
			t.Errorf("verifying %q gave %v", patterns, err)
		}
		for _, partial := range []bool{false, true} {
			_, err := backupjob.NewPlan(l.host.Layout(), &pb.BackupRecord{Request: &api.BackupRequest{Tables: strings.Fields(patterns), AllowPartial: partial}})
			if (err != nil) != waits || waits && !strings.Contains(err.Error(), "job stuck") {
				t.Errorf("backing up %q, with AllowPartial %t, gave %v", patterns, partial, err)
			}
		}
	}
}

func TestANodeThatReconnectsIsProbedAgain(t *testing.T) {
	l := newTestLeader(t)
	l.sessions = map[string]*session{"node-0": {wake: parallel.NewSignal()}, "node-1": {wake: parallel.NewSignal()}}
	p := newSurvey(&pb.Probe{}, func(string) bool { return true })
	p.ask(l.sessions)
	p.answer("node-0", &pb.ProbeResult{})
	again := &session{wake: parallel.NewSignal()}
	l.sessions["node-1"] = again
	if over, err := l.checkProbe(p, false); over || len(again.probes) != 1 {
		t.Fatalf("the probe is over (%v, %v), and was sent again %d times", over, err, len(again.probes))
	}
	p.answer("node-1", &pb.ProbeResult{Error: "denied"})
	if _, err := l.checkProbe(p, false); err == nil || !strings.Contains(err.Error(), "node-1") {
		t.Errorf("the probe gave %v", err)
	}
}
