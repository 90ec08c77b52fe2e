package objstore_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// These tests are about answers of Google's and Azure's services that their emulators never give.

// cloudError answers with an error in a cloud's format. Its message stands for a secret.
func cloudError(scheme string, status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		format := `{"error": {"message": "hunter2", "errors": [{"reason": %q}]}}`
		if scheme == "azblob" {
			format = "<Error><Code>%s</Code><Message>hunter2</Message></Error>"
			w.Header().Set("X-Ms-Error-Code", code)
		}
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, format, code)
	}
}

func TestEachCloudsErrorsAreSorted(t *testing.T) {
	objstoretest.SetEnv(t)
	t.Setenv("AZURE_STORAGE_KEY", "")
	t.Setenv("AZURE_STORAGE_SAS_TOKEN", "?sig=hunter2")
	causes := []error{fs.ErrNotExist, fs.ErrExist, fs.ErrInvalid, objstore.ErrNoBucket, objstore.ErrDenied, objstore.ErrArchived, objstore.ErrThrottled}
	for _, c := range []struct {
		scheme string
		status int
		code   string
		want   error // nil for passing trouble
	}{
		{"gs", 400, "cloudKmsDisabledKey", objstore.ErrDenied},
		{"gs", 400, "userProjectMissing", objstore.ErrDenied},
		{"gs", 401, "authError", objstore.ErrDenied},
		{"gs", 403, "forbidden", objstore.ErrDenied},
		{"gs", 403, "retentionPolicyNotMet", objstore.ErrDenied},
		{"gs", 403, "userRateLimitExceeded", objstore.ErrThrottled},
		{"gs", 404, "notFound", objstore.ErrNoBucket},
		{"gs", 404, "", nil},
		{"gs", 408, "uploadBrokenConnection", nil},
		{"gs", 409, "conflict", nil},
		{"gs", 412, "conditionNotMet", fs.ErrExist},
		{"gs", 412, "orgPolicyConstraintFailed", objstore.ErrDenied},
		{"gs", 429, "", objstore.ErrThrottled},
		{"gs", 500, "backendError", nil},
		{"gs", 503, "backendError", objstore.ErrThrottled},
		{"azblob", 400, "InvalidAuthenticationInfo", objstore.ErrDenied},
		{"azblob", 400, "InvalidResourceName", fs.ErrInvalid},
		{"azblob", 403, "AuthenticationFailed", objstore.ErrDenied},
		{"azblob", 403, "AuthorizationPermissionMismatch", objstore.ErrDenied},
		{"azblob", 404, "ContainerNotFound", objstore.ErrNoBucket},
		{"azblob", 404, "ResourceNotFound", objstore.ErrDenied},
		{"azblob", 404, "", nil},
		{"azblob", 409, "BlobAlreadyExists", fs.ErrExist},
		{"azblob", 409, "BlobArchived", objstore.ErrArchived},
		{"azblob", 409, "BlobImmutableDueToPolicy", objstore.ErrDenied},
		{"azblob", 412, "ConditionNotMet", fs.ErrExist},
		{"azblob", 412, "LeaseIdMissing", objstore.ErrDenied},
		{"azblob", 500, "InternalError", nil},
		{"azblob", 500, "OperationTimedOut", objstore.ErrThrottled},
		{"azblob", 503, "ServerBusy", objstore.ErrThrottled},
	} {
		var requests atomic.Int32
		s := open(t, objstoretest.URL(c.scheme, "p", serve(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			cloudError(c.scheme, c.status, c.code)(w, r)
		})))
		_, readErr := s.Read(t.Context(), "x", 0, -1)
		for call, err := range map[string]error{
			"Read": readErr, "PutNew": s.PutNew(t.Context(), "x", strings.NewReader("x")), "Delete": s.Delete(t.Context(), "x"),
		} {
			want := c.want
			if errors.Is(want, fs.ErrExist) && call != "PutNew" { // the others set no condition
				want = nil
			}
			if err == nil || strings.Contains(err.Error(), "hunter2") {
				t.Fatalf("%+v gave %v", c, err)
			}
			for _, cause := range causes {
				if errors.Is(err, cause) != errors.Is(want, cause) {
					t.Errorf("%+v: %s gave %v", c, call, err)
				}
			}
		}
		if got := requests.Load(); got != 3 && c.status != http.StatusNotFound {
			t.Errorf("%+v: 3 calls made %d requests", c, got)
		}
	}
}

