package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

func TestCheckNamesEachDamagedFile(t *testing.T) {
	var store backuptest.Memory
	b := backuptest.Write(t, &store, map[string]map[string]string{"t": {"a": "", "b": "", "c": "", "d": "", "e": ""}}, 1)
	tables, files := mustRead(t, &store, backup.Selection{})
	objects := store.Objects()
	store.Remove(files[0].Name)
	objects[files[1].Name][20] ^= 1
	check(t, store.Put(t.Context(), files[2].Name, bytes.NewReader(objects[files[2].Name][:100])))
	check(t, store.Put(t.Context(), files[3].Name, bytes.NewReader(append(objects[files[3].Name], 0))))

	found := map[string]error{}
	check(t, b.Check(t.Context(), tables, func(_ int, f backup.File, damage error) { found[f.Name] = damage }))
	for i, want := range []string{"missing", "SHA-256", "only 100", "longer"} {
		if err := found[files[i].Name]; !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), files[i].Name) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	if err, reported := found[files[4].Name]; !reported || err != nil {
		t.Errorf("the sound file: %v, %v", reported, err)
	}
}

// These files have the size and SHA-256 of their entries, as from a faulty writer.
func TestFilesThatBreakTheFormatAreDamaged(t *testing.T) {
	b, c := []byte("b"), []byte("c")
	for want, fault := range map[string]struct {
		options func(*sstable.WriterOptions)
		write   func(*sstable.Writer) error
		entry   func(*backup.File)
	}{
		"DEL":             {write: func(w *sstable.Writer) error { return w.Delete(b) }},
		"MERGE":           {write: func(w *sstable.Writer) error { return w.Merge(b, nil) }},
		"range deletions": {write: func(w *sstable.Writer) error { return w.DeleteRange(b, c) }},
		"range keys":      {write: func(w *sstable.Writer) error { return w.RangeKeySet(b, c, nil, nil) }},
		"sequence number 9": {write: func(w *sstable.Writer) error {
			return w.Raw().Add(pebble.MakeInternalKey(b, 9, sstable.InternalKeyKindSet), nil, false)
		}},
		"holds 3 keys": {write: func(w *sstable.Writer) error { return w.Set(b, nil) }},
		"limit":        {write: func(w *sstable.Writer) error { return w.Set(bytes.Repeat(b, backup.MaxKey+1), nil) }},
		"checksum":     {entry: func(f *backup.File) { f.Checksum++ }},
		"keys run":     {entry: func(f *backup.File) { f.LastKey = c }},
		"table format": {options: func(o *sstable.WriterOptions) { o.TableFormat = sstable.TableFormatRocksDBv2 }},
		"comparer": {options: func(o *sstable.WriterOptions) {
			other := *o.Comparer
			other.Name = "other"
			o.Comparer = &other
		}},
	} {
		options := backup.WriterOptions()
		if fault.options != nil {
			fault.options(&options)
		}
		var object objstorage.MemObj
		w := sstable.NewWriter(&object, options)
		f := backup.File{Name: "f.sst", FirstKey: []byte("a"), LastKey: []byte("z")}
		check(t, w.Set(f.FirstKey, nil))
		if fault.write != nil {
			check(t, fault.write(w))
		}
		check(t, errors.Join(w.Set(f.LastKey, nil), w.Close()))
		f.Size, f.SHA256 = object.Size(), sha256.Sum256(object.Data())
		f.AddPair(f.FirstKey, nil)
		f.AddPair(f.LastKey, nil)
		if fault.entry != nil {
			fault.entry(&f)
		}
		var store backuptest.Memory
		check(t, store.Put(t.Context(), f.Name, bytes.NewReader(object.Data())))
		if err := backup.ReadFile(t.Context(), &store, f, nil); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		} else if strings.Contains(err.Error(), `"b"`) || strings.Contains(err.Error(), `"z"`) {
			t.Errorf("a reason that monitors may see quotes a key: %v", err)
		}
	}
}

func TestFileWriterRefusesBadPairs(t *testing.T) {
	w := backup.NewFileWriter(new(bytes.Buffer))
	defer w.Abort()
	check(t, w.Add([]byte("m"), nil))
	for _, key := range []string{"", "a", "m", strings.Repeat("z", backup.MaxKey+1)} {
		if w.Add([]byte(key), nil) == nil {
			t.Errorf("added key %.10q", key)
		}
	}
	if w.Add([]byte("z"), make([]byte, backup.MaxValue+1)) == nil {
		t.Error("added a value past the limit")
	}
	if _, err := backup.NewFileWriter(new(bytes.Buffer)).Finish("empty.sst"); err == nil {
		t.Error("finished an empty file")
	}
}

// A gateway answers with a page of its own for a while, from the first read of a data file.
type gateway struct {
	backuptest.Memory
	began atomic.Bool
	pages atomic.Int32
}

func (g *gateway) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasSuffix(name, ".sst") {
		g.began.Store(true)
	}
	if g.began.Load() && g.pages.Add(-1) >= 0 {
		return io.NopCloser(strings.NewReader("<html>Back soon</html>")), nil
	}
	return g.Memory.Get(ctx, name)
}

func TestAGatewaysPageIsNeverDamageHoweverLongItLasts(t *testing.T) {
	for pages := range int32(40) {
		var store gateway
		b := backuptest.Write(t, &store, map[string]map[string]string{"t": {"k": "v"}}, 1)
		store.pages.Store(pages)
		err := b.Check(t.Context(), must(b.Tables(t.Context(), backup.Selection{})), func(_ int, _ backup.File, damage error) { check(t, damage) })
		if err != nil && (pages < 10 || !strings.Contains(err.Error(), "cannot be reached")) {
			t.Errorf("after %d pages: %v", pages, err)
		}
	}
}
