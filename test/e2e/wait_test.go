package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/client"
)

// tenants is a backup whose last file is large enough to have a shard of its own.
func (o *operator) tenants() sample {
	return o.importData("b", contents{
		"acme/customers": {"7": "Ada"},
		"acme/orders":    {"1001": "7", "big": noise(1, 3*mib)},
	})
}

func TestTheManualsServiceStartsDuringARestore(t *testing.T) {
	o := newOperator(t)
	source := regexp.MustCompile("(?s)## Starting during a restore\n.*?```go\n(.*?)```").FindStringSubmatch(o.manual("clients.md"))
	path, program := filepath.Join(o.work, "service.go"), filepath.Join(o.work, "service")
	o.must(os.WriteFile(path, []byte(source[1]), 0o600))
	if output, err := exec.CommandContext(o.ctx, "go", "build", "-o", program, path).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	s := o.tenants()
	o.up(4)
	o.run("cert", "issue", "--role", "client", "--to", "app")
	var output transcript
	service := exec.CommandContext(o.ctx, program, filepath.Join(o.work, "app"), "acme")
	service.Stdout, service.Stderr = &output, &output
	o.must(service.Start())
	o.eventually(func() error { return unless(output.String() == "waiting\n", "the service says %q", output.String()) })

	// It waits through the start of the restore, and through a restart of every process.
	o.run("restore", s.url, "--id", "j", "--rate-limit", "1kB/s", "--detach")
	o.kill()
	o.up(4)
	o.run("job", "limit", "j", "0")
	if err := service.Wait(); err != nil || output.String() != "waiting\norder 1001 is for Ada\n" {
		t.Errorf("the service ended with %v, and said %q", err, output.String())
	}
}

func TestTableWait(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.tenants()
		o.up(3)
		o.run("cert", "issue", "--role", "client", "--to", "app")
		o.fail("table", "wait", "acme/*", "--timeout", "300ms", "--cluster", "app").says("gave up", "not ready")
		o.fail("table", "wait", "").says("empty")

		repair := o.edit(s.path(s.lastFile()), flipABit)
		wait := o.start("table", "wait", "acme/*", "--cluster", "app")
		o.fail("restore", s.url, "--id", "j")
		wait.exits(1).says("has failed in job j")
		repair()
		o.run("job", "resume", "j")
		o.run("table", "wait", "acme/*", "--cluster", "app").prints("Ready: 2 tables.\n")
		o.checkExport(s.contents)
	})
}

// callsOf returns how often the leading coordinator has served a method of the Directory.
func (o *operator) callsOf(method string) (calls int) {
	o.Helper()
	for _, match := range regexp.MustCompile(`Directory/`+method+`"\} (\d+)`).FindAllStringSubmatch(o.clusterMetrics(), -1) {
		count, err := strconv.Atoi(match[1])
		o.must(err)
		calls += count
	}
	return calls
}

func TestClientsThatWaitAndRetrySpareTheLeader(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.tenants()
		o.up(3)
		o.run("restore", s.url, "--id", "j", "--rate-limit", "1kB/s", "--detach")
		c := o.client()
		get := func() error { _, err := c.Get(o.ctx, "acme/orders", []byte("1001")); return err }
		o.eventually(func() error { return unless(errors.Is(get(), client.ErrBeingRestored), "the table is not planned yet") })

		var waiters sync.WaitGroup
		for range 500 {
			waiters.Go(func() {
				if _, err := c.WaitTables(o.ctx, "acme/*"); err != nil {
					o.Error(err)
				} else if err := get(); err != nil {
					o.Errorf("after the wait: %v", err)
				}
			})
		}
		const retries = 30
		for range retries {
			if err := get(); !errors.Is(err, client.ErrBeingRestored) {
				o.Error(err)
			}
		}
		if calls := o.callsOf("Locate"); calls > retries/2 {
			o.Errorf("%d retries made %d look-ups at the leader", retries, calls)
		}
		o.run("job", "limit", "j", "0")
		waiters.Wait()
		if waits, asks := o.callsOf("WaitTables"), o.callsOf("ListServers"); waits > 0 || asks > 5 {
			o.Errorf("the leader served %d waits, and named nodes %d times", waits, asks)
		}
	})
}
