package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/tooltest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

func (o *operator) manual(page string) string {
	o.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", "docs", page))
	o.must(err)
	return string(text)
}

// runExample runs the shell block under a heading of docs/clients.md, and wants the block after it as its output.
func (o *operator) runExample(heading string) {
	o.Helper()
	blocks := regexp.MustCompile("(?s)### " + heading + "\n.*?```sh\n(.*?)```.*?```text\n(.*?)```").FindStringSubmatch(o.manual("clients.md"))
	if blocks == nil {
		o.Fatalf("docs/clients.md has no example under %s", heading)
	}
	shell := exec.CommandContext(o.ctx, "bash", "-euc", blocks[1])
	shell.Dir, shell.Env = o.work, append(os.Environ(), "NODE="+o.members()[3].Address)
	if output, err := shell.CombinedOutput(); err != nil || string(output) != blocks[2] {
		o.Errorf("the %s example gave %v and\n%s\nwant\n%s", heading, err, output, blocks[2])
	}
}

func TestTheManualsExamplesInOtherLanguages(t *testing.T) {
	tooltest.Find(t, "grpcurl")
	tooltest.Node(t, "@grpc/grpc-js")
	o := newOperator(t)
	o.up(3)
	o.run("cert", "issue", "--role", "client", "--to", "app-credentials")
	o.run("table", "create", "orders")
	examples, err := filepath.Abs("../../examples")
	o.must(err)
	o.must(os.Symlink(examples, filepath.Join(o.work, "examples")))
	o.runExample("grpcurl")
	o.runExample("Node.js")
	o.run("get", "orders", "1002").prints("packed\n")
}

func (o *operator) fetch(client *http.Client, url string) string {
	o.Helper()
	response, err := client.Get(url)
	o.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	o.must(err)
	return string(body)
}

func TestWatchingARestore(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", contents{"orders": {"1": noise(1, 2*mib)}, "<b>": {}})
	o.up(3)
	page := o.start("ui")
	o.run("restore", s.url, "--id", "monday", "--rate-limit", "10kB/s", "--detach")

	folder, err := trust.Load(o.dir)
	o.must(err)
	pool := rpc.NewPool(folder, o.dial)
	defer pool.Close()
	var metrics string
	for _, m := range o.members() {
		metrics += o.fetch(pool.HTTP(), "https://"+m.Address+"/metrics")
	}
	if !strings.Contains(metrics, `longshore_job_seconds_left{id="monday"}`) {
		t.Errorf("no process has the job's metrics:\n%s", metrics)
	}
	for _, name := range regexp.MustCompile(`(?m)^# TYPE longshore_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(o.manual("metrics.md"), "`"+name[1]+"`") {
			t.Errorf("docs/metrics.md lacks %s", name[1])
		}
	}

	o.run("job", "limit", "monday", "0")
	o.wait("monday")
	o.eventually(func() error {
		return unless(strings.HasSuffix(page.stdout.String(), "/\n"), "ui has printed no address")
	})
	url := strings.TrimSpace(page.stdout.String())
	for call, wanted := range map[string]*regexp.Regexp{
		"api/status":          regexp.MustCompile(`"serving":1.*"id":"monday","kind":"restore","state":"succeeded".*"node-3"`),
		"api/tables?text=ORD": regexp.MustCompile(`"count":1,.*"name":"orders","state":"ready"`),
	} {
		o.eventually(func() error {
			answer := o.fetch(http.DefaultClient, url+call)
			return unless(wanted.MatchString(answer), "%s gives %s", call, answer)
		})
	}
	o.must(page.cmd.Process.Signal(os.Interrupt))
	page.exits(0)

	o.start("ui", "--listen", "localhost").exits(2).says("loopback")
	o.run("cert", "issue", "--role", "client", "--to", "app")
	o.fail("ui", "--cluster", "app").says("operator")
}
