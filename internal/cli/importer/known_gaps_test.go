package importer

import (
	"errors"
	"os"
	"testing"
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
