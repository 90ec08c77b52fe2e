package whole_test

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// A storeRule returns the status and the code with which a store refuses a request, or 0 to serve it.
type storeRule func(*http.Request) (status int, code string)

// ruledURL returns the URL of a prefix in the world's store, behind a gateway that adds a rule.
func ruledURL(w *whole.World, prefix string, rule storeRule) string {
	return gatewayURL(w, prefix, func(store http.Handler) http.Handler {
		return http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
			if status, code := rule(r); status != 0 {
				http.Error(reply, "<Error><Code>"+code+"</Code></Error>", status)
				return
			}
			store.ServeHTTP(reply, r)
		})
	})
}

// gatewayURL returns the URL of a prefix in the world's store, behind a gateway.
func gatewayURL(w *whole.World, prefix string, gateway func(store http.Handler) http.Handler) string {
	direct, err := url.Parse(w.Store.URL(prefix))
	w.Must(err)
	endpoint, err := url.Parse(direct.Query().Get("endpoint"))
	w.Must(err)
	program := w.Network.NewHost().NewProgram()
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.Transport = &http.Transport{DialContext: program.Dial}
	listener := program.Listen(9000)
	go func() { _ = http.Serve(listener, gateway(proxy)) }() // its listener never fails
	return strings.Replace(w.Store.URL(prefix), endpoint.Host, listener.Addr().String(), 1)
}

func isListing(r *http.Request) bool { return r.URL.Query().Has("list-type") }

// readsAbsentObject reports whether a request reads an object that the world's store lacks.
func readsAbsentObject(w *whole.World, r *http.Request) bool {
	_, err := os.Stat(filepath.Join(filepath.Dir(w.Store.Dir), r.URL.Path))
	return r.Method == http.MethodGet && !isListing(r) && err != nil
}

// S3's directory buckets answer so.
func TestAStandingBackupGoesOnInABucketThatListsOnlyFromTheStart(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		repo := ruledURL(w, "repo", func(r *http.Request) (int, string) {
			if r.URL.Query().Has("start-after") {
				return http.StatusNotImplemented, "NotSupported"
			}
			return 0, ""
		})
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "t")
		c.Run("backup", "--repo", repo, "--every", "1s", "--id", "standing")
		var stopped error
		w.Within(10*time.Minute, func() error {
			c.Run("put", "t", "key", time.Now().String())
			if job := jobNamed(c, "standing"); job.State == "paused" {
				stopped = fmt.Errorf("it is paused after %d points: %s", job.Points, job.Reason)
			} else if job.Points < 80 {
				return fmt.Errorf("the job is %v", job)
			}
			return nil
		})
		w.Must(stopped)
	})
}

func TestARepositoryIsRestoredFromAStoreThatDeniesReadsOfAbsentObjects(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.addPoint()
		repo := ruledURL(w, "repo", func(r *http.Request) (int, string) {
			if readsAbsentObject(w, r) {
				return http.StatusForbidden, "AccessDenied"
			}
			return 0, ""
		})
		c := w.NewCluster("new", 3)
		c.Run("restore", repo)
		holds(c, "", s.now)
		mentions(w, c.Run("backups", "list", repo), s.newest)
	})
}

func TestAStandbyThatMayNotDeleteLetsOldPointsBePruned(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.Run("backup", "--repo", s.url, "--every", "5s", "--keep-last", "2", "--id", "standing")
		leastRights := ruledURL(w, "repo", func(r *http.Request) (int, string) {
			if r.Method == http.MethodGet || r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/holds/") {
				return 0, ""
			}
			return http.StatusForbidden, "AccessDenied"
		})
		c.Run("restore", leastRights, "--follow", "--id", "standby")
		write := func(length time.Duration) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * time.Second) {
				s.put("a", "key", time.Now().String())
			}
		}
		write(20 * time.Second)
		left := jobNamed(c, "standby").Point
		write(2 * time.Minute)
		if job := jobNamed(c, "standby"); left == "" || job.Point <= left || job.State != "running" {
			w.Fatalf("the standby was at %q, and is %v", left, job)
		}
		var err error
		if points := s.Run("backups", "list", s.url, "--json"); strings.Contains(points, `"id":"`+left) {
			err = fmt.Errorf("%d points are kept, with the one that the standby left two minutes ago", strings.Count(points, "\n"))
		}
		w.Must(err)
	})
}

// The entry may be that of a new owner, whose key in the store this reader lacks.
func TestAListedEntryThatIsDeniedIsNotPassedOver(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.addPoint()
		history := filepath.Join(w.Store.Dir, "repo", "history")
		entries, err := filepath.Glob(filepath.Join(history, "*.json"))
		w.Must(err)
		next := fmt.Sprintf("%012d.json", len(entries)+1)
		repo := ruledURL(w, "repo", func(r *http.Request) (int, string) {
			if !strings.HasSuffix(r.URL.Path, next) {
				return 0, ""
			} else if err := os.WriteFile(filepath.Join(history, next), []byte("{}"), 0o600); err != nil { // after the first listing
				return http.StatusInternalServerError, "InternalError"
			}
			return http.StatusForbidden, "AccessDenied"
		})
		mentions(w, fmt.Sprint(s.Start("inspect", repo).Err()), next, "access denied")
	})
}
