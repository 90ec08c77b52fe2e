package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/process/local"
)

var healthAddress = regexp.MustCompile(`"answering probes".*"address":"([^"]+)"`)

// probed returns functions that restart a process with a port for probes, and that wait for an answer there.
func (o *operator) probed() (restart func(name string), await func(name, path, want string)) {
	cluster, err := local.Open(o.dir, local.Options{Binary: binary, Launch: func(_ local.Process, command *exec.Cmd) {
		command.Args = append(command.Args, "--health-listen", "127.0.0.1:0")
	}})
	o.must(err)
	urls, starts := map[string]string{}, map[string]int{}
	restart = func(name string) {
		o.must(cluster.Stop(o.ctx, name))
		o.must(cluster.Start(name))
		var found [][][]byte
		o.eventually(func() error {
			log, err := os.ReadFile(cluster.LogFile(name))
			found = healthAddress.FindAllSubmatch(log, -1)
			return unless(len(found) > starts[name], "%s has logged no address for probes (%v)", name, err)
		})
		urls[name], starts[name] = "http://"+string(found[len(found)-1][1]), len(found)
	}
	await = func(name, path, want string) {
		o.eventually(func() error {
			got := o.fetch(http.DefaultClient, urls[name]+path)
			return unless(got == want+"\n", "%s of %s gives %q, want %q", path, name, got, want)
		})
	}
	return restart, await
}

// A supervisor such as Kubernetes knows only /readyz, and announces no maintenance.
func TestRestartsPacedByReadinessFailNoRequest(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	restart, await := o.probed()
	live := o.createTables(4)
	stop := o.failNoRequest(live)
	for range 3 {
		for _, p := range o.processes().Processes() {
			restart(p.Name)
			await(p.Name, "/readyz", "ok")
		}
	}
	stop()
	o.checkData(live)

	// Without coordinators, a node that has joined stays ready. One that starts is alive, but cannot join.
	o.kill("coordinator-1", "coordinator-2", "coordinator-3")
	for _, name := range []string{"node-1", "coordinator-1"} {
		restart(name)
		await(name, "/readyz", "joining the cluster")
		await(name, "/healthz", "ok")
	}
	await("node-2", "/readyz", "ok")
}

func TestANodeOnAnEmptyDiskIsReadyOnlyWithItsCopies(t *testing.T) {
	o := newOperator(t)
	o.restored(3, medium)
	o.run("repair", "limit", "1kB/s")
	restart, await := o.probed()
	o.loseDisks("node-1")
	for range 2 { // the second run finds its copies under way
		restart("node-1")
		o.run("nodes", "--wait", "3")
		o.awaitStatusWords(true, "short of a copy")
		await("node-1", "/readyz", "joining the cluster")
	}
	o.run("repair", "limit", "0")
	await("node-1", "/readyz", "ok")
}

func TestTheKubernetesManifestsUseFlagsThatExist(t *testing.T) {
	o := newOperator(t)
	for _, role := range []string{"coordinator", "node"} {
		manifest, err := os.ReadFile(filepath.Join("..", "..", "kubernetes", role+".yaml"))
		o.must(err)
		args := []string{"serve", role}
		for _, flag := range regexp.MustCompile(`(?m)^ +- (--\S+)$`).FindAllSubmatch(manifest, -1) {
			args = append(args, regexp.MustCompile(`\$\(\w+\)`).ReplaceAllString(string(flag[1]), "x"))
		}
		// The flags are checked first, with status 2. The missing folder then ends the process before it listens.
		args[slices.IndexFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "--cluster=") })] = "--cluster=no-credentials"
		o.fail(args...).says("no-credentials")
	}
}
