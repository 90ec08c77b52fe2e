package objstore_test

import (
	"io/fs"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// The good address leaves one request unanswered. It would count as silent for 30 s, and so for every read below.
func TestAnAddressThatWasSlowOnceIsAskedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	good, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("x"))
	var requests atomic.Int64
	slowOnce := objstoretest.Gateway(t, good.Endpoint, func(*http.Request) objstoretest.Answer {
		if requests.Add(1) > 1 {
			return nil
		}
		return func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }
	})
	lagging := objstoretest.Emulator(t, emulator.Config{})
	s, move := openByName(t, lagging.Endpoint)
	put(t, s, "y", []byte("y")) // which leaves a connection to it
	move(lagging.Endpoint, slowOnce)
	_, err := s.Read(t.Context(), "x", 0, -1)
	wantError(t, err, fs.ErrNotExist)
	for tries := 0; err != nil; tries++ {
		if tries == 200 {
			t.Fatalf("the object is still missing: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
		_, err = objstore.Retrying(s).Size(t.Context(), "x")
	}
}
