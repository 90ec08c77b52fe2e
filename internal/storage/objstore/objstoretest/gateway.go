package objstoretest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// An Answer is what a gateway does with one request. store passes the request on.
type Answer func(w http.ResponseWriter, r *http.Request, store http.Handler)

// Gateway runs a proxy for the emulator until the test ends, and returns its URL for a prefix of the Bucket.
// choose is called concurrently, once for each request, and returns nil to pass it on.
func (e Emulated) Gateway(t testing.TB, prefix string, choose func(*http.Request) Answer) string {
	t.Helper()
	target, err := url.Parse(e.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	store := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer := choose(r); answer != nil {
			answer(w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return "s3://" + Bucket + "/" + prefix + "?endpoint=" + server.URL
}

// Page answers with a gateway's own page.
func Page(status int) Answer {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", "text/html")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, "<html>Back soon</html>")
	}
}

// StaticPage is a Page with status 200 and an ETag, as a web server sends a file. To a read it looks like an object.
func StaticPage(w http.ResponseWriter, r *http.Request, store http.Handler) {
	w.Header().Set("Etag", `"page"`)
	Page(http.StatusOK)(w, r, store)
}

// Swallow answers as a store does to a write, and passes nothing on.
func Swallow(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.Header().Set("Etag", `"swallowed"`)
}

// LoseAnswer passes a request on, and closes the connection in place of the answer.
func LoseAnswer(_ http.ResponseWriter, r *http.Request, store http.Handler) {
	store.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}
