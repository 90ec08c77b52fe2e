package objstoretest

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// An Answer is what a gateway does with one request. store passes the request on.
type Answer func(w http.ResponseWriter, r *http.Request, store http.Handler)

// Gateway runs a [Gateway] for the emulator, and returns its URL for a prefix of the Bucket.
func (e Emulated) Gateway(t testing.TB, prefix string, choose func(*http.Request) Answer) string {
	t.Helper()
	return URL("s3", prefix, Gateway(t, e.Endpoint, choose))
}

// Gateway runs a proxy for a store's endpoint until the test ends, and returns its own endpoint.
// choose is called concurrently, once for each request, and returns nil to pass it on.
func Gateway(t testing.TB, endpoint string, choose func(*http.Request) Answer) string {
	t.Helper()
	target, err := url.Parse(endpoint)
	if err != nil {
		t.Fatal(err)
	}
	store := httputil.NewSingleHostReverseProxy(target)
	store.ErrorLog = log.New(io.Discard, "", 0) // clients abandon requests as a matter of course
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer := choose(r); answer != nil {
			answer(w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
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
