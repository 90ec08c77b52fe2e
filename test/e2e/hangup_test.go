package e2e

import (
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestACopyReleasesItsHoldWhenItsTerminalCloses(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	o.run("backup", "--repo", o.store.url("repo"))
	var copying atomic.Bool
	proxy := o.proxy()
	stalled := o.through(sample{url: o.store.url("repo")}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "/data/") {
			proxy.ServeHTTP(w, r)
			return
		}
		copying.Store(true)
		<-r.Context().Done()
	}))
	holds := func() []string {
		found, err := filepath.Glob(filepath.Join(o.store.dir, "copy", "holds", "copy-*"))
		o.must(err)
		return found
	}
	// A child inherits an ignored signal, as under nohup, but not one that is caught.
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGHUP)
	c := o.start("backups", "copy", stalled, o.store.url("copy"))
	signal.Stop(caught)
	o.eventually(func() error { return unless(copying.Load() && len(holds()) == 1, "the copy has not begun") })
	o.must(c.cmd.Process.Signal(syscall.SIGHUP))
	c.status()
	if left := holds(); len(left) > 0 {
		t.Errorf("it left %s", filepath.Base(left[0]))
	}
}
