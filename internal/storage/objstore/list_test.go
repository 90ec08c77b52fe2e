package objstore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestSweepDeletesOnlyWhatIsUnwantedInItsFolder(t *testing.T) {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	for kind, place := range map[string]func(*testing.T) (url string, objects int){
		"directory": func(t *testing.T) (string, int) { return t.TempDir(), 20 },
		"emulator":  func(t *testing.T) (string, int) { return objstoretest.Emulator(t, emulator.Config{}).URL, 1005 }, // two pages
		"seaweedfs": func(t *testing.T) (string, int) {
			return "s3://" + objstoretest.Bucket + "/x?endpoint=" + objstoretest.SeaweedFS(t), 5
		},
	} {
		t.Run(kind, func(t *testing.T) {
			url, objects := place(t)
			opened, err := objstore.Open(t.Context(), url, objstore.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer opened.Close()
			store := objstore.Retrying(opened)
			kept := []string{"data/a/kept", "data/ab/0"}
			names := slices.Clone(kept)
			for i := range objects {
				names = append(names, fmt.Sprintf("data/a/%d/%d", i%3, i))
			}
			for _, name := range names {
				if err := store.Put(t.Context(), name, strings.NewReader(name)); err != nil {
					t.Fatal(err)
				}
			}
			var part []string
			err = store.ListPart(t.Context(), "data/a/1/1", "data/a/1/1000", func(e objstore.Entry) bool { part = append(part, e.Name); return true })
			want := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasPrefix(name, "data/a/1/1") || name <= "data/a/1/1000" })
			if slices.Sort(part); err != nil || !slices.Equal(part, want) {
				t.Errorf("a part has %q and %v, want %q", part, err, want)
			}
			for _, folder := range []string{"data/a", "data/absent"} {
				if err := store.Sweep(t.Context(), folder, func(name string) bool { return name == kept[0] }); err != nil {
					t.Fatal(err)
				}
			}
			var left []string
			err = store.List(t.Context(), "data", func(e objstore.Entry) {
				if left = append(left, e.Name); e.Size != int64(len(e.Name)) {
					t.Errorf("%s is listed with %d bytes", e.Name, e.Size)
				}
			})
			if slices.Sort(left); err != nil || !slices.Equal(left, kept) {
				t.Errorf("the sweep leaves %v (%v); want %v", left, err, kept)
			}
		})
	}
}

func TestOneProtectedObjectKeepsNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	var deleted sync.Map // by path, since a delete may rightly be sent again
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/0") {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		time.Sleep(50 * time.Millisecond) // so that the denial's retries end first
		requests.Add(1)
		if r.Method == http.MethodDelete {
			deleted.Store(r.URL.Path, true)
		}
	}))
	defer server.Close()
	opened, err := objstore.Open(t.Context(), "s3://bucket/x?endpoint="+server.URL, objstore.Options{})
	wantError(t, err, nil)
	defer opened.Close()
	var names []string
	for i := range 1000 {
		names = append(names, fmt.Sprint(i))
	}
	wantError(t, objstore.Retrying(opened).DeleteAll(t.Context(), names), objstore.ErrDenied)
	if requests.Load() > 1100 {
		t.Errorf("999 objects took %d requests", requests.Load())
	}
	for _, name := range names[1:] {
		if _, gone := deleted.LoadAndDelete("/bucket/x/" + name); !gone {
			t.Fatalf("object %s is not deleted", name)
		}
	}
	for path := range deleted.Range {
		if strings.HasPrefix(path.(string), "/bucket/x/") {
			t.Errorf("%s is deleted too", path)
		}
	}
}
