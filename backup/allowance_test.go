package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

const noTotals = `"stored_bytes":0,"keys":0,"bytes":0,"checksum":"0000000000000000"`

// A craftedPoint has the empty table "t", and whatever pages a test adds.
type craftedPoint struct {
	*testing.T
	store backuptest.Memory
}

// page stores some lines, and returns the fields of a reference to them.
func (c *craftedPoint) page(name string, stored []byte, lines int) string {
	check(c.T, c.store.Put(c.Context(), name, bytes.NewReader(stored)))
	return fmt.Sprintf(`"name":%q,"size":%d,"sha256":"%x","entries":%d`, name, len(stored), sha256.Sum256(stored), lines)
}

// pages stores the same lines under many names, and returns the references.
func (c *craftedPoint) pages(count int, line string, lines int, fields string) string {
	stored := encoder.EncodeAll([]byte(strings.Repeat(line+"\n", lines)), nil)
	var references []string
	for i := range count {
		references = append(references, "{"+c.page(fmt.Sprint("p", i), stored, lines)+fields+"}")
	}
	return strings.Join(references, ",")
}

// read opens the point, and reads its tables and its changes.
func (c *craftedPoint) read(tableFields, rootFields string) error {
	tables := c.page("tables", encoder.EncodeAll([]byte(`{"name":"t","files":0,`+noTotals+"}\n"), nil), 1)
	root := `{"format":"longshore-backup","version":4,"tables":1,"files":0,` + noTotals + `,"point":{"id":"20300101-000000.000-00000000"},"file_pages":[],
		"table_pages":[{` + tables + tableFields + `,"first_table":"t","last_table":"t","files":0}],` + rootFields + "}"
	check(c.T, c.store.Put(c.Context(), backup.RootName, strings.NewReader(root)))
	b, err := backup.Open(c.Context(), &c.store)
	if err == nil {
		_, err = b.Tables(c.Context(), backup.Selection{})
	}
	if err == nil {
		_, err = b.Diff(c.Context())
	}
	return err
}

func TestSmallPagesCannotTakeMuchMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	const added, unpacks = `,"first_table":"t","last_table":"t","added":true`, "unpacks to over 128 MiB"
	slicePages := func(count int, line string, lines int) func(*craftedPoint) error {
		return func(c *craftedPoint) error {
			return c.read("", `"slice_pages":[`+c.pages(count, line, lines, added)+"]")
		}
	}
	check(t, slicePages(2, `{"table":"t"}`, 16384)(&craftedPoint{T: t}))
	for name, c := range map[string]struct {
		want string
		read func(*craftedPoint) error
	}{
		"a page twice": {"p0 is listed twice", func(c *craftedPoint) error {
			page := c.pages(1, `{"table":"t"}`, 1, added)
			return c.read("", `"slice_pages":[`+page+","+page+"]")
		}},
		"unlisted ranges": {unpacks, slicePages(60, `{"table":"t"}`, 16384)},
		"long bounds":     {unpacks, slicePages(60, `{"table":"t","start_base64":"`+strings.Repeat("AAAA", 20_000)+`"}`, 50)},
		"slices":          {unpacks, slicePages(100, `{"table":"t","name":"s.bundle","size":1,"weight":1}`, 16384)},
		"edits": {unpacks, func(c *craftedPoint) error {
			return c.read(`,"stored_entries":1`, `"table_edits":[`+c.pages(200, `{"page":0,"line":0}`, 16384, "")+"]")
		}},
		"empty references": {"objects", func(c *craftedPoint) error { return c.read("", `"slice_pages":[`+strings.Repeat("{},", 300_000)+"{}]") }},
	} {
		if err := c.read(&craftedPoint{T: t}); !errors.Is(err, backup.ErrInvalid) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: want %q, got %v", name, c.want, err)
		}
	}
}

// An endlessSource has zeros at every offset of every object.
type endlessSource struct{ read int }

func (s *endlessSource) Read(p []byte) (int, error) {
	clear(p)
	s.read += len(p)
	return len(p), nil
}

func (s *endlessSource) Get(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(s), nil
}

func (s *endlessSource) GetRange(_ context.Context, _ string, _, length int64) (io.ReadCloser, error) {
	return io.NopCloser(io.LimitReader(s, length)), nil
}

func TestOnlyABundleThatIsTooLongIsRefusedAndSoon(t *testing.T) {
	extents := []backup.Extent{{Name: "a.bundle", Size: 1, SHA256: sha256.Sum256([]byte{0})}}
	endless := new(endlessSource)
	if _, err := (backup.DataReader{Source: endless}).ReadObject(t.Context(), extents); !errors.Is(err, backup.ErrDamaged) || endless.read > 20<<20 {
		t.Errorf("got %v after %d bytes", err, endless.read)
	}
	store := new(backuptest.Memory)
	check(t, store.Put(t.Context(), "a.bundle", bytes.NewReader(make([]byte, 20<<20))))
	if data := must(backup.DataReader{Source: store}.ReadObject(t.Context(), extents)); len(data) != 20<<20 {
		t.Errorf("got %d bytes", len(data))
	}
}

// No list that a writer makes stores less for each entry.
func TestAMillionEmptyTablesAreReadIfTheyFit(t *testing.T) {
	slowtest.SkipIfShort(t)
	const count = 1_200_000
	store := new(backuptest.Memory)
	w := must(backup.Create(t.Context(), store, backup.NewID()))
	for i := range count {
		check(t, w.AddTable(fmt.Sprintf("tenants/%07d/orders", i), backup.Totals{}, nil))
	}
	b := must(w.Commit(t.Context()))
	if tables := must(b.Tables(t.Context(), backup.Selection{})); len(tables) != count {
		t.Errorf("got %d tables", len(tables))
	}
	// Such a list is as valid as any other, but a process that it would exhaust must refuse it.
	defer func(memory func() int64) { limits.Memory = memory }(limits.Memory)
	limits.Memory = func() int64 { return 512 << 20 }
	if _, err := b.Tables(t.Context(), backup.Selection{}); !strings.Contains(fmt.Sprint(err), "more memory") || errors.Is(err, backup.ErrInvalid) {
		t.Errorf("with little memory, got %v", err)
	}
}
