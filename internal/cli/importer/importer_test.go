package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

type contents = map[string]map[string]string

func stream(in io.Reader) []Input { return []Input{{Name: "input", Reader: in}} }

// shuffled returns random tables, with names that are prefixes of each other, and
// their records in random order.
func shuffled(seed uint64, count int) (contents, string) {
	random := rand.New(rand.NewPCG(seed, 0))
	word := func(letters ...string) (s string) {
		for range 1 + random.IntN(4) {
			s += letters[random.IntN(len(letters))]
		}
		return s
	}
	want, text := contents{}, []byte(nil)
	for range count {
		r := jsonl.Record{Table: word("\x00", "a", "\U0010ffff")}
		if want[r.Table] == nil {
			want[r.Table] = map[string]string{}
		}
		key := word("\x00", "\x01", "a", "\n", "\xff")
		if _, taken := want[r.Table][key]; !taken && random.IntN(5) > 0 {
			r.Key, r.Value = []byte(key), bytes.Repeat([]byte(word("v", "\xfe")), random.IntN(9))
			want[r.Table][key] = string(r.Value)
		}
		text, _ = jsonl.Append(text, r)
	}
	return want, string(text)
}

func TestAnyOrderAndAnyNumberOfPassesGiveTheInput(t *testing.T) {
	for seed, o := range []Options{{}, {FileSize: 1}, {FileSize: 200, chunkSize: 1000}, {FileSize: 500, chunkSize: 700, fanIn: 3}} {
		o.TempDir = t.TempDir()
		want, text := shuffled(uint64(seed), 1500)
		var store memory
		b, err := Import(t.Context(), stream(strings.NewReader(text)), &store, o)
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(backuptest.Read(t, &store), want) {
			t.Errorf("with %+v the backup differs from the input", o)
		}
		tables, err := b.Tables(t.Context(), backup.Selection{})
		err = errors.Join(err, b.Files(t.Context(), tables, func(_ int, f backup.File) error {
			if o.FileSize > 0 && f.Keys > 1 && int64(f.Bytes) > o.FileSize {
				return fmt.Errorf("%s has %d bytes", f.Name, f.Bytes)
			}
			return nil
		}))
		if left, _ := os.ReadDir(o.TempDir); err != nil || len(left) > 0 {
			t.Errorf("with %+v: %v, and temporary files %v", o, err, left)
		}
	}
}

func TestLargestPairs(t *testing.T) {
	name, key := strings.Repeat("t", backup.MaxTableName), strings.Repeat("\x00", backup.MaxKey)
	want := contents{name: {key: strings.Repeat("v", backup.MaxValue), "small": ""}}
	var text []byte
	for key, value := range want[name] {
		text, _ = jsonl.Append(text, jsonl.Record{Table: name, Key: []byte(key), Value: []byte(value)})
	}
	var store memory
	if _, err := Import(t.Context(), stream(bytes.NewReader(text)), &store, Options{}); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(backuptest.Read(t, &store), want) {
		t.Error("the backup differs from the input")
	}
}

func TestRefusedInputLeavesNothing(t *testing.T) {
	_, text := shuffled(1, 500)
	const pair = `{"table":"z","key":"k","value":"v"}` + "\n"
	for want, input := range map[string]string{
		`line 503: duplicate key "k" in table "z", first given on line 2`: "\n" + pair + text + pair,
		"line 501: ": text + strings.Repeat("{\n", 2000),
		"no records": "\n \n",
	} {
		var store memory
		_, err := Import(t.Context(), stream(strings.NewReader(input)), &store, Options{FileSize: 50, chunkSize: 300, fanIn: 4})
		if err == nil || !strings.Contains(err.Error(), want) || len(store.Objects()) > 0 {
			t.Errorf("want %q and no objects, got %v and %d", want, err, len(store.Objects()))
		}
	}
}

// memory is a Store in memory.
type memory struct{ backuptest.Memory }

func (m *memory) Size(context.Context, string) (int64, error) { return 0, errors.ErrUnsupported }

func (m *memory) ListDivided(ctx context.Context, folder string, _ []string, each func(objstore.Entry)) error {
	return m.List(ctx, folder, each)
}

func (m *memory) List(_ context.Context, folder string, each func(objstore.Entry)) error {
	for name, data := range m.Objects() {
		if strings.HasPrefix(name, folder+"/") {
			each(objstore.Entry{Name: name, Size: int64(len(data))})
		}
	}
	return nil
}

func (m *memory) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	if err := check(); err != nil {
		return err
	}
	return m.PutNew(ctx, name, body)
}

func (m *memory) Sweep(ctx context.Context, folder string, keep func(string) bool) error {
	return m.List(ctx, folder, func(e objstore.Entry) {
		if !keep(e.Name) {
			m.Remove(e.Name)
		}
	})
}

