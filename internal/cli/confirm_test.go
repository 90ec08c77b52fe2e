package cli

import (
	"context"
	"io"
	"testing"

	"github.com/creack/pty"

	"github.com/longshore-db/longshore/api"
)

func (f *fakeAdmin) ChangeTable(_ context.Context, r *api.ChangeTableRequest) (*api.ChangeTableResponse, error) {
	return scripted[api.ChangeTableResponse](f, r)
}

// runOnTerminal runs a command for a user who types answer, and returns its exit status.
func (f *fakeAdmin) runOnTerminal(t *testing.T, answer string, args ...string) int {
	keyboard, terminal, err := pty.Open()
	if err != nil {
		t.Fatal(err)
	}
	defer keyboard.Close()
	defer terminal.Close()
	if _, err := io.WriteString(keyboard, answer+"\n"); err != nil {
		t.Fatal(err)
	}
	return Run(t.Context(), append(args, "--cluster", f.folders.OperatorDir), terminal, terminal, terminal)
}

func TestDropAsksOnlyOnATerminal(t *testing.T) {
	cluster := func() *fakeAdmin { return newFakeAdmin(t, &api.ChangeTableResponse{}) }
	if f := cluster(); f.runOnTerminal(t, "no", "table", "drop", "t") != 1 || len(f.requests) > 0 {
		t.Errorf("a drop that was declined sent %v", f.requests)
	}
	if cluster().runOnTerminal(t, "yes", "table", "drop", "t") != 0 {
		t.Error("a drop that was confirmed failed")
	}
	if cluster().runOnTerminal(t, "no", "table", "drop", "t", "--yes") != 0 {
		t.Error("a drop with --yes failed")
	}
	cluster().run(t, "table", "drop", "t").want(0, "Dropped t")
}

func TestRecoverNeedsYesWithoutATerminal(t *testing.T) {
	plan := &api.RecoverResponse{Risks: []string{"recent writes"}, Shards: []uint64{4}}
	for _, args := range [][]string{{"--gone", "n"}, {"--shard", "4"}} {
		f := newFakeAdmin(t, plan, &api.RecoverResponse{})
		f.run(t, append([]string{"recover"}, args...)...).want(2, "may lose", "nothing was changed", "--yes")
		if len(f.requests) > 1 {
			t.Errorf("%v went on to send %v", args, f.requests[1])
		}
	}
	if f := newFakeAdmin(t, plan, plan, &api.RecoverResponse{}); f.runOnTerminal(t, "yes", "recover", "--shard", "4") != 0 || len(f.requests) != 3 {
		t.Errorf("a recovery that was confirmed sent %v", f.requests)
	}
}

func TestARecoveryStopsIfItsPlanChangesWhileItAsks(t *testing.T) {
	from := func(node string) *api.RecoverResponse {
		return &api.RecoverResponse{Risks: []string{"it goes on from " + node}, Shards: []uint64{4}}
	}
	f := newFakeAdmin(t, from("a"), from("b"), &api.RecoverResponse{})
	if f.runOnTerminal(t, "yes", "recover", "--shard", "4") != 1 || len(f.requests) != 2 || !f.requests[1].(*api.RecoverRequest).DryRun {
		t.Errorf("it sent %v", f.requests)
	}
}

func TestRecoveringAllShardsFailsIfSomeStayLost(t *testing.T) {
	plan := &api.RecoverResponse{Shards: []uint64{4}, ShardsLeft: []uint64{5}}
	newFakeAdmin(t, plan, &api.RecoverResponse{}).run(t, "recover", "--shard", "all", "--yes").want(exitFailure, "Rebuilt 1 shard", "1 other shard could not")
}
