package finalize

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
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

// ranged is a store that can only list ranges.
type ranged struct {
	Store
	names []string
}

func (s ranged) ListRange(_ context.Context, after, last string, each func(objstore.Entry)) error {
	for _, name := range s.names {
		if name > after && name <= last {
			each(objstore.Entry{Name: name})
		}
	}
	return nil
}

func TestAListingInPartsHasEachObjectOfItsFolderOnce(t *testing.T) {
	var expected fileSet
	within := []string{"data/job/!stray", "data/job/~stray"}
	for n := range int64(100) {
		within = append(within, backup.DataName(fmt.Sprint("job/1/", n/3), n%3))
		if err := expected.Expect(backup.Extent{Name: within[len(within)-1], Size: 1}); err != nil {
			t.Fatal(err)
		}
	}
	between := expected.Divide("data/job", 8, 5)
	var mu sync.Mutex
	var listed []string
	store := ranged{names: append([]string{"data/joa/x", "data/job0/x"}, within...)}
	err := listParts(t.Context(), store, "data/job", between, func(e objstore.Entry) {
		mu.Lock()
		defer mu.Unlock()
		listed = append(listed, e.Name)
	})
	slices.Sort(within)
	if slices.Sort(listed); err != nil || len(between) < 5 || len(between) > 7 || !slices.Equal(listed, within) {
		t.Errorf("between %v, the parts have %v: %v", between, listed, err)
	}
}
