package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

func jobIn(state, reason string) *api.Job {
	return &api.Job{Id: "monday", Kind: "restore", State: state, Reason: reason, Tables: 2, Bytes: 36e12, Checksum: 1<<63 + 1}
}

var errBroken = status.Error(codes.Unavailable, "connection lost")

func TestRestoreRepeatsItsRequestAndOutlastsTrouble(t *testing.T) {
	f := newFakeAdmin(t,
		api.Errorf(api.Reason_REASON_UNAVAILABLE, "lost the lead"),
		&api.RestoreResponse{Job: jobIn("running", "")},
		errBroken, api.NotLeader(""), api.Errorf(api.Reason_REASON_UNAVAILABLE, "catching up"),
		jobIn("paused", "the store is down"),
		jobIn("succeeded", ""))
	report := filepath.Join(t.TempDir(), "report.json")
	result := f.run(t, "restore", "/backups/one", "--json", "--report", report, "--tables", "a,b", "--tables", "c*", "--exclude", "cx",
		"--first", "c1", "--prefix", "new/", "--shard-size", "64MiB", "--rate-limit", "10MB/s", "--source", "peers", "--id", "monday")
	result.want(0, "paused: the store is down").wantFields(map[string]any{
		"id": "monday", "state": "succeeded", "reason": "", "tables": 2.0, "tables_done": 0.0,
		"bytes": 36e12, "bytes_done": 0.0, "seconds": 0.0, "checksum": "8000000000000001",
	})
	if saved, err := os.ReadFile(report); string(saved) != result.stdout {
		t.Errorf("the report is %q, %v", saved, err)
	}
	want := &api.RestoreRequest{
		Url: "file:///backups/one", Id: "monday", Tables: []string{"a,b", "c*"}, Exclude: []string{"cx"}, First: []string{"c1"},
		Prefix: "new/", ShardSize: 64 << 20, RateLimit: 1e7, Source: api.Source_SOURCE_PEERS, Token: f.requests[0].(*api.RestoreRequest).Token,
	}
	if want.Token == 0 || !proto.Equal(f.requests[0], want) || !proto.Equal(f.requests[1], want) {
		t.Errorf("sent %v, want %v twice", f.requests[:2], want)
	}
}

func TestACommandThatCannotTellItsOutcomeSaysSo(t *testing.T) {
	broken := status.Error(codes.Internal, "stream terminated")
	f := newFakeAdmin(t, broken, jobIn("running", ""), broken, api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "not finished"))
	f.run(t, "restore", "/b").want(1, "outcome unknown", "longshore jobs")
	f.run(t, "job", "cancel", "monday").want(1, "outcome unknown", "longshore job show monday")
	f.run(t, "job", "pause", "monday").want(1, "not finished")
}

func TestOnlySuccessExitsWithZero(t *testing.T) {
	f := newFakeAdmin(t, jobIn("failed", "7.sst is cut short"), jobIn("cancelled", ""),
		&api.RestoreResponse{Job: jobIn("failed", "7.sst is cut short"), Attached: true},
		api.Errorf(api.Reason_REASON_REFUSED, "table orders exists"))
	f.run(t, "job", "wait", "monday", "--json").want(1, "7.sst", "longshore job resume monday").wantFields(map[string]any{"state": "failed"})
	f.run(t, "job", "wait", "monday").want(1, "cancelled")
	f.run(t, "restore", "/b", "--detach").want(1, "7.sst")
	f.run(t, "restore", "/b").want(1, "longshore: table orders exists\n")
}

func TestAFailedJobIsToldOnceHowToResume(t *testing.T) {
	f := newFakeAdmin(t, jobIn("failed", "7.sst is cut short; put the right files back, then run `longshore job resume monday`"))
	said := f.run(t, "job", "wait", "monday", "--json").want(1, "back, then run `longshore job resume monday --cluster ").stderr
	if strings.Count(said, "job resume") != 1 {
		t.Errorf("it said %q", said)
	}
}

func TestAnInterruptOnlyDetaches(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f := newFakeAdmin(t, &api.RestoreResponse{Job: jobIn("running", "")}, (func())(interrupt), errBroken)
	transcribe(ctx, t, "restore", "/b", "--cluster", f.folders.OperatorDir).want(1, "goes on", "longshore job wait monday --cluster ")
}

func TestDetachAndDryRun(t *testing.T) {
	plan := &api.RestoreResponse{Plan: &api.Plan{Tables: 64000, Shards: 9, DiskNeeded: 2e9, DiskFree: 5e9, Balance: &api.Balance{ByteSkew: 1.25}}}
	f := newFakeAdmin(t, &api.RestoreResponse{Job: jobIn("running", "")}, plan, plan)
	if got := f.run(t, "restore", "/b", "--detach").want(0).stdout; got != "monday\n" {
		t.Errorf("stdout is %q", got)
	}
	f.run(t, "restore", "/b", "--dry-run").want(0, "64,000 tables", "2.00 GB needed and 5.00 GB free")
	f.run(t, "restore", "/b", "--dry-run", "--json").want(0).wantFields(map[string]any{"shards": 9.0, "small_shards": 0.0, "byte_skew": 1.25})
}

