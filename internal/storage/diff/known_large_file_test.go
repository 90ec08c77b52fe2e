package diff

import (
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestAFileIsComparedInLessMemoryThanItsSize(t *testing.T) {
	w := newWorld(t, 1, 500, 1<<20)
	w.addFiles(false)
	w.put(10)
	want := w.addSlices()
	compare := func(memory int64) error {
		c := w.comparer()
		c.Memory = memory
		return c.Compare(t.Context(), &Comparison{Source: modelOf(map[string]string{}), Want: want.Part, Emit: func(*backup.Change) error { return nil }})
	}
	if err := compare(512 << 20); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "A node cannot compare a data file that is over a quarter to half of its memory", "of memory to compare the data file", compare(want.Files[0].Size))
}
