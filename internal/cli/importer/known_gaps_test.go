package importer

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestACopiedMarkerDoesNotVouchForAMuchLaterAppend(t *testing.T) {
	dir := writeFolder(t, map[string]string{"_SUCCESS": "", "a.csv": "id\n1\n", "b.csv": "id\n2\n"})
	for name, after := range map[string]time.Duration{"_SUCCESS": 0, "a.csv": 2 * time.Second, "b.csv": 24 * time.Hour} {
		if err := os.Chtimes(dir+"/"+name, time.Time{}, time.Unix(1e9, 0).Add(after)); err != nil {
			t.Fatal(err)
		}
	}
	listing, err := List(t.Context(), []string{dir}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if listing.CheckFinished() == nil {
		err = errors.New("the folder passes as finished")
	}
	knownbug.Expect(t, "`import` can take a failed append to a copied folder for a finished job", "passes as finished", err)
}

// A slotBody keeps a gateway's only slot until it is closed.
type slotBody struct {
	io.Reader
	slot chan struct{}
}

func (b slotBody) Close() error {
	<-b.slot
	return nil
}

func TestADownloadEndsBehindAGatewayThatServesOneAtATime(t *testing.T) {
	var err error
	synctest.Test(t, func(*testing.T) {
		slot := make(chan struct{}, 1)
		var body io.ReadCloser
		body, err = openTwice(func() (io.ReadCloser, error) {
			select {
			case slot <- struct{}{}:
				return slotBody{strings.NewReader("id\n1\n"), slot}, nil
			case <-time.After(time.Minute):
				return nil, errors.New("the request stayed in the queue")
			}
		})
		if err == nil {
			_, err = io.ReadAll(body)
			err = errors.Join(err, body.Close())
		}
	})
	knownbug.Expect(t, "`import` can fail behind a gateway that queues requests", "stayed in the queue", err)
}
