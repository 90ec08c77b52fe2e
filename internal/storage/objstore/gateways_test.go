package objstore_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestGooglesRedirectOfADownloadIsFollowedOnlyToTheSameObject(t *testing.T) {
	objstoretest.SetEnv(t)
	stranger := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("another host got the request") })
	s := open(t, objstoretest.URL("gs", "p", serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !strings.HasPrefix(r.URL.Path, "/storage"):
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("0123"))
		case strings.HasSuffix(r.URL.Path, "login"):
			http.Redirect(w, r, "/page", http.StatusSeeOther)
		case strings.HasSuffix(r.URL.Path, "away"):
			http.Redirect(w, r, stranger+r.RequestURI, http.StatusSeeOther)
		default:
			http.Redirect(w, r, "/download"+r.RequestURI, http.StatusSeeOther)
		}
	})))
	object, err := s.Read(t.Context(), "x", 1, 2)
	wantError(t, err, nil)
	defer object.Close()
	if got, _ := io.ReadAll(object); string(got) != "12" {
		t.Errorf("read %q", got)
	}
	for _, name := range []string{"login", "away"} {
		if _, err := s.Read(t.Context(), name, 0, -1); !strings.Contains(fmt.Sprint(err), "redirects") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestAStoreThatNeedsOtherSettingsIsNotBlamedOnCredentials(t *testing.T) {
	objstoretest.SetEnv(t)
	for advice, status := range map[string]int{"addressing=virtual": http.StatusForbidden, "Range header": http.StatusOK} {
		s := open(t, objstoretest.URL("s3", "p", serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, "<Error><Code>SecondLevelDomainForbidden</Code></Error>")
		})))
		if _, err := s.Read(t.Context(), "x", 1, 2); !strings.Contains(fmt.Sprint(err), advice) {
			t.Errorf("the error is %v, without %q", err, advice)
		}
	}
}
