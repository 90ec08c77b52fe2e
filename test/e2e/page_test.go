package e2e

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/tooltest"
)

// browse opens the page that a `ui` command serves. shows waits until an element has text that matches a pattern.
func (o *operator) browse(ui *command) (shows func(selector, pattern string)) {
	node, chromium := tooltest.Node(o, "playwright-core"), tooltest.Find(o, "chromium")
	o.eventually(func() error {
		return unless(strings.HasSuffix(ui.stdout.String(), "/\n"), "ui has printed no address")
	})
	browser := exec.CommandContext(o.ctx, node, "../../internal/cli/ui/testdata/watch.js", chromium, strings.TrimSpace(ui.stdout.String()))
	browser.Stderr = o.Output()
	questions, err := browser.StdinPipe()
	o.must(err)
	stdout, err := browser.StdoutPipe()
	o.must(err)
	o.must(browser.Start())
	o.Cleanup(func() {
		_ = questions.Close() // it may have exited
		o.must(browser.Wait())
	})
	answers := bufio.NewScanner(stdout)
	return func(selector, pattern string) {
		o.Helper()
		o.must(json.NewEncoder(questions).Encode([]string{selector, pattern}))
		if !answers.Scan() {
			o.Fatalf("the page's %s does not show %s", selector, pattern)
		}
	}
}

func TestThePageTellsTheTruthAboutARealCluster(t *testing.T) {
	o := newOperator(t)
	small := o.importData("small", contents{"orders": {"1": "packed"}})
	large := o.importData("large", contents{"<b>parts</b>": {"1": noise(1, 2*mib)}})
	o.up(3)
	ui := o.start("ui")
	shows := o.browse(ui)
	shows("#problems", "^Nothing is wrong")
	shows("#points", "none has every table")

	repo := o.store.url("repo")
	o.restore(small.url)
	o.run("backup", "--repo", repo, "--id", "first")
	shows("#points", `^\w+ oldLast good backup: 1 table`)
	o.run("restore", repo, "--follow", "--prefix", "spare/", "--id", "spare")
	shows("#points", `oldStandby spare: its tables are hidden; the repository had no later point`)

	o.run("restore", large.url, "--id", "monday", "--rate-limit", "1kB/s", "--detach")
	o.run("backup", "--to", o.store.url("early"), "--allow-partial", "--id", "early")
	shows("#jobs [data-key=early]", "succeededpartial")
	o.run("backup", "--repo", repo, "--tables", "orders", "--every", "1h", "--id", "hourly")
	o.run("job", "pause", "spare")
	shows("#jobs", "hourly")
	shows("#points", "oldStanding backup hourly .*some tables")
	shows("#points", "Standby spare: .*paused: an operator has paused it")
	shows("#job h2", "^monday$")
	shows("#tables", "<b>parts</b>restoring")
	o.run("job", "limit", "monday", "0")
	o.wait("monday")
	shows("#job h2", "^spare$")
	o.run("job", "cancel", "spare", "--discard")

	reading, stop := context.WithCancel(o.ctx)
	var readers sync.WaitGroup
	reader := o.client()
	readers.Go(func() {
		for parallel.Sleep(reading, 10*time.Millisecond) {
			_, _ = reader.Get(reading, "orders", []byte("1")) // only their count matters
		}
	})
	defer readers.Wait()
	defer stop()
	shows("#busiest", `^orders\d+`)
	stop()

	o.retry("freeze")
	shows("#verdict", "frozen")
	shows("#problems", "The cluster is frozen.*longshore unfreeze")
	o.kill("node-1", "node-2")
	shows("#problems", "node-1.*node-2")

	o.kill()
	shows("#problems", "not known.*No leading coordinator answers")
	shows("header", `^\s*Longshore\s*No answer from the cluster for \w+\.\s*$`)
	shows("main:not(:has([data-from]:not(.stale)))", "monday")
	o.must(ui.cmd.Process.Signal(os.Interrupt))
	shows("#trouble", "lost its server")
}

func TestThePageListsUnavailableTablesWhileTheCatalogIsDown(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	o.kill("node-1", "node-2")
	o.eventually(func() error {
		status := o.start("status").String()
		return unless(strings.Contains(status, "Shards that are unavailable") && strings.Contains(status, "The catalog is unavailable"), "%s", status)
	})
	ui := o.start("ui")
	defer ui.kill()
	o.eventually(func() error { return unless(strings.HasSuffix(ui.stdout.String(), "/\n"), "ui has printed no address") })
	var tables struct {
		Value struct{ States map[string]int }
		Error string
	}
	o.eventually(func() error {
		request, err := http.NewRequestWithContext(o.ctx, http.MethodGet, strings.TrimSpace(ui.stdout.String())+"api/tables", nil)
		o.must(err)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		return cmp.Or(json.NewDecoder(reply.Body).Decode(&tables), unless(tables.Value.States != nil || tables.Error != "", "the page is still asking"))
	})
	if tables.Value.States["unavailable"] != 1 || !strings.Contains(tables.Error, "may be out of date") {
		t.Errorf("the page has the tables %v: %s", tables.Value.States, tables.Error)
	}
}
