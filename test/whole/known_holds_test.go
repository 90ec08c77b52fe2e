package whole_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

func TestTheHoldOfADeadLeadersPruneGoesByItself(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		var stuck atomic.Pointer[string]
		var mended atomic.Bool
		s := newSource(w, "main")
		repo := ruledURL(w, "repo", func(r *http.Request) (int, string) {
			if _, hold, _ := strings.Cut(r.URL.Path, "/holds/"); r.Method == http.MethodDelete && strings.HasPrefix(hold, "prune-") && !mended.Load() {
				stuck.CompareAndSwap(nil, &hold)
				return http.StatusServiceUnavailable, "SlowDown"
			}
			return 0, ""
		})
		s.Run("backup", "--repo", repo, "--every", "5s", "--keep-last", "2", "--id", "standing")
		var leader *whole.Machine
		w.Within(10*time.Minute, func() error {
			s.put("a", "key", time.Now().String())
			if leader = s.Leader(); leader == nil || stuck.Load() == nil {
				return errors.New("no prune has come to its end")
			}
			return nil
		})
		leader.Kill()
		time.Sleep(10 * time.Second)
		mended.Store(true)
		leader.Start()
		s.Run("job", "cancel", "standing")
		time.Sleep(5 * time.Minute)
		var err error
		if prune := said(s.Cluster, "backups", "prune", s.url, "--keep-last", "2", "--dry-run"); strings.Contains(prune, *stuck.Load()) {
			err = fmt.Errorf("the hold stays: %s", prune)
		}
		knownbug.Expect(w, "The hold of a killed prune or copy stays until it is released", "the hold stays", err)
	})
}