func TestSteeringAJob(t *testing.T) {
	f := newFakeAdmin(t, jobIn("running", ""), jobIn("running", ""))
	f.run(t, "job", "limit", "monday", "2MB/s").want(0)
	f.run(t, "job", "first", "monday", "a*", "b").want(0)
	for i, want := range []*api.ControlJobRequest{
		{Id: "monday", Action: api.ControlJobRequest_ACTION_LIMIT, RateLimit: 2e6},
		{Id: "monday", Action: api.ControlJobRequest_ACTION_FIRST, First: []string{"a*", "b"}},
	} {
		if want.Token = f.requests[i].(*api.ControlJobRequest).Token; want.Token == 0 || !proto.Equal(f.requests[i], want) {
			t.Errorf("sent %v, want %v", f.requests[i], want)
		}
	}
}

func TestVerifyStartsABrokenStreamAgain(t *testing.T) {
	page := func(name, problem string) *api.VerifyResponse {
		return &api.VerifyResponse{Tables: []*api.VerifiedTable{{Name: name, Problem: problem}}}
	}
	f := newFakeAdmin(t, page("a", ""), errBroken, page("a", ""), page("b", "node-2 disagrees"), &api.VerifyResponse{})
	rows := f.run(t, "verify", "--json").want(1, "1 of 2 tables").objects()
	if len(rows) != 2 || rows[0]["ok"] != true || rows[1]["ok"] != false {
		t.Errorf("got %v", rows)
	}
}

func TestWaitingForNodesAndDrains(t *testing.T) {
	members := func(live bool) *api.ListNodesResponse {
		return &api.ListNodesResponse{Nodes: []*api.Node{{Name: "c", Role: "coordinator", Live: true}, {Name: "n", Role: "node", Live: live}}}
	}
	f := newFakeAdmin(t, members(false), members(true), &api.ChangeNodeResponse{ReplicasLeft: 3}, &api.ChangeNodeResponse{})
	if rows := f.run(t, "nodes", "--wait", "1", "--json").want(0).objects(); rows[1]["live"] != true || rows[1]["leader"] != false {
		t.Errorf("got %v", rows)
	}
	f.run(t, "node", "drain", "n").want(0, "still holds 3 replicas", "n is drained")
}

func TestMaintainAnnouncesOnceAndThenOnlyChecks(t *testing.T) {
	wait := &api.ChangeNodeResponse{ShardsAtRisk: 2, WaitingFor: []string{"m"}}
	f := newFakeAdmin(t, wait, wait, &api.ChangeNodeResponse{})
	f.run(t, "node", "maintain", "n").want(0, "Do not stop n yet", "n is safe to stop")
	for i, want := range []bool{false, true, true} {
		if got := f.requests[i].(*api.ChangeNodeRequest); got.CheckOnly != want {
			t.Errorf("request %d is %v", i, got)
		}
	}
}

func TestRecoverSaysWhatMayBeLostFirst(t *testing.T) {
	risk := &api.RecoverResponse{Risks: []string{"recent writes to shard 4"}}
	f := newFakeAdmin(t, risk, risk, &api.RecoverResponse{})
	f.run(t, "recover", "--gone", "n", "--dry-run").want(0, "shard 4")
	f.run(t, "recover", "--gone", "n", "--yes").want(0, "shard 4", "goes on without n")
	for i, dryRun := range []bool{true, true, false} {
		if want := (&api.RecoverRequest{Gone: "n", DryRun: dryRun}); !proto.Equal(f.requests[i], want) {
			t.Errorf("request %d is %v, want %v", i, f.requests[i], want)
		}
	}
}

func TestOutputIsSafeToShow(t *testing.T) {
	f := newFakeAdmin(t, api.Errorf(api.Reason_REASON_REFUSED, "table x\x1b[2J exists"))
	f.run(t, "jobs").want(0, "on-the-first-page", `a\x1b[2Jb`)
	f.run(t, "restore", "/b").want(1, `x\x1b[2J`)
	if r := f.run(t, "restore", "s3://key:hunter2@bucket/b").want(2); strings.Contains(r.stderr, "hunter2") {
		t.Errorf("a secret is echoed: %s", r.stderr)
	}
	transcribe(t.Context(), t, "restore", "/b", "--cluster", f.folders.ClientDir).want(1, "needs the operator role")
}
