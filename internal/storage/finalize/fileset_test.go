package finalize

import (
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
)

func TestAFileSetNamesAMissingOrShortFileAndNoStray(t *testing.T) {
	var stored fileSet
	first, last := backup.DataName("job/1/a", 0), backup.DataName("job/1/a", 102)
	for _, name := range []string{last, first} {
		if err := stored.Expect(backup.Extent{Name: name, Size: 10}); err != nil {
			t.Fatal(err)
		}
	}
	for _, stray := range []string{backup.DataName("job/1/a", 1), backup.DataName("job/1/a", 103), backup.DataName("job/1/b", 0), "data/job/1/a/01/0000000.sst", "x"} {
		if stored.Found(stray, 10); stored.Names(stray) {
			t.Errorf("%s counts as one of the backup's files", stray)
		}
	}
	stored.Found(first, 10)
	stored.Found(last, 9)
	if got := stored.Missing(); got != last {
		t.Errorf("%q is missing, want %s", got, last)
	}
	if stored.Found(last, 10); stored.Missing() != "" || !stored.Names(first) || !stored.Names(last) {
		t.Errorf("with both files found, %q is missing", stored.Missing())
	}
}

func TestAListingIsDividedIntoPartsOfSimilarSizes(t *testing.T) {
	var expected fileSet
	for n := range int64(100) {
		if err := expected.Expect(backup.Extent{Name: backup.DataName(fmt.Sprint("job/1/", n/3), n%3), Size: 1}); err != nil {
			t.Fatal(err)
		}
	}
	between := expected.Divide("data/job", 8, 5)
	if len(between) < 5 || len(between) > 7 || !slices.IsSorted(between) {
		t.Errorf("it is divided at %v", between)
	}
}
