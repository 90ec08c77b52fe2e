package backup_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/remote"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

const tablePrefix = "\x00\x00\x00\x00\x00\x00\x00\x07"

// attach opens a DB that holds the files, unchanged, under tablePrefix.
func attach(t testing.TB, objects map[string][]byte, files []backup.File) *pebble.DB {
	t.Helper()
	storage := remote.NewInMem()
	options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest}
	options.Experimental.RemoteStorage = remote.MakeSimpleFactory(map[remote.Locator]remote.Storage{"backup": storage})
	db := must(pebble.Open("db", options))
	t.Cleanup(func() { _ = db.Close() })
	var external []pebble.ExternalFile
	for _, f := range files {
		w := must(storage.CreateObject(f.Name))
		must(w.Write(objects[f.Name]))
		check(t, w.Close())
		external = append(external, pebble.ExternalFile{
			Locator: "backup", ObjName: f.Name, Size: uint64(f.Size), HasPointKey: true, SyntheticPrefix: []byte(tablePrefix),
			StartKey: append([]byte(tablePrefix), f.FirstKey...), EndKey: append([]byte(tablePrefix), f.LastKey...), EndKeyIsInclusive: true,
		})
	}
	must(db.IngestExternalFiles(t.Context(), external))
	return db
}

// checkAttached attaches a backup of one table and reads it by key and in both directions.
func checkAttached(t *testing.T, store *backuptest.Memory, want map[string]string) {
	t.Helper()
	_, files := mustRead(t, store, backup.Selection{})
	db := attach(t, store.Objects(), files)
	iter := must(db.NewIter(nil))
	defer iter.Close()
	keys := slices.Sorted(maps.Keys(want))
	at := func(valid bool, key string) {
		t.Helper()
		if !valid || string(iter.Key()) != tablePrefix+key || string(iter.Value()) != want[key] {
			t.Fatalf("the DB does not have %.40q: %v", key, iter.Error())
		}
	}
	for valid, i := iter.First(), 0; valid || i < len(keys); valid, i = iter.Next(), i+1 {
		at(valid, keys[i])
	}
	for valid, i := iter.Last(), len(keys)-1; valid || i >= 0; valid, i = iter.Prev(), i-1 {
		at(valid, keys[i])
	}
	filtered := must(db.NewIter(&pebble.IterOptions{UseL6Filters: true}))
	defer filtered.Close()
	for _, key := range keys {
		if !filtered.SeekPrefixGE([]byte(tablePrefix+key)) || !bytes.Equal(filtered.Value(), []byte(want[key])) {
			t.Fatalf("a lookup misses %.40q: %v", key, filtered.Error())
		}
	}
}

func TestFilesAttachWithASyntheticPrefix(t *testing.T) {
	pairs := map[string]string{
		"\x00": "", "\x00\x00": "zero", "\xff": "", "\xff\xff": "last",
		strings.Repeat("k", backup.MaxKey):         strings.Repeat("v", backup.MaxValue),
		strings.Repeat("k", backup.MaxKey-1) + "l": "shares a long prefix",
		strings.Repeat("k", backup.MaxKey-1) + "m": "",
	}
	for i := range 5000 {
		pairs[fmt.Sprint("key", i)] = strings.Repeat(fmt.Sprint(i), i%50)
	}
	for _, perFile := range []int{1667, len(pairs)} {
		var store backuptest.Memory
		backuptest.Write(t, &store, map[string]map[string]string{"t": pairs}, perFile)
		checkAttached(t, &store, pairs)
		if !maps.Equal(backuptest.Read(t, &store)["t"], pairs) {
			t.Error("the files do not read back as written")
		}
	}
}
