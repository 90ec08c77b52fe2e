package local

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 2 && os.Args[1] == "serve" {
		fmt.Println(serveStandIn(os.Args[3:]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// serveStandIn is a process that answers health checks and calls every process live.
func serveStandIn(args []string) error {
	flags, values := flag.NewFlagSet("serve", flag.ExitOnError), map[string]*string{}
	for _, name := range []string{"cluster", "data", "name", "zone", "listen", "advertise", "fail"} {
		values[name] = flags.String(name, "", "")
	}
	_ = flags.Parse(args)
	if *values["fail"] != "" {
		return errors.New(*values["fail"])
	}
	folder, err := trust.Load(*values["cluster"])
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *values["listen"])
	if err != nil {
		return err
	}
	server := rpc.NewServer(folder, slog.Default())
	api.RegisterAdminServer(server, standIn{dir: filepath.Dir(*values["data"])})
	return server.Serve(listener)
}

type standIn struct {
	api.UnimplementedAdminServer
	dir string
}

func (s standIn) ListNodes(context.Context, *api.ListNodesRequest) (*api.ListNodesResponse, error) {
	if exists(filepath.Join(s.dir, "leaderless")) {
		return nil, api.Errorf(api.Reason_REASON_NOT_LEADER, "two disks are empty")
	}
	l, err := readLayout(s.dir)
	reply := new(api.ListNodesResponse)
	for _, p := range l.Processes {
		node := &api.Node{Name: p.Name, Address: p.Advertise, Live: true, KeepsCatalog: true}
		if exists(filepath.Join(s.dir, p.Name+".gone")) {
			node.Live, node.State = false, "gone"
		}
		reply.Nodes = append(reply.Nodes, node)
	}
	return reply, err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string, options Options) *Cluster {
	t.Helper()
	options.Attached = true
	c, err := Open(dir, options)
	must(t, err)
	t.Cleanup(func() { must(t, c.Down(context.Background())) })
	return c
}

func up(t *testing.T, c *Cluster) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return c.Up(ctx)
}

// pids returns the running processes' pids, having checked them against their pid files.
func pids(t *testing.T, c *Cluster) map[string]int {
	t.Helper()
	running := map[string]int{}
	for _, p := range c.Processes() {
		pid, err := c.Pid(p.Name)
		must(t, err)
		if pid == 0 {
			continue
		}
		running[p.Name] = pid
		if text, _ := os.ReadFile(c.pidFile(p.Name)); string(text) != fmt.Sprintln(pid) {
			t.Errorf("%s has pid %d, and its pid file says %q", p.Name, pid, text)
		}
	}
	return running
}

func TestUpStartsOnlyWhatIsMissing(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir, Options{Nodes: 2, Zones: 3})
	must(t, up(t, first))
	before := pids(t, first)

	// A crash that `up` follows at once, a wiped disk and a lost pid file.
	must(t, syscall.Kill(before["node-1"], syscall.SIGKILL))
	must(t, os.RemoveAll(first.DataDir("node-1")))
	must(t, os.Remove(first.pidFile("node-2")))
	second := open(t, dir, Options{Nodes: 4})
	must(t, up(t, second))
	after := pids(t, second)
	for name, pid := range before {
		if restarted := after[name] != pid; restarted != (name == "node-1") {
			t.Errorf("%s went from pid %d to %d", name, pid, after[name])
		}
	}
	if len(after) != 7 || !slices.Equal(second.Processes()[:5], first.Processes()) {
		t.Errorf("running: %v\nlaid out: %v\nbefore: %v", after, second.Processes(), first.Processes())
	}
	if nodes := second.Nodes(); nodes[2].Zone != "zone-3" || nodes[3].Zone != "zone-1" {
		t.Errorf("the added nodes are %v", nodes[2:])
	}

	must(t, second.Pause("node-3"))
	whole, err := Existing(dir)
	must(t, err)
	must(t, whole.Down(t.Context()))
	if left := pids(t, whole); len(left) > 0 || exists(whole.pidFile("node-3")) {
		t.Errorf("after Down: %v", left)
	}
}

