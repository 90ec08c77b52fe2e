package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A manner is a way in which a store fails to serve a file with the given content.
type manner func(w http.ResponseWriter, r *http.Request, data string)

func answering(status int, code string) manner {
	return func(w http.ResponseWriter, _ *http.Request, _ string) {
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
}

// halfReadable is an object whose second half cannot be read.
type halfReadable struct {
	data   string
	atHalf func()
}

func (h halfReadable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := strings.NewReader(h.data[:len(h.data)/2]).ReadAt(p, offset)
	if n > 0 {
		return n, nil
	}
	h.atHalf()
	return 0, err
}

func stoppingHalfway(hang bool) manner {
	return func(w http.ResponseWriter, r *http.Request, data string) {
		http.ServeContent(w, r, "f.bin", time.Time{}, io.NewSectionReader(halfReadable{data, func() {
			if _ = http.NewResponseController(w).Flush(); hang {
				<-r.Context().Done()
			}
		}}, 0, int64(len(data))))
	}
}

var manners = []manner{
	answering(http.StatusServiceUnavailable, "SlowDownRead"),
	answering(http.StatusTooManyRequests, "SlowDown"),
	answering(http.StatusInternalServerError, "InternalError"),
	answering(http.StatusBadRequest, "KMS.DisabledException"),
	answering(http.StatusNotFound, "NoSuchRoute"),
	answering(http.StatusFound, "Found"),
	func(http.ResponseWriter, *http.Request, string) { panic(http.ErrAbortHandler) },
	func(_ http.ResponseWriter, r *http.Request, _ string) { <-r.Context().Done() },
	stoppingHalfway(false),
	stoppingHalfway(true),
	func(w http.ResponseWriter, r *http.Request, data string) { // different wrong bytes each time
		http.ServeContent(w, r, "f.bin", time.Time{}, strings.NewReader(fmt.Sprintf("%016x", rand.Uint64())+data[16:]))
	},
}

func TestFilesThatAreNotServedInAnyMannerHoldUpOnlyTheirTables(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		failing, tables := map[string]http.HandlerFunc{}, s.names()
		for i, fail := range manners {
			files := s.files[tables[3*i]]
			data, err := os.ReadFile(s.path(files[len(files)-1]))
			o.must(err)
			failing[path.Base(files[len(files)-1])] = func(w http.ResponseWriter, r *http.Request) { fail(w, r, string(data)) }
		}
		var cured atomic.Bool
		proxy := o.proxy()
		gateway := o.through(s, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if fail := failing[path.Base(r.URL.Path)]; fail != nil && !cured.Load() {
				fail(w, r)
			} else {
				proxy.ServeHTTP(w, r)
			}
		}))

		o.up(3)
		restore := o.startRestore(gateway, "--id", "j")
		o.awaitJob("j", func(j job) bool {
			return j.TablesDone == len(tables)-len(manners) && pausedFor(fmt.Sprint(len(manners), " of ", len(tables), " tables wait"))(j)
		})
		listing := o.run("tables")
		for file := range failing {
			listing.shows(file)
		}
		o.run("job", "show", "j").shows(" 0 throttled")
		if progress := restore.stderr.String(); strings.Contains(progress, "throttling") {
			o.Errorf("the job blames throttling: %s", progress)
		}
		cured.Store(true)
		o.succeeds(restore)
		o.checkData(s.contents)
	})
}
