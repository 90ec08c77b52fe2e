package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"github.com/longshore-db/longshore/backup"
)

func TestMergedListsGiveTheNewestRecordOfEachKey(t *testing.T) {
	const deleted = "bb"
	text := func(least int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.RuneFrom([]rune("\x00ab")), least, 3, -1)
	}
	rapid.Check(t, func(t *rapid.T) {
		model := map[string]string{}
		var stored [][]byte
		for _, records := range rapid.SliceOfN(rapid.MapOfN(text(1), text(0), 1, 20), 0, 6).Draw(t, "lists") {
			var list backup.List
			for _, key := range slices.Sorted(maps.Keys(records)) {
				if model[key] = records[key]; records[key] == deleted {
					list.Delete([]byte(key))
				} else {
					list.Put([]byte(key), []byte(records[key]))
				}
			}
			stored = append(stored, list.Encode())
		}
		merged := backup.Merge(must(backup.ParseLists(stored...))...)
		for _, key := range slices.Sorted(maps.Keys(model)) {
			r := merged.Next()
			if r == nil || string(r.Key) != key || r.Deleted != (model[key] == deleted) || !r.Deleted && string(r.Value) != model[key] {
				t.Fatalf("got %+v, want %q with %q", r, key, model[key])
			}
		}
		if r := merged.Next(); r != nil {
			t.Fatalf("got %+v after the last key", r)
		}
	})
}

func FuzzList(f *testing.F) {
	for _, seed := range []string{"\x04\x00\x01\x02kv", "\x08\x00\x01\x00b\x00\x01\x00a", "\x07\x00\x01\x00a\x01\x00\x00", "\x03\x00\x00\x00", "\x04\x05\x01\x09k", "\xff"} {
		f.Add([]byte(seed))
	}
	encoder := must(zstd.NewWriter(nil))
	f.Fuzz(func(t *testing.T, plain []byte) {
		lists, err := backup.ParseLists(encoder.EncodeAll(plain, nil))
		if err != nil {
			return
		}
		var last []byte
		records := backup.Merge(lists...)
		for r := records.Next(); r != nil; r = records.Next() {
			if bytes.Compare(r.Key, last) <= 0 || backup.CheckPair(r.Key, r.Value) != nil {
				t.Fatalf("accepted %q after %q", r.Key, last)
			}
			last = bytes.Clone(r.Key)
		}
		if last == nil {
			t.Fatal("accepted a list with no record")
		}
	})
}

func TestAnyRangeOfAnObjectDecryptsByItself(t *testing.T) {
	key, plain := backup.NewKey().ObjectKey(), bytes.Repeat([]byte("plain"), 20)
	stored, other := bytes.Clone(plain), bytes.Clone(plain)
	key.Apply("a", 0, stored)
	if key.Apply("b", 0, other); bytes.Equal(stored, other) || bytes.Contains(stored, []byte("plain")) {
		t.Error("two objects share a key stream, or have none")
	}
	for offset := range plain {
		if got := must(io.ReadAll(key.Reader("a", int64(offset), io.NopCloser(bytes.NewReader(stored[offset:]))))); !bytes.Equal(got, plain[offset:]) {
			t.Fatalf("from byte %d it decrypts to %q", offset, got)
		}
	}
}

func TestKeyFiles(t *testing.T) {
	key := backup.NewKey()
	text := string(key.FileText())
	secret := text[len(text)-65 : len(text)-1]
	for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n"), strings.Split(text, "\n")[1]} {
		if read, err := backup.ParseKey([]byte(saved)); err != nil || read.ID() != key.ID() {
			t.Errorf("%q reads as %v, %v", saved, read, err)
		}
	}
	for _, bad := range []string{"", secret, text + text, text[:len(text)-2], text[:len(text)-2] + "x"} {
		if _, err := backup.ParseKey([]byte(bad)); err == nil || strings.Contains(err.Error(), secret[:8]) {
			t.Errorf("%q gave %v", bad, err)
		}
	}
	if shown := fmt.Sprintf("%v%+v%#v%x", key, key, key, key); shown != strings.Repeat(key.ID(), 4) {
		t.Errorf("a key prints as %s", shown)
	}
}
