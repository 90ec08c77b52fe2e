package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestCheckStoreNamesEachKindOfBadFile(t *testing.T) {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	request, all := write(t)
	request.Selection.Exclude = []string{"t5"}
	m, err := Load(t.Context(), request)
	must(t, err)
	defer func() { must(t, m.Close()) }()

	s3 := objstoretest.Emulator(t, emulator.Config{})
	dir := filepath.Join(s3.Dir, "monday")
	resize := func(file int, size int64) {
		path := filepath.Join(dir, all[file].Name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, nil, 0o600))
		must(t, os.Truncate(path, size))
	}
	for i, f := range all[:len(all)-2] { // t5's files are absent, and not selected
		resize(i, f.Size)
	}
	urls := []string{dir, strings.Replace(s3.URL, "?", "/monday?", 1)}
	for _, url := range urls {
		must(t, m.CheckStore(t.Context(), url, objstore.Options{}))
	}
	if requests := s3.Stats().Requests; requests > sampledReads+3 {
		t.Errorf("checking %d intact files took %d requests", len(all), requests)
	}

	s3.SetFaults(emulator.Faults{Archived: true})
	if err := m.CheckStore(t.Context(), urls[1], objstore.Options{}); err == nil || !strings.Contains(err.Error(), "archived") {
		t.Errorf("archived files give %v", err)
	}
	s3.SetFaults(emulator.Faults{})

	must(t, os.Remove(filepath.Join(dir, all[0].Name)))
	resize(500, 10)
	resize(len(all)-3, 200_000)
	for _, url := range urls {
		err := m.CheckStore(t.Context(), url, objstore.Options{})
		for _, want := range []string{"3 of the", all[0].Name + " is missing", all[500].Name + " is shorter", all[len(all)-3].Name + " has 200000 bytes"} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s gives %v, want %q", url, err, want)
			}
		}
	}
}
