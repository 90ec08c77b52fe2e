package objstore_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// tokenSources are the ways to point a cloud's library at a token service on loopback.
var tokenSources = map[string]struct {
	scheme string
	use    func(t *testing.T, service string)
}{
	"Google's login": {"gs", func(t *testing.T, service string) {
		file := filepath.Join(t.TempDir(), "credentials.json")
		wantError(t, os.WriteFile(file, fmt.Appendf(nil,
			`{"type": "authorized_user", "client_id": "x", "client_secret": "hunter2", "refresh_token": "hunter2", "token_uri": %q}`, service), 0o600), nil)
		t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", file)
	}},
	"Azure's managed identity": {"azblob", func(t *testing.T, service string) {
		for name, value := range map[string]string{
			"AZURE_STORAGE_KEY": "", "AZURE_TOKEN_CREDENTIALS": "ManagedIdentityCredential", "IDENTITY_ENDPOINT": service, "IDENTITY_HEADER": "hunter2",
		} {
			t.Setenv(name, value)
		}
	}},
}

// serveTLS is like serve, with a certificate that SSL_CERT_FILE names.
func serveTLS(t *testing.T, handler http.HandlerFunc) (endpoint string) {
	bundle, server := filepath.Join(t.TempDir(), "bundle"), httptest.NewUnstartedServer(handler)
	var err error
	server.TLS, err = emulator.SelfSigned(net.IPv4(127, 0, 0, 1), bundle)
	wantError(t, err, nil)
	t.Setenv("SSL_CERT_FILE", bundle)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func TestADeniedTokenIsReplaced(t *testing.T) {
	for name, source := range tokenSources {
		t.Run(name, func(t *testing.T) {
			objstoretest.SetEnv(t)
			var issued atomic.Int32
			source.use(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/json")
				// Azure's library would keep a token with over five minutes left, as the real service does.
				_, _ = fmt.Fprintf(w, `{"access_token": "token-%d", "expires_in": 200, "expires_on": "%d"}`, issued.Add(1), time.Now().Unix()+200)
			}))
			s := open(t, objstoretest.URL(source.scheme, "p", serveTLS(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Authorization") != "Bearer token-2" {
					w.WriteHeader(http.StatusUnauthorized)
				}
			})))
			_, err := objstore.Retrying(s).Size(t.Context(), "x")
			wantError(t, err, objstore.ErrOutOfRange) // it is empty
			read(t, s, "x", 0, -1)
		})
	}
}

func TestOnlyATokenServicesRefusalIsADenial(t *testing.T) {
	for name, source := range tokenSources {
		for status, lasting := range map[int]bool{0: false, 400: true, 429: false, 503: false} {
			t.Run(fmt.Sprint(name, " ", status), func(t *testing.T) {
				objstoretest.SetEnv(t)
				source.use(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
					if status == 0 {
						panic(http.ErrAbortHandler)
					}
					http.Error(w, "hunter2", status)
				}))
				store := serveTLS(t, func(http.ResponseWriter, *http.Request) { t.Error("a request was sent without a token") })
				wantRefusal(t, objstoretest.URL(source.scheme, "p", store), lasting, "token")
			})
		}
	}
}
