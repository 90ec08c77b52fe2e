package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication/wire"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// issueOwn gives a process of the local cluster new credentials for its next start, and returns their holder.
func (o *operator) issueOwn(name string) *operator {
	process, holder := trust.ProcessOf(name), *o
	role, _, _ := strings.Cut(process, "-")
	holder.dir = filepath.Join(o.dir, "credentials", process)
	o.must(os.RemoveAll(holder.dir))
	o.run("cert", "issue", "--role", role, "--name", name, "--to", holder.dir)
	return &holder
}

// restartAs restarts one process with credentials of its own.
func (o *operator) restartAs(name string) {
	o.issueOwn(name)
	o.kill(trust.ProcessOf(name))
	o.up(3)
}

func TestAClusterMovesToNamedCredentialsAndRevokesSome(t *testing.T) {
	o, want := newOperator(t), contents{}
	o.up(3)
	o.createWithValue(want, "orders")
	shared := *o
	shared.dir = filepath.Join(o.dir, "credentials")
	shared.run("cert", "show").shows(trust.SharedName)
	for _, name := range slices.Concat(allCoordinators, nodeNames(3)) {
		o.fail("cert", "revoke", trust.SharedName).says("nothing was revoked", name)
		o.restartAs(name)
	}
	shared.run("get", "orders", "k")
	o.run("cert", "revoke", trust.SharedName)
	shared.fail("get", "orders", "k").says("revoked")

	o.fail("cert", "revoke", o.leadingCoordinator()).says("leads the catalog")
	follower := slices.DeleteFunc(slices.Clone(allCoordinators), func(name string) bool { return name == o.leadingCoordinator() })[0]
	for _, name := range []string{"node-2", follower} {
		o.run("cert", "revoke", name)
		o.createWithValue(want, "without-"+name)
		o.awaitStatusWords(true, name)
		o.run("nodes").shows("are revoked")
		o.restartAs(name + "@2")
	}
	o.awaitRepair()
	o.checkExport(want)

	backup := filepath.Join(o.work, "backup")
	o.run("backup", "--to", backup)
	o.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
	o.forgetCluster()
	o.issueOwn("node-2")
	o.up(3)
	o.fail("restore", backup).says("processes of this one use: node-2;")
	o.restartAs("node-2@2")
	o.restore(backup)
}

func TestMostCoordinatorsCannotBeRevokedAndARevokedOneIsNamed(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	for _, name := range allCoordinators {
		o.restartAs(name)
	}
	leader := o.leadingCoordinator()
	others := slices.DeleteFunc(slices.Clone(allCoordinators), func(name string) bool { return name == leader })
	o.retry("cert", "revoke", others[0])
	o.awaitStatusWords(true, "are revoked; start it with new ones")
	o.fail("cert", "revoke", others[1]).says("nothing was revoked")
	o.kill(others[1])
	o.awaitStatusWords(true, others[0]+" is refused")
}

