package probe_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/probe"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// A pass clears the suspicion that the node's failed uploads have raised. An order with no digest is a backup's.
func TestAPathThatTakesNoUploadsFailsABackupsTest(t *testing.T) {
	objstoretest.SetEnv(t)
	store := objstoretest.Emulator(t, emulator.Config{})
	order := &pb.Probe{Url: store.URL, TimeoutMs: 30_000}
	if err := probe.Reach(t.Context(), order, nil); err != nil {
		t.Fatalf("a sound path gives %v", err)
	}
	store.SetFaults(emulator.Faults{ReadOnly: true})
	if err := probe.Reach(t.Context(), order, nil); !errors.Is(err, objstore.ErrDenied) {
		t.Errorf("a path on which every upload is denied gives %v", err)
	}
}

// reachThrough tests a backup's path through a gateway that answers the uploads that refuses picks with a page of its own.
func reachThrough(t *testing.T, status int, refuses func(*http.Request) bool) error {
	objstoretest.SetEnv(t)
	url := objstoretest.Emulator(t, emulator.Config{}).Gateway(t, "b", func(r *http.Request) objstoretest.Answer {
		if r.Method == http.MethodPut && refuses(r) {
			return objstoretest.Page(status)
		}
		return nil
	})
	return probe.Reach(t.Context(), &pb.Probe{Url: url, TimeoutMs: 30_000, UploadBytes: 128 << 10}, nil)
}

// If the trial failed on every node, the store would count as down, and no broken path would be named.
func TestAPathPassesHoweverTheTrialIsCalledABadRequest(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusNotImplemented} {
		if err := reachThrough(t, status, func(r *http.Request) bool { return r.Header.Get("Content-Md5") != "" }); err != nil {
			t.Errorf("with the status %d, a sound path gives %v", status, err)
		}
	}
}

func TestAPathThatCallsEveryUploadABadRequestFailsABackupsTest(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, status := range []int{http.StatusBadRequest, http.StatusNotImplemented} {
		if reachThrough(t, status, func(*http.Request) bool { return true }) == nil {
			t.Errorf("a path that answers every upload with %d passes", status)
		}
	}
}

func TestAPathThatRefusesLargeUploadsFailsABackupsTest(t *testing.T) {
	slowtest.SkipIfShort(t)
	if reachThrough(t, http.StatusRequestEntityTooLarge, func(r *http.Request) bool { return r.ContentLength > 64<<10 }) == nil {
		t.Error("a path that takes only small uploads passes")
	}
}
