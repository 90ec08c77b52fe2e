package whole_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// zeroAdded zeroes the objects in a folder that came with the mirrored point.
func (m *mirrored) zeroAdded(folder string) {
	for _, path := range m.added {
		if strings.HasPrefix(path, filepath.Join(m.dir, folder)) {
			data, err := os.ReadFile(path)
			m.Must(errors.Join(err, os.WriteFile(path, make([]byte, len(data)), 0o600)))
		}
	}
}

func TestAnOldPointsRottenRootDoesNotCondemnLaterPoints(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		m := newMirrored(w)
		m.Run("backup", "--repo", m.url)
		m.zeroAdded("points")
		m.read("diff --point " + m.point)
		m.Run("inspect", m.url, "--check")
		if _, point, _ := lastGood(m.Cluster); point == "" {
			w.Error("the status has no good point")
		}
	})
}

// rollBackOverRot rolls the mirrored table back with rotten data at the first URL, where onData hears of each request for data.
// It returns all that the command prints.
func rollBackOverRot(w *whole.World, onData func(http.ResponseWriter) http.ResponseWriter, flags ...string) string {
	m := newMirrored(w)
	m.zeroAdded("data")
	m.url = gatewayURL(w, "repo", func(store http.Handler) http.Handler {
		return http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, "/data/") {
				reply = onData(reply)
			}
			store.ServeHTTP(reply, r)
		})
	})
	return m.read("restore --replace " + strings.Join(flags, " "))
}

// A twoStepReply sends its headers and its bytes each after a pause that is too short to be a stall.
type twoStepReply struct{ http.ResponseWriter }

func (r twoStepReply) Write(p []byte) (int, error) {
	time.Sleep(5 * time.Second)
	if err := http.NewResponseController(r.ResponseWriter).Flush(); err != nil {
		return 0, err
	}
	time.Sleep(5 * time.Second)
	return r.ResponseWriter.Write(p)
}

func TestRotInACopyThatIsSlowToReadIsReported(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		if said := rollBackOverRot(w, func(reply http.ResponseWriter) http.ResponseWriter { return twoStepReply{reply} }); !strings.Contains(said, rotWarning) {
			w.Error("the rollback reports no rot")
		}
	})
}

// A countedReply tells of the bytes of its body.
type countedReply struct {
	http.ResponseWriter
	count func(int)
}

func (r countedReply) Write(p []byte) (int, error) {
	r.count(len(p))
	return r.ResponseWriter.Write(p)
}

func TestConfirmingRotKeepsToTheRateLimit(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const limit = 2000
		var mu sync.Mutex
		bySecond, most := map[int64]int{}, 0
		count := func(n int) {
			mu.Lock()
			defer mu.Unlock()
			second := time.Now().Unix()
			bySecond[second] += n
			most = max(most, bySecond[second])
		}
		rollBackOverRot(w, func(reply http.ResponseWriter) http.ResponseWriter { return countedReply{reply, count} }, "--rate-limit", fmt.Sprint(limit, "B/s"))
		mu.Lock()
		defer mu.Unlock()
		if most > 5*limit {
			w.Errorf("the store has sent %d bytes in a second", most)
		}
	})
}
