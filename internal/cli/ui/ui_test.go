package ui

import (
	"context"
	"flag"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/base/tooltest"
)

var screenshots = flag.String("screenshots", "", "save the browser test's screenshots in this folder")

func TestOnlyTheWholeAddressOpensThePage(t *testing.T) {
	s, other := New(t.Context(), &fakeCluster{nodes: 3}), New(t.Context(), &fakeCluster{})
	for _, c := range []struct {
		method, url string
		want        int
	}{
		{"GET", "http://127.0.0.1:80" + s.Path(), 200},
		{"GET", "http://localhost:9" + s.Path() + "api/status", 200},
		{"GET", "http://[::1]:9" + s.Path() + "main.js", 200},
		{"GET", "http://localhost" + strings.TrimSuffix(s.Path(), "/"), 302},
		{"GET", "http://localhost" + s.Path() + "ui.go", 404},
		{"POST", "http://localhost" + s.Path() + "api/status", 405},
		{"GET", "http://localhost/", 403},
		{"GET", "http://localhost/api/status", 403},
		{"GET", "http://localhost" + other.Path() + "api/status", 403},
		{"GET", "http://localhost" + s.Path()[:10] + "/api/status", 403},
		{"GET", "http://site.example" + s.Path() + "api/status", 403},
		{"GET", "http://127.0.0.1.site.example" + s.Path(), 403},
	} {
		w := httptest.NewRecorder()
		s.ServeHTTP(w, httptest.NewRequest(c.method, c.url, nil))
		if w.Code != c.want || !strings.Contains(w.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s %s gives %d and %v, want %d and a policy", c.method, c.url, w.Code, w.Header(), c.want)
		}
		if w.Code == http.StatusForbidden && strings.Contains(w.Body.String(), s.token) {
			t.Errorf("the refusal of %s tells the token", c.url)
		}
	}
}

func TestAReadingIsStaleWhileTheNextHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan int, 1)
		defer close(answers)
		c := newCached(t.Context(), func(context.Context) (int, error) { return <-answers, nil })
		check := func(value int, stale bool) {
			t.Helper()
			c.get()
			synctest.Wait()
			if r := c.get(); r.Value != value || r.Stale != stale {
				t.Errorf("got %+v, want %d with stale %v", r, value, stale)
			}
		}
		answers <- 1
		check(1, false)
		time.Sleep(leastRest + patience/2)
		check(1, false)
		time.Sleep(patience)
		check(1, true)
		answers <- 2
		check(2, false)
	})
}

func TestAReadingThatNobodyAskedForIsNoSignOfAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan int)
		defer close(answers)
		c := newCached(t.Context(), func(context.Context) (int, error) { return <-answers, nil })
		time.Sleep(time.Minute)
		if r := c.get(); !r.Asking {
			t.Errorf("as the page opens, it gets %+v", r)
		}
		time.Sleep(2 * patience)
		if r := c.get(); r.Asking || !r.Stale {
			t.Errorf("once the answer is late, it gets %+v", r)
		}
	})
}

func TestIsLoopback(t *testing.T) {
	for address, want := range map[string]bool{"127.0.0.1:0": true, "[::1]:80": true, ":80": false, "0.0.0.0:80": false, "[::]:80": false, "192.0.2.1:80": false} {
		if IsLoopback(address) != want {
			t.Errorf("IsLoopback(%q) is not %v", address, want)
		}
	}
}

func TestALongJobKeepsItsWholeChartInBoundedSpace(t *testing.T) {
	var h history
	const seconds = 4 * 3600
	for i := 1; i <= seconds; i++ {
		h.record([]*api.Job{{Id: "a", State: "running", Seconds: float64(i), Rate: float64(i)}})
	}
	h.record([]*api.Job{{Id: "a", State: "succeeded", Seconds: seconds + 1}})
	points, from := h.of("a"), 0.0
	for _, p := range points {
		if want := (from + 1 + p.Seconds) / 2; math.Abs(p.Rate-want) > 0.01 {
			t.Fatalf("from %v s to %v s the rate is %v, want the mean %v", from, p.Seconds, p.Rate, want)
		}
		from = p.Seconds
	}
	if len(points) > maxPoints || len(points) < maxPoints/2 || from != seconds {
		t.Errorf("%d points reach %v s", len(points), from)
	}
}

func TestANameIsFoundAmongManyThatContainIt(t *testing.T) {
	names := append(slices.Repeat([]string{"all-logs"}, 2*maxMatches), "Logs", "other")
	index, err := indexTables(func(yield func(client.Table, error) bool) {
		for _, name := range names {
			yield(client.Table{Name: name, State: client.StateReady}, nil)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if found := index.search("LOGS", ""); found.Count != 2*maxMatches+1 || len(found.Rows) != maxMatches || found.Rows[0].Name != "Logs" {
		t.Errorf("%d match, and the %d rows begin with %v", found.Count, len(found.Rows), found.Rows[0])
	}
	if found := index.search("logs", client.StateFailed); found.Count != 0 {
		t.Errorf("%d failed tables match", found.Count)
	}
}

func TestThePageInABrowser(t *testing.T) {
	slowtest.SkipIfShort(t)
	chromium := tooltest.Find(t, "chromium")
	node := tooltest.Node(t, "playwright-core")
	cluster := &fakeCluster{nodes: 1000, tables: 1_000_000}
	s := New(t.Context(), cluster)
	s.history.mu.Lock()
	s.history.jobs = map[string]*series{"monday": {stride: 1}}
	for seconds := range fakeSeconds {
		s.history.jobs["monday"].add(point{float64(seconds), fakeJob(float64(seconds)).Rate, 1})
	}
	s.history.mu.Unlock()

	mux := http.NewServeMux()
	mux.Handle("/", s)
	mux.HandleFunc("/outage/{down}", func(_ http.ResponseWriter, r *http.Request) { cluster.down.Store(r.PathValue("down") == "on") })
	mux.HandleFunc("/calm", func(http.ResponseWriter, *http.Request) { cluster.calm.Store(true) })
	server := httptest.NewServer(mux)
	defer server.Close()
	output, err := exec.CommandContext(t.Context(), node, "testdata/browser.js", chromium, server.URL+s.Path(), *screenshots).CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
}

func BenchmarkSearchOfAMillion(b *testing.B) {
	index, err := indexTables((&fakeCluster{tables: 1_000_000}).Tables(b.Context()))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		index.search("4242/ord", "")
	}
}

func TestASearchIgnoresCaseInEveryScript(t *testing.T) {
	index, err := indexTables(func(yield func(client.Table, error) bool) {
		_ = yield(client.Table{Name: "ΟΔΟΣ"}, nil) && yield(client.Table{Name: "οδος"}, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"ΟΔΟΣ", "οδος"} {
		if found := index.search(text, ""); found.Count != 2 {
			t.Errorf("%s matches %d tables", text, found.Count)
		}
	}
}
