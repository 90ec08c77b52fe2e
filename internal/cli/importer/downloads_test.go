package importer

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// serveBucket serves objects as Google's store does, unless intercept answers a request. It returns what gives a name's URL.
func serveBucket(t *testing.T, objects map[string]string, intercept func(w http.ResponseWriter, r *http.Request, name string) bool) func(name string) string {
	objstoretest.SetEnv(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, name, _ := strings.Cut(r.URL.Path, "/o/")
		switch text, found := objects[name]; {
		case intercept(w, r, name):
		case name == "":
			var items []map[string]string
			for _, name := range slices.Sorted(maps.Keys(objects)) {
				if strings.HasPrefix(name, r.FormValue("prefix")) {
					items = append(items, map[string]string{"name": name, "size": fmt.Sprint(len(objects[name]))})
				}
			}
			_ = json.NewEncoder(w).Encode(map[string]any{"kind": "storage#objects", "items": items})
		case !found:
			http.Error(w, "No such object", http.StatusNotFound)
		default:
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(text))
		}
	}))
	t.Cleanup(server.Close)
	return func(name string) string { return "gs://lake/" + name + "?endpoint=" + server.URL }
}

// answerWithoutLength answers with no length, whatever range was asked for.
func answerWithoutLength(w http.ResponseWriter, text string) {
	_ = http.NewResponseController(w).Flush()
	_, _ = io.WriteString(w, text)
}

func TestADownloadThatEndsEarlyIsRefused(t *testing.T) {
	const text = "id,v\n1,a\n2,b\n"
	for _, sent := range []string{"", "id,v\n1,a\n", text} {
		url := serveBucket(t, map[string]string{"t/_SUCCESS": "", "t/1.csv": "id\n0\n", "t/2.csv": text}, func(w http.ResponseWriter, _ *http.Request, name string) bool {
			if name == "t/2.csv" {
				answerWithoutLength(w, sent)
			}
			return name == "t/2.csv"
		})
		for _, name := range []string{"t/", "t/2.csv"} {
			if _, err := importTable(t, list(t, url(name)), keyedBy("id")); sent != text {
				wantError(t, err, "2.csv", "13 bytes")
			} else if err != nil {
				t.Error(err)
			}
		}
	}
}

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return packed.String()
}

// wantEncodedObjects imports objects whose Content-Encoding is gzip, by name and as a folder. Each must give the one row.
func wantEncodedObjects(t *testing.T, decoded map[string]string, want map[string]string) {
	t.Helper()
	stored := map[string]string{}
	for name, text := range decoded {
		stored[name] = gzipped(text)
	}
	url := serveBucket(t, stored, func(w http.ResponseWriter, r *http.Request, name string) bool {
		w.Header().Set("X-Goog-Stored-Content-Encoding", "gzip")
		transcodes := name != "" && r.Header.Get("Accept-Encoding") != "gzip"
		if transcodes {
			answerWithoutLength(w, decoded[name])
		}
		return transcodes
	})
	for name := range decoded {
		wantTable(t, list(t, url(name)), keyedBy("id"), want)
		wantTable(t, list(t, url(name[:2])), keyedBy("id"), want)
	}
}

func TestAnObjectWithAContentEncodingIsRead(t *testing.T) {
	const text = "id\n1\n"
	wantEncodedObjects(t, map[string]string{"a/1.csv": text, "b/1.csv.gz": text, "c/1.csv.gz": gzipped(text)}, map[string]string{"1": `{"id":"1"}`})
}

func testEncodedParquet(t *testing.T, dir string) {
	file, _ := os.ReadFile(dir + "/cases/text.parquet")
	wantEncodedObjects(t, map[string]string{"a/1.parquet": string(file), "b/1": string(file)}, map[string]string{"7": `{"id":"7"}`})
}

func TestATablesLogIsFoundWithoutTheRightToListIt(t *testing.T) {
	for _, log := range []string{"", "t/_delta_log/00000000000000000000.json", "t/_delta_log/_last_checkpoint", "t/.hoodie/hoodie.properties"} {
		url := serveBucket(t, map[string]string{"t/day=1/1.csv": "id\n1\n", log: "{}"}, func(w http.ResponseWriter, r *http.Request, name string) bool {
			denied := name == "" && !strings.HasPrefix(r.FormValue("prefix"), "t/day=1/")
			if denied {
				http.Error(w, `{"error":{"errors":[{"reason":"forbidden"}]}}`, http.StatusForbidden)
			}
			return denied
		})
		if log == "" {
			list(t, url("t/day=1/"))
		} else {
			_, err := List(t.Context(), []string{url("t/day=1/")}, nil)
			wantError(t, err, "table's log")
		}
	}
}

func TestAnEarlierJobsMarkerDoesNotVouchForALaterJob(t *testing.T) {
	const first, second = "t/part-00000-11111111-1111-1111-1111-111111111111-c000.csv", "t/day=2/part-00000-22222222-2222-2222-2222-222222222222-c000.csv"
	for history, c := range map[string]struct {
		order []string
		whole bool
	}{
		"a failed append":   {[]string{first, "t/_SUCCESS", second}, false},
		"a finished append": {[]string{first, second, "t/_SUCCESS"}, true},
		"a copy":            {[]string{"t/_SUCCESS", first, second}, true},
	} {
		dir, places := inBothPlaces(t, map[string]string{first: "id\n1\n", second: "id\n2\n", "t/_SUCCESS": ""})
		for i, name := range c.order {
			if err := os.Chtimes(dir+"/"+name, time.Time{}, time.Unix(1e9+int64(i), 0)); err != nil {
				t.Fatal(err)
			}
		}
		for _, place := range places {
			listing, err := List(t.Context(), []string{place("t")}, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer listing.Close()
			if err := listing.CheckFinished(); (err == nil) != c.whole || err != nil && !strings.Contains(err.Error(), "22222222") {
				t.Errorf("after %s, got %v", history, err)
			}
		}
	}
}
