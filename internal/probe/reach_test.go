package probe_test

import (
	"bytes"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/probe"
)

// A pass clears the suspicion that the node's failed uploads have raised. An order with no digest is a backup's.
func TestAPathThatTakesNoUploadsFailsABackupsTest(t *testing.T) {
	objstoretest.SetEnv(t)
	store := objstoretest.Emulator(t, emulator.Config{})
	order := &pb.Probe{Url: store.URL, PatienceMs: 30_000}
	if err := probe.Reach(t.Context(), order, nil, new(objstore.RefusedUploads)); err != nil {
		t.Fatalf("a sound path gives %v", err)
	}
	store.SetFaults(emulator.Faults{ReadOnly: true})
	if err := probe.Reach(t.Context(), order, nil, new(objstore.RefusedUploads)); !errors.Is(err, objstore.ErrDenied) {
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
	return probe.Reach(t.Context(), &pb.Probe{Url: url, PatienceMs: 30_000}, nil, new(objstore.RefusedUploads))
}

// If the trial failed on every node, the store would count as down, and no broken path would be named.
func TestAPathPassesHoweverTheTrialIsCalledABadRequest(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusNotImplemented} {
		if err := reachThrough(t, status, func(r *http.Request) bool { return r.Header.Get("Content-Md5") != "" }); err != nil {
			t.Errorf("with the status %d, a sound path gives %v", status, err)
		}
	}
}

func TestAPathThatRefusesRealUploadsFailsABackupsTest(t *testing.T) {
	objstoretest.SetEnv(t)
	const large = 100 << 10
	for _, c := range []struct {
		status int
		above  int64
	}{
		{http.StatusRequestEntityTooLarge, 64 << 10}, {http.StatusBadRequest, 64 << 10}, {http.StatusBadRequest, 0}, {http.StatusNotImplemented, 0},
	} {
		var mended atomic.Bool
		var uploads atomic.Int64
		url := objstoretest.Emulator(t, emulator.Config{}).Gateway(t, "b", func(r *http.Request) objstoretest.Answer {
			if r.Method == http.MethodPut && uploads.Add(1) > 0 && r.ContentLength > c.above && !mended.Load() {
				return objstoretest.Page(c.status)
			}
			return nil
		})
		store, err := objstore.Open(t.Context(), url, objstore.Options{})
		if err != nil {
			t.Fatal(err)
		}
		var refused objstore.RefusedUploads
		for _, size := range []int64{large, 1} { // a small file that is stored excuses nothing
			refused.Note(url, size, store.Put(t.Context(), "data/file", bytes.NewReader(make([]byte, size))))
		}
		store.Close()
		reach := func() error { return probe.Reach(t.Context(), &pb.Probe{Url: url, PatienceMs: 30_000}, nil, &refused) }
		for round := range 2 {
			if reach() == nil {
				t.Errorf("%+v: the path passes in round %d", c, round)
			}
		}
		mended.Store(true)
		if err := reach(); err != nil {
			t.Errorf("%+v: the mended path gives %v", c, err)
		}
		uploads.Store(0)
		if err := reach(); err != nil || uploads.Load() != 1 {
			t.Errorf("%+v: the next test gives %v, with %d uploads", c, err, uploads.Load())
		}
	}
}
