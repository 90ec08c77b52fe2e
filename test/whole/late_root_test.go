package whole_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

// The source's next root lands between the take-over's reading of the repository and its entry in the history.
func TestAPromotionEndsThoughItSetsAnEncryptedRootAside(t *testing.T) {
	promoteBesideLateRoot(t, false, func(w *whole.World, s *source, c *whole.Cluster) {
		w.Within(time.Minute, func() error { return c.Start("get", "a", "key").Err() })
		c.Run("job", "wait", "standby")
		holds(c, "", s.now)
		c.Run("backup", "--repo", s.url)
		c.Run("restore", s.url, "--prefix", "again/")
	})
}

func TestARepeatedPromotionEndsThoughItSetsAnEncryptedRootAside(t *testing.T) {
	promoteBesideLateRoot(t, false, func(w *whole.World, s *source, c *whole.Cluster) {
		w.Store.SetFaults(emulator.Faults{Match: "points/", Stalls: 1, StallFor: 500 * time.Millisecond}) // so that the tables open later
		awaitBriefly(w, "the take-over", func() bool { return tookOver.MatchString(c.Run("job", "show", "standby", "--json")) })
		c.Start("job", "promote", "standby", "--frozen", "--detach").Wait() // which fails if they have opened all the same
		w.Within(time.Minute, func() error { return c.Start("get", "a", "key").Err() })
		holds(c, "", s.now)
	})
}

func TestAPromotionThatSetsAnEncryptedRootAsideOutlastsItsLeader(t *testing.T) {
	promoteBesideLateRoot(t, true, func(w *whole.World, s *source, c *whole.Cluster) {
		time.Sleep(time.Minute)
		var err error
		if shown := c.Run("job", "show", "standby", "--json"); jobOf(w, shown).State != "succeeded" {
			err = errors.New(shown)
		}
		knownbug.Expect(w, "An encrypted promotion can wait for ever if its coordinator fails", "passes over the later", err)
		if err != nil {
			c.Run("job", "promote", "standby", "--now")
		}
		holds(c, "", s.now)
	})
}

var tookOver = regexp.MustCompile(`"took_over": *true`)

// awaitBriefly looks often enough to catch a state that soon passes.
func awaitBriefly(w *whole.World, what string, happened func() bool) {
	for began := time.Now(); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			w.Fatalf("%s has not come", what)
		}
	}
}

// promoteBesideLateRoot begins such a promotion, and calls then. With killLeader, the leader dies before it hears that it has taken over.
func promoteBesideLateRoot(t *testing.T, killLeader bool, then func(*whole.World, *source, *whole.Cluster)) {
	whole.Run(t, func(w *whole.World) {
		var armed, held, unanswered atomic.Bool
		land, landed := make(chan struct{}), make(chan struct{})
		release := sync.OnceFunc(func() { close(land) })
		defer release()
		s, c, key := newSource(w, "old"), w.NewCluster("new", 3), backup.NewKey()
		s.url = gatewayURL(w, "repo", func(store http.Handler) http.Handler {
			return http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method != http.MethodPut:
				case strings.Contains(r.URL.Path, "/points/") && armed.Swap(false):
					held.Store(true)
					<-land
					defer close(landed)
				case strings.Contains(r.URL.Path, "/history/") && held.Load():
					release()
					<-landed
					if killLeader && !unanswered.Load() {
						store.ServeHTTP(httptest.NewRecorder(), r)
						unanswered.Store(true)
						time.Sleep(time.Second)
						return
					}
				}
				store.ServeHTTP(reply, r)
			})
		})
		append(s.Coordinators(), c.Coordinators()...).Each(func(m *whole.Machine) {
			m.Stop()
			m.Configure = func(config *process.Config) { config.BackupKey = key }
			m.Start()
		})
		s.Run("freeze")
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby")
		armed.Store(true)
		s.Run("backup", "--repo", s.url, "--detach")
		awaitBriefly(w, "the next root", held.Load)
		leader := c.Leader()
		c.Run("job", "promote", "standby", "--frozen", "--detach")
		if killLeader {
			awaitBriefly(w, "the take-over", unanswered.Load)
			leader.Kill()
			leader.Start()
		}
		then(w, s, c)
	})
}
