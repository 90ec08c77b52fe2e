package objstore_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestSweepDeletesOnlyWhatIsUnwantedInItsFolder(t *testing.T) {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	for kind, place := range map[string]func(*testing.T) (url string, objects int){
		"directory": func(t *testing.T) (string, int) { return t.TempDir(), 5 },
		"emulator":  func(t *testing.T) (string, int) { return objstoretest.Emulator(t, emulator.Config{}).URL, 1005 }, // two pages
		"seaweedfs": func(t *testing.T) (string, int) {
			return "s3://" + objstoretest.Bucket + "/x?endpoint=" + objstoretest.SeaweedFS(t), 5
		},
	} {
		t.Run(kind, func(t *testing.T) {
			url, objects := place(t)
			opened, err := objstore.Open(t.Context(), url, objstore.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer opened.Close()
			store := objstore.Retrying(opened)
			kept := []string{"data/a/kept", "data/ab/0"}
			names := slices.Clone(kept)
			for i := range objects {
				names = append(names, fmt.Sprintf("data/a/%d/%d", i%3, i))
			}
			for _, name := range names {
				if err := store.Put(t.Context(), name, strings.NewReader(name)); err != nil {
					t.Fatal(err)
				}
			}
			for _, folder := range []string{"data/a", "data/absent"} {
				if err := store.Sweep(t.Context(), folder, func(name string) bool { return name == kept[0] }); err != nil {
					t.Fatal(err)
				}
			}
			var left []string
			err = store.List(t.Context(), "data", func(e objstore.Entry) {
				if left = append(left, e.Name); e.Size != int64(len(e.Name)) {
					t.Errorf("%s is listed with %d bytes", e.Name, e.Size)
				}
			})
			if slices.Sort(left); err != nil || !slices.Equal(left, kept) {
				t.Errorf("the sweep leaves %v (%v); want %v", left, err, kept)
			}
		})
	}
}
