package coordinator

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// register does to the catalog what admitting a run does.
func (l testLeader) register(h *pb.Hello) {
	l.t.Helper()
	record, err := l.checkHello(h)
	if err != nil {
		l.t.Fatal(err)
	}
	l.apply(&pb.Command{Kind: &pb.Command_Register{Register: record}})
}

func (l testLeader) dismissalOf(h *pb.Hello) *pb.Dismissal {
	d := new(dismissal)
	_, err := l.checkHello(h)
	errors.As(err, &d)
	return d.why
}

func TestASupersededRunIsNeverAdmittedAgain(t *testing.T) {
	l := newTestLeader(t)
	original := &pb.Hello{Name: "n", Address: "here", Disk: 7, Incarnation: 1, Epoch: 10}
	l.register(original)
	late, err := l.checkHello(&pb.Hello{Name: "n", Address: "here", Disk: 7, Incarnation: 2, Epoch: 15})
	if err != nil {
		t.Fatal(err)
	}
	l.register(&pb.Hello{Name: "n", Address: "there", Disk: 7, Incarnation: 3, Epoch: 20, EarlierEpochs: []uint64{10}})
	if why := l.dismissalOf(original); why.GetSupersededBy() != 20 {
		t.Errorf("the original is told %v", why)
	}
	if err := l.try(&pb.Command{Kind: &pb.Command_Register{Register: late}}); !errors.Is(err, catalog.ErrStale) {
		t.Errorf("registering a run that was checked before a later one joined: %v", err)
	}
}

func TestADiskMayBeOldUntilItAccountsForEveryRun(t *testing.T) {
	l := newTestLeader(t)
	for i, run := range []struct {
		what     string
		repaired uint64
		earlier  []uint64
		mayBeOld bool
	}{
		{"the first run", 0, nil, false},
		{"a restart", 0, []uint64{1}, false},
		{"a copy from the first run", 0, []uint64{1}, true},
		{"a restart of that copy", 0, []uint64{1, 3}, true},
		{"a restart after its repair", 4, nil, false},
	} {
		epoch := uint64(i + 1)
		h := &pb.Hello{Name: "n", Disk: 7, Incarnation: epoch, Epoch: epoch, RepairedEpoch: run.repaired, EarlierEpochs: run.earlier}
		l.register(h)
		if got := newSession(l.view, h, nil).collect(l.view, nil).DiskMayBeOld; got != run.mayBeOld {
			t.Errorf("%s: DiskMayBeOld is %v", run.what, got)
		}
	}
}

func TestARemovedDiskNeverJoinsAgain(t *testing.T) {
	l := newTestLeader(t)
	l.register(&pb.Hello{Name: "n", Disk: 7, Incarnation: 1, Epoch: 1})
	l.apply(nodeStateCommand("n", pb.NodeRecord_GONE))
	refused := func(name string) bool {
		return l.dismissalOf(&pb.Hello{Name: name, Disk: 7, Incarnation: 9, Epoch: 9}).GetRemoved()
	}
	before := []bool{refused("n"), refused("other")}
	l.register(&pb.Hello{Name: "n", Disk: 8, Incarnation: 2, Epoch: 2})
	if after := []bool{refused("n"), refused("other")}; slices.Contains(before, false) || slices.Contains(after, false) {
		t.Errorf("refused under its own name and another: %v, and once it has a successor %v", before, after)
	}
}

func TestANamesakeDoesNotDisplaceANodeThatHasYetToFindTheLeader(t *testing.T) {
	l, folder := newTestLeader(t), trusttest.Folders(t).Node
	l.pool = rpc.NewPool(folder, nil)
	defer l.pool.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	original := &pb.Hello{Name: "n", Address: listener.Addr().String(), Disk: 7, Incarnation: 1, Epoch: 1}
	l.register(original)
	server, pool := rpc.NewServer(folder, slog.New(slog.DiscardHandler)), rpc.NewPool(folder, nil)
	defer pool.Close()
	server.Introduce(rpc.Member{Name: original.Name, Address: original.Address, Incarnation: original.Incarnation}, pool)
	go func() { _ = server.Serve(listener) }()
	if _, err := l.pool.Identify(t.Context(), original.Address); err != nil {
		t.Fatal(err)
	}

	namesake := &pb.Hello{Name: "n", Address: "127.0.0.1:1", Disk: 8, Incarnation: 2, Epoch: 2}
	if err := l.admit(t.Context(), namesake); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("beside the original: %v", err)
	}
	server.Close()
	if err := l.checkNameIsFree(t.Context(), namesake); err != nil {
		t.Errorf("once the original has stopped: %v", err)
	}
}
