package importer

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// checkCopies returns what an import says of a folder with a marker, a first part and some more files, on a disk and in a bucket.
func checkCopies(t *testing.T, more ...string) (verdicts []error) {
	files := map[string]string{"t/_SUCCESS": "", "t/._SUCCESS.crc": "x", "t/n=1/part-0.csv": "id\n1\n"}
	for _, name := range more {
		files["t/"+name] = "id\n2\n"
	}
	dir, places := inBothPlaces(t, files)
	for name := range files {
		if err := os.Chtimes(dir+"/"+name, time.Time{}, time.Unix(1e9, 0)); err != nil {
			t.Fatal(err)
		}
	}
	for _, place := range places {
		listing, err := List(t.Context(), []string{place("t")}, nil)
		if err == nil {
			err = listing.CheckFinished()
			listing.Close()
		}
		verdicts = append(verdicts, err)
	}
	return verdicts
}

func TestACopyThatShowsThatItWasCutShortIsRefused(t *testing.T) {
	for sign, want := range map[string]string{
		"n=1/.part-1.csv.crc":             "t/n=1/part-1.csv is missing",
		"n=2/.part-0.csv.crc":             "t/n=2/part-0.csv is missing",
		"n=1/part-1.csv.3f2a1b4c.partial": "still running",
		"n=1/part-1.csv_.gstmp":           "still running",
	} {
		for _, err := range checkCopies(t, "n=1/.part-0.csv.crc", sign) {
			wantError(t, err, want)
		}
	}
	whole := checkCopies(t, "n=1/.part-0.csv.crc", "n=1/.part-1.csv.crc", "n=1/part-1.csv", "._metadata.crc", "_logs/.a.crc")
	if err := errors.Join(whole...); err != nil {
		t.Error(err)
	}
}

// The job has written a second part, which the copy has not reached. A job with one part leaves the same folder.
func TestACutCopyWithoutChecksumsIsRefused(t *testing.T) {
	var err error
	if errors.Join(checkCopies(t)...) == nil {
		err = errors.New("the folder passes as finished")
	}
	knownbug.Expect(t, "`import` can take a cut copy for a whole folder", "passes as finished", err)
}