func TestAGatewaysPageIsNoCloudsAnswer(t *testing.T) {
	objstoretest.SetEnv(t)
	for scheme := range objstoretest.Clouds {
		for _, status := range []int{http.StatusOK, http.StatusFound, http.StatusNotModified, http.StatusNotFound, http.StatusBadGateway} {
			s := open(t, objstoretest.URL(scheme, "p", serve(t, func(w http.ResponseWriter, r *http.Request) { objstoretest.Page(status)(w, r, nil) })))
			_, readErr := s.Read(t.Context(), "x", 0, -1)
			for i, err := range []error{readErr, s.PutNew(t.Context(), "x", strings.NewReader("x")), s.Delete(t.Context(), "x")} {
				if err == nil || objstore.Lasting(err) {
					t.Errorf("%s with status %d: call %d gave %v", scheme, status, i, err)
				}
			}
		}
	}
}

func TestAGooglePolicysRefusalIsNotATakenName(t *testing.T) {
	objstoretest.SetEnv(t)
	s := open(t, objstoretest.URL("gs", "p", serve(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": {"message": "violates constraints/gcp.x", "errors": [{"reason": "conditionNotMet"}]}}`, http.StatusPreconditionFailed)
	})))
	wantError(t, s.PutNew(t.Context(), "x", strings.NewReader("x")), objstore.ErrDenied)
}

func TestGoogleCallsAnObjectMissingOnlyWithProof(t *testing.T) {
	objstoretest.SetEnv(t)
	listed := func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"kind": "storage#objects", "items": [{"name": "p/x", "size": "1"}]}`)
	}
	denied := cloudError("gs", http.StatusForbidden, "forbidden")
	for i, c := range []struct {
		message string
		listing http.HandlerFunc
		missing bool
	}{{"No such object: backups/p/x", denied, true}, {"Not Found", denied, false}, {"Not Found", listed, false}} {
		s := open(t, objstoretest.URL("gs", "p", serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("prefix") {
				c.listing(w, r)
			} else {
				http.Error(w, c.message, http.StatusNotFound)
			}
		})))
		if _, err := s.Read(t.Context(), "x", 0, -1); err == nil || errors.Is(err, fs.ErrNotExist) != c.missing {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}

func TestAListingGoesOnAfterAnEmptyPage(t *testing.T) {
	objstoretest.SetEnv(t)
	for scheme, pages := range map[string][2]string{
		"gs": {`{"kind": "storage#objects", "nextPageToken": "second"}`, `{"kind": "storage#objects", "items": [{"name": "p/data/d/x", "size": "7", "etag": "e"}]}`},
		"azblob": {"<EnumerationResults><Blobs/><NextMarker>second</NextMarker></EnumerationResults>", `<EnumerationResults><Blobs>
			<Blob><Name>p/data/d</Name><Properties><ResourceType>directory</ResourceType></Properties></Blob>
			<Blob><Name>p/data/d/x</Name><Properties><Content-Length>7</Content-Length><AccessTier>Archive</AccessTier><Etag>e</Etag></Properties></Blob>
			</Blobs><NextMarker/></EnumerationResults>`},
	} {
		s := open(t, objstoretest.URL(scheme, "p", serve(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, pages[strings.Count(r.URL.RawQuery, "=second")])
		})))
		var got []objstore.Entry
		err := objstore.Retrying(s).List(t.Context(), "data", func(e objstore.Entry) { got = append(got, e) })
		if want := (objstore.Entry{Name: "data/d/x", Size: 7, Cold: scheme == "azblob", ETag: "e"}); err != nil || len(got) != 1 || got[0] != want {
			t.Errorf("%s listed %v, %v", scheme, got, err)
		}
	}
}
