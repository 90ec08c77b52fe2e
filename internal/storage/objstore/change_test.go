package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// These tests are about stores that change while they are open.

// openByName opens a store whose name has one address for each of the loopback endpoints. move gives the name others.
func openByName(t *testing.T, endpoints ...string) (_ objstore.Store, move func(endpoints ...string)) {
	var servers atomic.Pointer[map[string]string] // by address
	move = func(endpoints ...string) {
		byAddress := map[string]string{}
		for i, endpoint := range endpoints {
			byAddress[fmt.Sprint("127.0.0.", i+1)] = strings.TrimPrefix(endpoint, "http://")
		}
		servers.Store(&byAddress)
	}
	move(endpoints...)
	s, err := objstore.Open(t.Context(), "s3://"+objstoretest.Bucket+"?endpoint=http://localhost", objstore.Options{
		LookupHost: func(context.Context, string) ([]string, error) {
			return slices.Collect(maps.Keys(*servers.Load())), nil
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, (*servers.Load())[strings.TrimSuffix(address, ":80")])
		},
	})
	wantError(t, err, nil)
	t.Cleanup(func() { wantError(t, s.Close(), nil) })
	return s, move
}

func TestAStoreFollowsItsNameAwayFromAFailingGateway(t *testing.T) {
	e, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("x"))
	for _, status := range []int{200, 302, 403, 500, 503} {
		s, move := openByName(t, serve(t, func(w http.ResponseWriter, r *http.Request) { objstoretest.Page(status)(w, r, nil) }))
		if _, err := s.Read(t.Context(), "x", 0, -1); err == nil {
			t.Fatalf("a page with status %d was taken for the object", status)
		}
		move(e.Endpoint)
		put(t, s, "y", randomBytes(100_000))
		read(t, s, "x", 0, -1)
	}
}

func TestARetryTakesNoPooledConnection(t *testing.T) {
	old, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("old"))
	current, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("current"))
	s, move := openByName(t, old.Endpoint)
	read(t, s, "x", 0, -1)
	move(current.Endpoint)
	object, err := s.Read(objstore.Retry(t.Context(), 1), "x", 0, -1)
	wantError(t, err, nil)
	defer object.Close()
	if got, _ := io.ReadAll(object); string(got) != "current" {
		t.Errorf("the retry read %q", got)
	}
}

func TestRetriesReachTheOnlyAddressThatWorks(t *testing.T) {
	slowtest.SkipIfShort(t)
	good, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("x"))
	failing := objstoretest.Emulator(t, emulator.Config{Faults: emulator.Faults{Errors: 1}})
	denying := objstoretest.Emulator(t, emulator.Config{Faults: emulator.Faults{Denied: true}})
	for range 10 { // each store starts at a random address
		s, _ := openByName(t, failing.Endpoint, denying.Endpoint, good.Endpoint)
		_, err := objstore.Retrying(s).Size(t.Context(), "x")
		wantError(t, err, nil)
	}
}

func TestAnObjectIsMissingOnlyIfNoAddressHasIt(t *testing.T) {
	good, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("whole"))
	short, direct := emulated(t, emulator.Config{})
	put(t, direct, "x", []byte("w"))
	lagging, bucketless := objstoretest.Emulator(t, emulator.Config{}), objstoretest.Emulator(t, emulator.Config{})
	wantError(t, os.RemoveAll(bucketless.Dir), nil)
	for range 10 {
		s, _ := openByName(t, lagging.Endpoint, short.Endpoint, bucketless.Endpoint, good.Endpoint)
		if got, _ := read(t, s, "x", 2, -1); string(got) != "ole" {
			t.Errorf("read %q", got)
		}
		_, err := s.Read(t.Context(), "nowhere", 0, -1)
		wantError(t, err, fs.ErrNotExist)
	}
}

