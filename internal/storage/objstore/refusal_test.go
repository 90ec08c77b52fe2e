package objstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// wantRefusal checks the errors of a read and a write, which take different paths.
func wantRefusal(t *testing.T, url string, lasting bool, words ...string) {
	t.Helper()
	s := open(t, url)
	_, readErr := s.Read(t.Context(), "x", 0, -1)
	for _, err := range []error{readErr, s.Put(t.Context(), "x", strings.NewReader("x"))} {
		if err == nil || objstore.Lasting(err) != lasting || strings.Contains(err.Error(), "hunter2") {
			t.Fatalf("got %v, want an error that is lasting: %t", err, lasting)
		}
		for _, word := range words {
			if !strings.Contains(err.Error(), word) {
				t.Errorf("%q is not in: %v", word, err)
			}
		}
	}
}

func TestAFailedSourceOfCredentialsIsNamed(t *testing.T) {
	const role = "role_arn = arn:aws:iam::123456789012:role/reader\n"
	const assumed = role + "source_profile = base\n[profile base]\naws_access_key_id = x\naws_secret_access_key = hunter2\n"
	for name, c := range map[string]struct {
		profile string
		status  int // and code, of the token service
		code    string
		lasting bool
		words   []string
	}{
		"a refused role":      {assumed, 403, "InvalidClientTokenId", true, []string{"AssumeRole", "InvalidClientTokenId", "trust policy"}},
		"a throttled service": {assumed, 400, "Throttling", false, []string{"AssumeRole", "Throttling"}},
		"a failing service":   {assumed, 500, "InternalFailure", false, []string{"InternalFailure"}},
		"a missing token":     {role + "web_identity_token_file = absent-token\n", 500, "", true, []string{"token file"}},
		"a failing process":   {"credential_process = echo hunter2\n", 500, "", true, []string{"credential_process"}},
	} {
		t.Run(name, func(t *testing.T) {
			objstoretest.SetEnv(t)
			endpoint := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.WriteHeader(c.status)
				_, _ = fmt.Fprintf(w, "<ErrorResponse><Error><Code>%s</Code><Message>hunter2</Message></Error></ErrorResponse>", c.code)
			})
			config := filepath.Join(t.TempDir(), "config")
			wantError(t, os.WriteFile(config, []byte("[default]\n"+c.profile), 0o600), nil)
			for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_CONFIG_FILE": config, "AWS_ENDPOINT_URL_STS": endpoint, "AWS_MAX_ATTEMPTS": "1"} {
				t.Setenv(name, value)
			}
			wantRefusal(t, "s3://b?endpoint="+endpoint, c.lasting, c.words...)
		})
	}
}

func TestARedirectIsExplained(t *testing.T) {
	objstoretest.SetEnv(t)
	for _, c := range []struct {
		status      int
		code, words string
	}{{http.StatusTemporaryRedirect, "TemporaryRedirect", "region=eu-west-2"}, {http.StatusFound, "", "redirects"}} {
		wantRefusal(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X-Amz-Bucket-Region", "eu-west-2")
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(c.status)
			_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		}), c.code != "", c.words)
	}
}

func TestThrottlingIsKnownByItsStatusOrItsCode(t *testing.T) {
	objstoretest.SetEnv(t)
	for code, status := range map[string]int{"SlowDownRead": 503, "Busy": 429, "ThrottlingException": 400, "RequestLimitExceeded": 403, "BandwidthLimitExceeded": 509} {
		s := open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}))
		_, readErr := s.Read(t.Context(), "x", 0, -1)
		for _, err := range []error{readErr, s.Put(t.Context(), "x", strings.NewReader("x"))} {
			if !errors.Is(err, objstore.ErrThrottled) || !strings.Contains(err.Error(), code) {
				t.Errorf("%d %s gives %v", status, code, err)
			}
		}
	}
}