// A hookedStore calls before ahead of every write, which fails if it does.
type hookedStore struct {
	*memory
	before func(name string) error
}

func (s hookedStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if err := s.before(name); err != nil {
		return err
	}
	return s.memory.Put(ctx, name, body)
}

func (s hookedStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return errors.Join(s.before(name), s.memory.PutNew(ctx, name, body))
}

func (s hookedStore) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	return errors.Join(s.before(name), s.memory.PutNewIf(ctx, name, body, check))
}

func TestStoreFailures(t *testing.T) {
	want, text := shuffled(2, 500)
	errFull := errors.New("the store is full")
	run := func(suffix string, hook func(*memory) error) (*memory, error) {
		kept := new(memory)
		_, err := Import(t.Context(), stream(strings.NewReader(text)), hookedStore{kept, func(name string) error {
			if strings.HasSuffix(name, suffix) {
				return hook(kept)
			}
			return nil
		}}, Options{FileSize: 50})
		return kept, err
	}
	fail := func(*memory) error { return errFull }

	if store, err := run("0000020.sst", fail); !errors.Is(err, errFull) || len(store.Objects()) > 0 {
		t.Errorf("a failed upload gave %v and left %d objects", err, len(store.Objects()))
	}
	if store, err := run(backup.RootName, fail); !errors.Is(err, errFull) || !reflect.DeepEqual(backuptest.Read(t, store), want) {
		t.Errorf("a root that landed unacknowledged gave %v, or lost its files", err)
	}
	winner := contents{"t": {"k": "v"}}
	store, err := run(backup.RootName, func(kept *memory) error {
		backuptest.Write(t, kept, winner, 1)
		return nil
	})
	if !errors.Is(err, backup.ErrExists) || !reflect.DeepEqual(backuptest.Read(t, store), winner) {
		t.Errorf("a lost race gave %v, or harmed the winner", err)
	}
}

// carelessStore ignores a write's condition, as some S3 servers do.
type carelessStore struct{ *memory }

func (s carelessStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.Put(ctx, name, body)
}

// There, the later of two imports would replace the other's root, and both would succeed.
func TestAStoreThatIgnoresConditionsIsRefused(t *testing.T) {
	store := carelessStore{new(memory)}
	_, text := shuffled(3, 10)
	_, err := Import(t.Context(), stream(strings.NewReader(text)), store, Options{})
	if err == nil || !strings.Contains(err.Error(), "ignores If-None-Match") || len(store.Objects()) > 0 {
		t.Errorf("the import gave %v and left %d objects", err, len(store.Objects()))
	}
}

func TestABackupMadeDuringAnImportIsKept(t *testing.T) {
	kept, winner := new(memory), contents{"t": {"k": "v"}}
	overtake := sync.OnceFunc(func() { backuptest.Write(t, kept, winner, 1) })
	_, text := shuffled(3, 10)
	_, err := Import(t.Context(), stream(strings.NewReader(text)), hookedStore{kept, func(string) error { overtake(); return nil }}, Options{})
	if !errors.Is(err, backup.ErrExists) || !reflect.DeepEqual(backuptest.Read(t, kept), winner) {
		t.Errorf("the import gave %v, or replaced the other backup", err)
	}
}

// FuzzImport demands that whatever is accepted means the same to encoding/json.
func FuzzImport(f *testing.F) {
	_, text := shuffled(3, 5)
	f.Add(text)
	f.Add("\ufeff" + `{"table":"t", "key":"\ud83d\ude00", "value_base64":"/w=="}` + "\r\n\n" + `{"table":"u"}`)
	f.Fuzz(func(t *testing.T, input string) {
		var store memory
		_, err := Import(t.Context(), stream(strings.NewReader(input)), &store, Options{chunkSize: 40, fanIn: 2})
		if _, bad := errors.AsType[*jsonl.LineError](err); bad || (err != nil && strings.Contains(err.Error(), "no records")) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		got := backuptest.Read(t, &store)
		if input[0] >= 0xfe {
			t.Skip("encoding/json does not read UTF-16")
		}
		if want := naiveImport(t, input); !reflect.DeepEqual(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func naiveImport(t *testing.T, input string) contents {
	want := contents{}
	for line := range strings.Lines(input) {
		if line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")); line == "" {
			continue
		}
		var r struct {
			Table, Key, Value string
			KeyBytes          []byte `json:"key_base64"`
			ValueBytes        []byte `json:"value_base64"`
		}
		if err := json.Unmarshal([]byte(line), &r); err != nil {
			t.Fatalf("accepted %q: %v", line, err)
		}
		if want[r.Table] == nil {
			want[r.Table] = map[string]string{}
		}
		if key := r.Key + string(r.KeyBytes); key != "" {
			want[r.Table][key] = r.Value + string(r.ValueBytes)
		}
	}
	return want
}
