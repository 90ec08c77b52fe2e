package diff

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"github.com/longshore-db/longshore/backup"
)

func TestMirrorsThatEachLackAnotherExtentAddUp(t *testing.T) {
	w := newWorld(t, 1, 500, 16<<10)
	w.addFiles(false)
	for _, key := range []int{10, 12} {
		w.put(key)
		w.addFiles(true)
	}
	w.put(600)
	w.addSlices()
	w.put(602)
	want := w.addSlices()
	w.live = map[string]string{}
	rotten := func(e backup.Extent) backup.DataReader {
		bad := &memory{objects: maps.Clone(w.store.objects)}
		bad.objects[e.Name] = bytes.Clone(bad.objects[e.Name])
		bad.objects[e.Name][e.Offset+e.Size/2]++
		return backup.DataReader{Source: bad, Key: w.key}
	}
	lists := want.Files[0].Changes.Lists
	for name, pair := range map[string][2]backup.Extent{"lists": {lists[0], lists[1]}, "slices": {want.Slices[0].Extent, want.Slices[1].Extent}} {
		work := &Comparison{Source: modelOf(w.live)}
		w.check(&Comparer{Mirrors: []backup.DataReader{rotten(pair[0]), rotten(pair[1])}}, work, w.live, want, nil, nil)
		if len(work.Suspects) == 0 {
			t.Errorf("none of the rotten %s is reported", name)
		}
		alike := &Comparer{Mirrors: []backup.DataReader{rotten(pair[1]), rotten(pair[1])}}
		err := alike.Compare(t.Context(), &Comparison{Source: modelOf(w.live), Want: want.Part, Emit: func(*backup.Change) error { return nil }})
		if !errors.Is(err, backup.ErrDamaged) {
			t.Errorf("with one of the %s rotten everywhere, the comparison gives %v", name, err)
		}
	}
}
