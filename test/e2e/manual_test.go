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

// runExample runs the shell block under a heading of the manual, and wants the block after it as its output.
func (o *operator) runExample(page, heading string, settings ...string) {
	o.Helper()
	blocks := regexp.MustCompile("(?s)### " + heading + "\n.*?```sh\n(.*?)```.*?```text\n(.*?)```").FindStringSubmatch(o.manual(page))
	if blocks == nil {
		o.Fatalf("docs/%s has no example under %s", page, heading)
	}
	shell := exec.CommandContext(o.ctx, "bash", "-euc", blocks[1])
	shell.Dir, shell.Env = o.work, append(os.Environ(), settings...)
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
	node := "NODE=" + o.members()[3].Address
	o.runExample("clients.md", "grpcurl", node)
	o.runExample("clients.md", "Node.js", node)
	o.run("get", "orders", "1002").prints("packed\n")
}

func TestTheAdminAPIsExampleOutlastsItsLeader(t *testing.T) {
	node := tooltest.Node(t, "@grpc/grpc-js")
	o := newOperator(t)
	s := o.importData("b", contents{"ports": {"NLRTM": "Rotterdam"}, "parts": {"1": noise(1, 2*mib)}})
	o.up(3)
	o.run("cert", "issue", "--role", "operator", "--to", "operator-credentials")
	examples, err := filepath.Abs("../../examples")
	o.must(err)
	o.must(os.Symlink(examples, filepath.Join(o.work, "examples")))
	o.runExample("admin-api.md", "A restore from Node.js", "BACKUP="+s.url)
	o.checkData(s.contents)

	example := func(id string) *exec.Cmd {
		return exec.CommandContext(o.ctx, node, filepath.Join(examples, "restore.js"), filepath.Join(o.work, "operator-credentials"), id, s.url)
	}
	if output, err := example("again").CombinedOutput(); err == nil || !strings.Contains(string(output), "parts") {
		o.Errorf("a restore onto live tables gave %v and %s", err, output)
	}

	// It attaches to a job that cannot end, and must see the next leader cancel it.
	o.run("table", "drop", "ports")
	o.run("table", "drop", "parts")
	o.run("restore", s.url, "--id", "tuesday", "--rate-limit", "1kB/s", "--detach")
	follower := example("tuesday")
	log, err := os.Create(filepath.Join(o.work, "follower.log"))
	o.must(err)
	defer log.Close()
	follower.Stdout, follower.Stderr = log, log
	o.must(follower.Start())
	says := func(words string) error {
		text, _ := os.ReadFile(log.Name())
		return unless(strings.Contains(string(text), words), "the example says %s", text)
	}
	o.eventually(func() error { return says("running: ") })
	o.kill(o.leadingCoordinator())
	o.retry("job", "cancel", "tuesday")
	if follower.Wait() == nil {
		o.Error("the example reports success for a cancelled job")
	}
	o.must(says("tuesday cancelled: "))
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
		if !strings.Contains(o.manual("monitoring.md"), "`"+name[1]+"`") {
			t.Errorf("docs/monitoring.md lacks %s", name[1])
		}
	}

	o.run("job", "limit", "monday", "0")
	o.wait("monday")
	o.eventually(func() error {
		return unless(strings.HasSuffix(page.stdout.String(), "/\n"), "ui has printed no address")
	})
	url := strings.TrimSpace(page.stdout.String())
	for call, wanted := range map[string]*regexp.Regexp{
		"api/status":          regexp.MustCompile(`"id":"monday","kind":"restore","state":"succeeded".*"serving":1.*"node-3"`),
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
