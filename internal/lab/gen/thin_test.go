package gen

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/thin"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func TestAStoreMakesTheFilesThatAThinManifestLists(t *testing.T) {
	dir := t.TempDir()
	d, err := New(Config{Tables: 5, Files: 12, Bytes: 12e6, Seed: 3, Thin: true})
	other, otherErr := New(Config{Tables: 5, Files: 12, Bytes: 12e6, Seed: 4, Thin: true})
	mkdirErr := os.MkdirAll(filepath.Join(dir, "bucket", "data"), 0o700)
	folder, openErr := objstore.Open(t.Context(), filepath.Join(dir, "bucket", "data"), objstore.Options{})
	if err := errors.Join(err, otherErr, mkdirErr, openErr); err != nil {
		t.Fatal(err)
	}
	b, err := d.Write(t.Context(), objstore.Retrying(folder), Whole, nil)
	if err != nil || b.Summary.StoredBytes < 11.8e6 || b.Summary.StoredBytes > 12.2e6 {
		t.Fatalf("the backup is %+v (%v)", b, err)
	}
	store := Serving(emulator.Dir(dir))
	for n := range d.Files {
		var want bytes.Buffer
		entry, err := d.WriteFile(&want, n)
		object, openErr := store.Open("bucket", "data/"+entry.Name)
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(io.NewSectionReader(object, 0, object.Size)); err != nil || !bytes.Equal(got, want.Bytes()) {
			t.Errorf("%s differs from its entry (%v)", entry.Name, err)
		}
		if _, err := emulator.Dir(dir).Open("bucket", "data/"+entry.Name); err == nil {
			t.Errorf("%s is stored", entry.Name)
		}
	}
	for _, key := range []string{"data/" + d.FileName(d.Files), "data/" + other.FileName(0), "elsewhere/" + d.FileName(0), "data/other"} {
		if _, err := store.Open("bucket", key); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("opening %s gave %v", key, err)
		}
	}
}

func TestJoinedPartsAreTheWholeBackup(t *testing.T) {
	d, err := New(Config{Tables: 5, Files: 7, Bytes: 2e6, Seed: 3, Thin: true})
	folder := func() objstore.RetryingStore {
		store, err := objstore.Open(t.Context(), t.TempDir(), objstore.Options{})
		if err != nil {
			t.Fatal(err)
		}
		return objstore.Retrying(store)
	}
	if err != nil {
		t.Fatal(err)
	}
	whole, err := d.Write(t.Context(), folder(), Whole, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, count := range []int64{1, 3, 9} {
		store := folder()
		for index := range count {
			if _, err := d.JoinParts(t.Context(), store, count); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("joining %d of %d parts gave %v", index, count, err)
			}
			if err := d.WritePart(t.Context(), store, index, count); err != nil {
				t.Fatal(err)
			}
		}
		if joined, err := d.JoinParts(t.Context(), store, count); err != nil || joined.Digest != whole.Digest {
			t.Errorf("%d parts make %+v (%v), want %+v", count, joined, err, whole)
		}
	}
}

func TestEveryThinTableHasItsOwnValues(t *testing.T) {
	d, err := New(Config{Tables: thin.PadSize, Thin: true})
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for table := range d.Tables {
		for _, value := range d.PairRange(table, 7, 8) {
			seen[string(value[:16])] = true
		}
	}
	if len(seen) != d.Tables {
		t.Errorf("%d tables have %d values under one key", d.Tables, len(seen))
	}
}
