package diff

import (
	"bytes"
	"errors"
	"maps"
	"reflect"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/increment"
)

// readingBack compares a source with a point as a rollback does. It returns the responses, and the sum of all that was read back.
func (w *world) readingBack(source *model, was *Part, want point, rotten []byte) (responses []*pb.CompareResponse, read backup.Totals, err error) {
	var reached []byte
	err = Respond(false, func(r *pb.CompareResponse) error {
		responses = append(responses, r)
		return nil
	}, func(work *Comparison) error {
		work.Source, work.Was, work.Want = source, was, want.Part
		work.Disk = diskFunc(func(start, end []byte) (backup.Totals, error) {
			if rotten != nil && bytes.Compare(start, rotten) <= 0 && before(rotten, end) {
				return backup.Totals{}, errRot
			}
			_, sum := naive(source.pairs, nil, start, end)
			if bytes.Equal(start, reached) && (reached != nil || read.Keys == 0) {
				reached = end
				read.Add(sum.From)
			}
			return sum.From, nil
		})
		return w.comparer().Compare(w.Context(), work)
	})
	return responses, read, err
}

type diskFunc func(start, end []byte) (backup.Totals, error)

func (f diskFunc) Sum(start, end []byte) (backup.Totals, error) { return f(start, end) }

func (f diskFunc) Check(start, end []byte) error {
	_, err := f(start, end)
	return err
}

var errRot = errors.New("rot")

func TestReadingBackSkipsNoPairAndTrustsNoRecord(t *testing.T) {
	w := newWorld(t, 1, 3*stretchBytes/200, 1<<20)
	want := w.addFiles(false)
	sources := map[string]func() (*model, *Part){
		"the same point": func() (*model, *Part) { return modelOf(w.live), &want.Part },
		"the same pairs": func() (*model, *Part) { return modelOf(w.live), nil },
		"the same files": func() (*model, *Part) {
			source := modelOf(w.live)
			for _, f := range want.Files {
				source.local = append(source.local, increment.LocalFile{File: f})
			}
			return source, nil
		},
	}
	for name, open := range sources {
		w.live = maps.Clone(want.pairs)
		w.store.read.Store(0)
		source, was := open()
		responses, read, err := w.readingBack(source, was, want, nil)
		if w.must(err); read != want.totals() || w.store.read.Load() > 0 || len(responses) < 3 {
			t.Errorf("%s: %v of %v were read back in %d responses, and %d bytes downloaded", name, read, want.totals(), len(responses), w.store.read.Load())
		}
		if _, _, err := w.readingBack(source, was, want, []byte(keyAt(w.keys))); !errors.Is(err, errRot) {
			t.Errorf("%s: rot gives %v", name, err)
		}

		w.put(w.keys) // of which neither record knows
		source, was = open()
		responses, _, err = w.readingBack(source, was, want, nil)
		w.must(err)
		var got Result
		for _, r := range responses {
			got.Add(ResultOf(r.Result))
		}
		_, expected := naive(w.live, want.pairs, nil, nil)
		if expected.SkippedBytes = got.SkippedBytes; !reflect.DeepEqual(got, expected) || got.Writes() != 1 || w.store.read.Load() > 2<<20 {
			t.Errorf("%s: the result is %+v, not %+v, and %d bytes were downloaded", name, got, expected, w.store.read.Load())
		}
	}
}
