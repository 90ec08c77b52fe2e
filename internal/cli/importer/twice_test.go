package importer

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/longshore-db/longshore/internal/cli/importer/parquet"
)

func TestADownloadWithAFlippedBitIsRefused(t *testing.T) {
	const stored, flipped = "id,v\n1,100\n", "id,v\n1,900\n"
	var flipNext atomic.Bool
	url := serveBucket(t, map[string]string{"t/1.csv": stored}, func(w http.ResponseWriter, r *http.Request, name string) bool {
		onlyHead := r.Header.Get("Range") == fmt.Sprint("bytes=0-", parquet.MagicSize-1) // which tells the format
		flips := name == "t/1.csv" && !onlyHead && flipNext.Swap(false)
		if flips {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(flipped))
		}
		return flips
	})
	in := list(t, url("t/"))[0]
	flipNext.Store(true)
	if _, err := in.readerAt(t.Context()).ReadAt(make([]byte, 3), 7); !errors.Is(err, errAltered) {
		t.Errorf("reading a range gives %v", err)
	}
	flipNext.Store(true)
	_, err := importTable(t, []Input{in}, keyedBy("id"))
	wantError(t, err, "1.csv", "two downloads of it differ")
	wantTable(t, []Input{in}, keyedBy("id"), map[string]string{"1": `{"id":"1","v":"100"}`})
}

func TestOnlyBytesOnWhichTwoDownloadsAgreeAreRead(t *testing.T) {
	long := strings.Repeat("x", 2*comparedAtOnce)
	texts := []string{"", "x", long, long + "a", long + "b", long + "ab"}
	for _, first := range texts {
		for _, second := range texts {
			for _, wrap := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.DataErrReader} {
				got, err := io.ReadAll(&agreeingBodies{first: io.NopCloser(wrap(strings.NewReader(first))), second: io.NopCloser(wrap(strings.NewReader(second)))})
				agreed := strings.HasPrefix(first, string(got)) && strings.HasPrefix(second, string(got))
				if same := first == second; !agreed || same && (err != nil || len(got) < len(first)) || !same && !errors.Is(err, errAltered) {
					t.Errorf("downloads of %d and %d bytes give %d, and %v", len(first), len(second), len(got), err)
				}
			}
		}
	}
}