func TestANewAuthorityIsTrustedWithoutReopening(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, variable := range []string{"AWS_CA_BUNDLE", "SSL_CERT_FILE"} {
		t.Run(variable, func(t *testing.T) {
			objstoretest.SetEnv(t)
			bundle, next := filepath.Join(t.TempDir(), "bundle"), filepath.Join(t.TempDir(), "next")
			t.Setenv("AWS_CA_BUNDLE", "")
			t.Setenv(variable, bundle)
			_, oldErr := emulator.SelfSigned(net.IPv4(127, 0, 0, 1), bundle)
			config, err := emulator.SelfSigned(net.IPv4(127, 0, 0, 1), next)
			wantError(t, errors.Join(oldErr, err), nil)
			s := open(t, strings.Replace(objstoretest.Emulator(t, emulator.Config{TLS: config}).URL, "http:", "https:", 1))
			if err := s.Put(t.Context(), "x", strings.NewReader("x")); err == nil || !strings.Contains(err.Error(), "certificate") {
				t.Fatalf("an unknown authority gave %v", err)
			}
			wantError(t, os.Rename(next, bundle), nil)
			wantError(t, objstore.Retrying(s).Put(t.Context(), "x", strings.NewReader("x")), nil)
		})
	}
}

func TestUploadsGoOnWithARotatedKey(t *testing.T) {
	issue := keysInAFile(t)
	issue("old")
	e := objstoretest.Emulator(t, emulator.Config{Faults: emulator.Faults{AccessKeyID: "old"}})
	s := open(t, e.URL)
	put(t, s, "x", nil)
	issue("new")
	e.SetFaults(emulator.Faults{AccessKeyID: "new"})
	var uploads sync.WaitGroup
	for i := range 8 {
		uploads.Go(func() {
			if err := objstore.Retrying(s).Put(t.Context(), fmt.Sprint(i), strings.NewReader("x")); err != nil {
				t.Error(err)
			}
		})
	}
	uploads.Wait()
}

func TestAnOutageOfTheCredentialEndpoint(t *testing.T) {
	objstoretest.SetEnv(t)
	var up atomic.Bool
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if !up.Load() {
			w.WriteHeader(http.StatusInsufficientStorage) // the SDK would spend seconds on retrying a 503
			return
		}
		_, _ = io.WriteString(w, `{"AccessKeyId": "x", "SecretAccessKey": "x", "Expiration": "2200-01-01T00:00:00Z"}`)
	}))
	e := objstoretest.Emulator(t, emulator.Config{})
	wantRefusal(t, e.URL, false, "container's endpoint")

	up.Store(true)
	s := open(t, e.URL)
	put(t, s, "x", []byte("x"))
	up.Store(false)
	e.SetFaults(emulator.Faults{Denied: true})
	_, err := objstore.Retrying(s).Size(t.Context(), "x")
	wantError(t, err, objstore.ErrDenied)
	e.SetFaults(emulator.Faults{})
	read(t, s, "x", 0, -1)
	read(t, open(t, e.URL), "x", 0, -1)
}

func TestALostAnswerFromAWriteOnceStore(t *testing.T) {
	e, direct := emulated(t, emulator.Config{})
	put(t, direct, "p/foreign", []byte("another's"))
	var first objstoretest.Answer
	var writes atomic.Int32
	p := objstore.Retrying(open(t, e.Gateway(t, "p", func(r *http.Request) objstoretest.Answer {
		if r.Method != http.MethodPut {
			return nil
		} else if writes.Add(1) == 1 {
			return first
		}
		return objstoretest.Page(http.StatusForbidden)
	})))
	for i, write := range []func(context.Context, string, io.ReadSeeker) error{p.Put, p.PutNew} {
		for _, c := range []struct {
			name  string
			first objstoretest.Answer
			want  error
		}{
			{fmt.Sprint("stored", i), objstoretest.LoseAnswer, nil},
			{"absent", objstoretest.Page(http.StatusInternalServerError), objstore.ErrDenied},
			{"foreign", objstoretest.Page(http.StatusInternalServerError), objstore.ErrDenied},
		} {
			first = c.first
			writes.Store(0)
			wantError(t, write(t.Context(), c.name, strings.NewReader("ours")), c.want)
		}
	}
}

func TestASilentAddressIsNotAskedAgainForEachMissingObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	good, _ := emulated(t, emulator.Config{})
	var asked atomic.Int64
	s, err := objstore.Open(t.Context(), "s3://"+objstoretest.Bucket+"?endpoint=http://localhost", objstore.Options{
		LookupHost: func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil },
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "127.0.0.1:80" {
				return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(good.Endpoint, "http://"))
			}
			asked.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	wantError(t, err, nil)
	defer s.Close()
	for range 8 {
		_, err := s.Read(t.Context(), "nowhere", 0, -1)
		wantError(t, err, fs.ErrNotExist)
	}
	if asked.Load() > 4 { // a dial may try it too
		t.Errorf("it was dialled %d times", asked.Load())
	}
}