func TestUpStartsNothingBesideARunningCopyOfItsFolder(t *testing.T) {
	slowtest.SkipIfShort(t)
	original := open(t, t.TempDir(), Options{Nodes: 2})
	dir := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(dir, os.DirFS(original.Dir())))
	copied := open(t, dir, Options{})

	// Of two that start at once, one gets every port.
	results := make(chan error)
	go func() { results <- up(t, original) }()
	go func() { results <- up(t, copied) }()
	if first, second := <-results, <-results; (first == nil) == (second == nil) || !strings.Contains(fmt.Sprint(first, second), "is taken") {
		t.Fatalf("they ended with %v and %v", first, second)
	}
	if len(pids(t, original)) == 0 {
		original, copied = copied, original
	}
	// A process of the copy must not fill a gap in the original either.
	must(t, original.Kill("node-2"))
	if err := up(t, copied); err == nil || len(pids(t, copied)) > 0 {
		t.Fatalf("it ended with %v, and runs %v", err, pids(t, copied))
	}

	must(t, original.Down(t.Context()))
	must(t, up(t, copied))
}

func TestAStalePidIsNeverSignalled(t *testing.T) {
	c := open(t, t.TempDir(), Options{Nodes: 1})
	must(t, c.Start("node-1"))
	must(t, c.Kill("node-1"))

	bystander := exec.Command("cat")
	input, err := bystander.StdinPipe()
	must(t, err)
	must(t, bystander.Start())
	for _, path := range []string{c.pidFile("node-1"), c.runFile("node-1")} {
		must(t, os.WriteFile(path, fmt.Appendln(nil, bystander.Process.Pid), 0o600))
	}
	must(t, c.Kill("node-1"))
	must(t, c.Down(t.Context()))
	must(t, up(t, c))
	if pid := pids(t, c)["node-1"]; pid == 0 || pid == bystander.Process.Pid {
		t.Errorf("node-1 has pid %d", pid)
	}
	must(t, input.Close())
	if err := bystander.Wait(); err != nil {
		t.Errorf("the bystander ended with %v", err)
	}
}

func TestUpNamesAProcessThatExitsUnlessItIsRetired(t *testing.T) {
	c := open(t, t.TempDir(), Options{Nodes: 2, Launch: func(p Process, command *exec.Cmd) {
		if p.Name == "node-2" {
			command.Args = append(command.Args, "--fail", "the disk is on fire")
		}
	}})
	if err := up(t, c); err == nil || !strings.Contains(err.Error(), "node-2") || !strings.Contains(err.Error(), "the disk is on fire") {
		t.Fatalf("got %v", err)
	}
	must(t, os.WriteFile(filepath.Join(c.Dir(), "node-2.gone"), nil, 0o600))
	if removed, err := c.UpAloud(t.Context(), func(string) {}); err != nil || len(removed) != 1 || removed[0].Name != "node-2" {
		t.Fatalf("got %v, with %v removed", err, removed)
	}
}

func TestUpSaysWhatItWaitsFor(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := open(t, t.TempDir(), Options{Nodes: 1})
	must(t, up(t, c))
	must(t, os.WriteFile(filepath.Join(c.Dir(), "leaderless"), nil, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	told := ""
	_, err := c.UpAloud(ctx, func(waitsFor string) {
		told = waitsFor
		cancel()
	})
	if !strings.Contains(told, "two disks are empty") || err == nil || !strings.Contains(err.Error(), told) {
		t.Fatalf("it said %q, and ended with %v", told, err)
	}
}

func TestStoppedClustersKeepTheirPorts(t *testing.T) {
	slowtest.SkipIfShort(t)
	root := t.TempDir()
	t.Setenv("TMPDIR", root)
	// By chance alone, these clusters would share about fifteen blocks.
	owners := map[string]string{}
	for i := range 8 {
		c, err := Open(filepath.Join(root, fmt.Sprint(i)), Options{Nodes: 440})
		must(t, err)
		for _, p := range c.Processes() {
			if other, taken := owners[p.Listen]; taken {
				t.Fatalf("%s and %s share %s", c.Dir(), other, p.Listen)
			}
			owners[p.Listen] = c.Dir()
		}
	}
}

func TestAFolderFromInitIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	must(t, trust.Init(dir, []string{"127.0.0.1:1"}))
	if _, err := Open(dir, Options{}); err == nil || exists(filepath.Join(dir, layoutFile)) {
		t.Fatalf("got %v", err)
	}
}
