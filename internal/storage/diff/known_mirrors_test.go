package diff

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A denyingCopy lacks one extent, and answers for it as a store does that may not be listed.
type denyingCopy struct {
	*memory
	lacks backup.Extent
}

func (d denyingCopy) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if name == d.lacks.Name {
		return nil, objstore.ErrDenied
	}
	return d.memory.GetRange(ctx, name, offset, length)
}

func TestMirrorsThatEachDenyAnotherExtentAddUp(t *testing.T) {
	w := newWorld(t, 1, 500, 16<<10)
	w.addFiles(false)
	w.put(10)
	w.addFiles(true)
	w.put(12)
	want := w.addFiles(true)
	var comparer Comparer
	for _, list := range want.Files[0].Changes.Lists {
		comparer.Mirrors = append(comparer.Mirrors, backup.DataReader{Source: denyingCopy{&memory{objects: w.store.objects}, list}, Key: w.key})
	}
	err := comparer.Compare(t.Context(), &Comparison{Source: modelOf(nil), Want: want.Part, Emit: func(*backup.Change) error { return nil }})
	knownbug.Expect(t, "Mirrors do not add up in a comparison if one denies what it lacks", "denied", err)
}

func TestAComparisonSoonTurnsFromARottenFileToItsMirror(t *testing.T) {
	w := newWorld(t, 1, 100, 1<<20)
	want := w.addFiles(false)
	file := want.Files[0].Extent()
	rotten := &memory{objects: maps.Clone(w.store.objects)}
	rotten.objects[file.Name] = bytes.Clone(rotten.objects[file.Name])
	rotten.objects[file.Name][file.Offset+file.Size/2]++
	comparer := Comparer{Mirrors: []backup.DataReader{{Source: rotten, Key: w.key}, {Source: &memory{objects: w.store.objects}, Key: w.key}}}
	if err := comparer.Compare(t.Context(), &Comparison{Source: modelOf(nil), Want: want.Part, Emit: func(*backup.Change) error { return nil }}); err != nil {
		t.Fatal(err)
	}
	var err error
	if times := rotten.read.Load() / file.Size; times > 6 {
		err = fmt.Errorf("the rotten file was read %d times", times)
	}
	knownbug.Expect(t, "A comparison downloads a rotten file 16 times before it turns to a mirror", "was read", err)
}
