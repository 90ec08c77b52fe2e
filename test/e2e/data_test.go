package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const mib = 1 << 20

// contents maps tables to keys to values.
type contents map[string]map[string]string

func (c contents) names() []string { return slices.Sorted(maps.Keys(c)) }

// only returns some of the tables.
func (c contents) only(names ...string) contents {
	some := contents{}
	for _, name := range names {
		some[name] = c[name]
	}
	return some
}

// add copies in the tables of other, under a prefix.
func (c contents) add(prefix string, other contents) contents {
	for name, pairs := range other {
		c[prefix+name] = maps.Clone(pairs)
	}
	return c
}

// noise returns n bytes that do not compress.
func noise(seed uint64, n int) string {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data) // never fails
	return string(data)
}

// sample is a backup in the operator's store, and what it holds.
type sample struct {
	contents
	url    string
	prefix string              // of its objects' keys
	dir    string              // holds its objects
	files  map[string][]string // the names of each table's data files
}

func (s sample) path(file string) string { return filepath.Join(s.dir, file) }
func (s sample) key(file string) string  { return path.Join(s.prefix, file) }

// largest returns the table with the most files.
func (s sample) largest() string {
	return slices.MaxFunc(s.names(), func(a, b string) int { return len(s.files[a]) - len(s.files[b]) })
}

// lastFile returns the last file of the largest table.
func (s sample) lastFile() string {
	files := s.files[s.largest()]
	return files[len(files)-1]
}

// medium is a heavy-tailed backup that makes some fifteen shards.
var medium = gen.Config{Tables: 40, Files: 120, Bytes: 24 * mib, Seed: 1}

// generate puts a synthetic backup straight into the store's folder.
func (o *operator) generate(prefix string, c gen.Config) sample {
	o.Helper()
	d, err := gen.New(c)
	o.must(err)
	var objects backuptest.Memory
	_, err = d.Write(o.ctx, &objects, gen.Whole, nil)
	o.must(err)
	for name, data := range objects.Objects() {
		path := filepath.Join(o.store.dir, prefix, name)
		o.must(os.MkdirAll(filepath.Dir(path), 0o700))
		o.must(os.WriteFile(path, data, 0o600))
	}
	want := contents{}
	for t := range d.Tables {
		pairs := map[string]string{}
		for key, value := range d.Pairs(t) {
			pairs[string(key)] = string(value)
		}
		want[d.TableName(t)] = pairs
	}
	return o.describe(prefix, want)
}

// importData makes a backup with `import`.
func (o *operator) importData(prefix string, data contents, flags ...string) sample {
	o.Helper()
	o.run(append([]string{"import", o.writeLines(data), "--to", o.store.url(prefix)}, flags...)...)
	return o.describe(prefix, data)
}

// writeLines saves data as JSON Lines in no particular order, using none of the program's code.
func (o *operator) writeLines(data contents) (path string) {
	o.Helper()
	var text bytes.Buffer
	lines := json.NewEncoder(&text)
	for name, pairs := range data {
		if len(pairs) == 0 {
			o.must(lines.Encode(map[string]string{"table": name}))
		}
		for key, value := range pairs {
			line := map[string]any{"table": name}
			for field, content := range map[string]string{"key": key, "value": value} {
				if utf8.ValidString(content) {
					line[field] = content
				} else {
					line[field+"_base64"] = []byte(content)
				}
			}
			o.must(lines.Encode(line))
		}
	}
	path = filepath.Join(o.work, "input.jsonl")
	o.must(os.WriteFile(path, text.Bytes(), 0o600))
	return path
}

func (o *operator) describe(prefix string, want contents) sample {
	o.Helper()
	s := sample{contents: want, url: o.store.url(prefix), prefix: prefix, dir: filepath.Join(o.store.dir, prefix), files: map[string][]string{}}
	objects, err := objstore.Open(o.ctx, "file://"+s.dir, objstore.Options{})
	o.must(err)
	defer objects.Close()
	b, err := backup.Open(o.ctx, objstore.Retrying(objects))
	o.must(err)
	tables, err := b.Tables(o.ctx, backup.Selection{})
	o.must(err)
	o.must(b.Files(o.ctx, tables, func(t int, f backup.File) error {
		s.files[tables[t].Name] = append(s.files[tables[t].Name], f.Name)
		return nil
	}))
	return s
}

// checkData checks that `export` prints exactly want, and that every replica agrees.
func (o *operator) checkData(want contents) {
	o.Helper()
	o.checkExport(want)
	o.run("verify")
}

func (o *operator) checkExport(want contents, flags ...string) {
	o.Helper()
	got := contents{}
	o.must(jsonl.Read(strings.NewReader(o.run(append([]string{"export"}, flags...)...).stdout.String()), func(r jsonl.Record) error {
		if got[r.Table] == nil {
			got[r.Table] = map[string]string{}
		}
		_, twice := got[r.Table][string(r.Key)]
		if len(r.Key) > 0 {
			got[r.Table][string(r.Key)] = string(r.Value)
		}
		return unless(!twice, "table %q has the key %q twice", r.Table, r.Key)
	}))
	if !slices.Equal(got.names(), want.names()) {
		o.Fatalf("exported %d tables, want %d:\n%.1000s\n%.1000s", len(got), len(want), fmt.Sprint(got.names()), fmt.Sprint(want.names()))
	}
	for name := range want {
		o.must(compare(name, got[name], want[name]))
	}
}

func compare(table string, got, want map[string]string) error {
	for key, value := range want {
		if found, ok := got[key]; !ok || found != value {
			return fmt.Errorf("table %q, key %.80q: got %.40q (present: %t), want %.40q", table, key, found, ok, value)
		}
	}
	return unless(len(got) == len(want), "table %q has %d keys, want %d", table, len(got), len(want))
}

// checkTotals checks that `tables` lists exactly want's tables as ready, with their totals.
func (o *operator) checkTotals(want contents) {
	o.Helper()
	got := o.tables()
	if len(got) != len(want) {
		o.Fatalf("%d tables are listed, want %d", len(got), len(want))
	}
	for i, name := range want.names() {
		var sum backup.Totals
		for key, value := range want[name] {
			sum.AddPair([]byte(key), []byte(value))
		}
		if listed := (table{name, "ready", sum.Keys, sum.Bytes, fmt.Sprintf("%016x", sum.Checksum)}); got[i] != listed {
			o.Fatalf("listed %+v, want %+v", got[i], listed)
		}
	}
}

// edit changes a file's bytes, and returns what puts them back.
func (o *operator) edit(path string, change func([]byte) []byte) (undo func()) {
	o.Helper()
	original, err := os.ReadFile(path)
	o.must(err)
	if changed := change(slices.Clone(original)); changed == nil {
		o.must(os.Remove(path))
	} else {
		o.must(os.WriteFile(path, changed, 0o600))
	}
	return func() { o.must(os.WriteFile(path, original, 0o600)) }
}

func remove([]byte) []byte       { return nil }
func cutInHalf(b []byte) []byte  { return b[:len(b)/2] }
func flipABit(b []byte) []byte   { b[len(b)/2] ^= 1; return b }
func addAByte(b []byte) []byte   { return append(b, 0) }
func leaveEmpty(b []byte) []byte { return b[:0] }
