package objstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"cloud.google.com/go/compute/metadata"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"
)

const gcsScope = "https://www.googleapis.com/auth/devstorage.read_write"

var errNoGoogleCredentials = fmt.Errorf("%w: no usable Google credentials: name a readable key file in GOOGLE_APPLICATION_CREDENTIALS, "+
	"run `gcloud auth application-default login` as this process's user, or give the machine a service account", ErrDenied)

// needsGoogleToken reports whether requests to an endpoint carry a token. Anyone who sees a token can use it, so
// plain HTTP, which emulators speak, gets one only on loopback and from credentials that were named explicitly.
func needsGoogleToken(endpoint string) bool {
	u, err := url.Parse(endpoint)
	if err != nil {
		return false
	}
	loopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
	return u.Scheme == "https" || loopback && os.Getenv("GOOGLE_APPLICATION_CREDENTIALS") != ""
}

// fetchGoogleToken uses Application Default Credentials. It never quotes the library's errors, which can hold secrets.
func fetchGoogleToken(ctx context.Context) (_ string, expiry time.Time, _ error) {
	source := &statusRecorder{RoundTripper: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}}
	found, err := google.FindDefaultCredentials(context.WithValue(ctx, oauth2.HTTPClient, &http.Client{Transport: source, Timeout: sourceTimeout}), gcsScope)
	if err != nil {
		return "", expiry, errNoGoogleCredentials
	}
	token, err := found.TokenSource.Token()
	switch fromMachine := found.JSON == nil; {
	case err == nil:
		return token.AccessToken, token.Expiry, nil
	case source.asked:
		return "", expiry, sourceFailure("Google's token service", source.status, fmt.Sprint("status ", source.status),
			"check that its key or login is still valid, and this machine's clock")
	case fromMachine && !errors.As(err, new(metadata.NotDefinedError)):
		return "", expiry, errors.New("this machine's metadata service gives no Google token")
	}
	return "", expiry, errNoGoogleCredentials
}

// statusRecorder notes how its last request ended, of which the library often keeps only the text.
type statusRecorder struct {
	http.RoundTripper
	asked  bool
	status int // 0 for no answer
}

func (r *statusRecorder) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := r.RoundTripper.RoundTrip(req)
	if r.asked, r.status = true, 0; err == nil {
		r.status = resp.StatusCode
	}
	return resp, err
}
