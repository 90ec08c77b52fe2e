package whole_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

// The source's next root lands between the take-over's reading of the repository and its entry in the history.
func TestAPromotionEndsThoughItSetsAnEncryptedRootAside(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		var armed, held atomic.Bool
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
		for !held.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		c.Run("job", "promote", "standby", "--frozen", "--detach")
		w.Within(time.Minute, func() error { return c.Start("get", "a", "key").Err() })
		c.Run("job", "wait", "standby")
		holds(c, "", s.now)
		c.Run("backup", "--repo", s.url)
		c.Run("restore", s.url, "--prefix", "again/")
	})
}