func TestNamedCredentialsPassForNoOtherProcess(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	node, coordinator := o.issueOwn("node-3"), o.issueOwn("coordinator-3")
	for _, serve := range [][]string{{"node", "--name", "node-1"}, {"coordinator", "--name", "node-3"}} {
		node.fail(slices.Concat([]string{"serve"}, serve, []string{"--data", t.TempDir(), "--advertise", "127.0.0.1:1"})...).says("are not those of")
	}

	leader := o.leadingCoordinator()
	unary := func(method string, request any) func(grpc.ClientConnInterface) error {
		return func(conn grpc.ClientConnInterface) error {
			return conn.Invoke(o.ctx, method, request, new(emptypb.Empty))
		}
	}
	stream := func(method string, first any) func(grpc.ClientConnInterface) error {
		return func(conn grpc.ClientConnInterface) error {
			s, err := conn.NewStream(o.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
			if err != nil {
				return err
			}
			_ = s.SendMsg(first) // a refusal comes with the answer
			return s.RecvMsg(new(emptypb.Empty))
		}
	}
	for what, c := range map[string]struct {
		from *operator
		to   string
		call func(grpc.ClientConnInterface) error
	}{
		"another node's hello":      {node, leader, stream(pb.Control_Session_FullMethodName, &pb.Report{Hello: &pb.Hello{Name: "node-1"}})},
		"another node's copies":     {node, leader, unary(pb.Control_CheckDeletion_FullMethodName, &pb.DeletionRequest{Name: "node-1"})},
		"another node's loan":       {node, "node-2", unary(pb.Loans_Borrow_FullMethodName, &pb.LoanRequest{Node: "node-1"})},
		"another node's link":       {node, "node-2", stream(wire.Raft_Link_FullMethodName, &wire.Frame{From: "node-1", To: "node-2"})},
		"another node's stamp":      {node, "node-2", unary(wire.Raft_Note_FullMethodName, &wire.NoteRequest{Disk: "node-1", Witness: "node-2"})},
		"a namesake's stamp":        {node, "node-2", unary(wire.Raft_Note_FullMethodName, &wire.NoteRequest{Disk: "coordinator/node-3", Witness: "node-2"})},
		"a link to a coordinator":   {node, leader, stream(wire.Raft_Link_FullMethodName, &wire.Frame{From: "node-3", To: leader})},
		"a node's call to a keeper": {node, "node-2", unary(keeperpb.Keeping_List_FullMethodName, &keeperpb.ListRequest{})},
		"a node's greeting":         {node, leader, unary(quorumpb.Quorum_Greet_FullMethodName, &quorumpb.Greeting{Self: &quorumpb.Seat{Name: "node-3"}})},
		"another's greeting":        {coordinator, leader, unary(quorumpb.Quorum_Greet_FullMethodName, &quorumpb.Greeting{Self: &quorumpb.Seat{Name: "coordinator-1"}})},
		"another's seat":            {coordinator, leader, unary(quorumpb.Quorum_Admit_FullMethodName, &quorumpb.AdmitRequest{Seat: &quorumpb.Seat{Name: "coordinator-1"}})},
	} {
		if err := c.call(o.connectAs(c.from, c.to)); api.ReasonOf(err) != api.Reason_REASON_PERMISSION_DENIED {
			t.Errorf("%s gives %v", what, err)
		}
	}
}

func TestProcessesTakeNamedCredentialsInMidUpgrade(t *testing.T) {
	o, want := newOperator(t), contents{}
	old := o.withRelease(fifthRelease)
	old.up(3)
	for _, name := range allCoordinators {
		o.issueOwn(name)
		old.roll(binary, name)
	}
	o.issueOwn("node-1")
	old.roll(old.program, "node-1")
	o.createWithValue(want, "mixed")
	o.fail("cert", "revoke", "node-1").says("nothing was revoked", "upgrade finish")
	for _, name := range nodeNames(3) {
		o.roll(binary, name)
	}
	o.run("upgrade", "finish")
	o.run("cert", "revoke", "node-1")
	o.checkExport(want)
}

func TestTheFifthReleasesRevocationOfSharedCredentialsWaitsForTheUpgrade(t *testing.T) {
	o, want := newOperator(t), contents{}
	old, all := o.withRelease(fifthRelease), slices.Concat(allCoordinators, nodeNames(3))
	old.up(3)
	old.run("cert", "revoke", trust.SharedName, "--force")
	old.roll(binary, all...)
	o.createWithValue(want, "orders")
	o.fail("upgrade", "finish").says(trust.SharedName, "node-1")
	for _, name := range all {
		o.issueOwn(name)
		o.roll(binary, name)
	}
	o.run("upgrade", "finish")
	shared := *o
	shared.dir = filepath.Join(o.dir, "credentials")
	o.eventually(func() error {
		get := shared.start("get", "orders", "k")
		return unless(get.status() != 0 && strings.Contains(get.String(), "revoked"), "%s", get)
	})
	o.checkExport(want)
}
