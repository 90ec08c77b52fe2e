package formats

import (
	"archive/zip"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

var saveRepositories = flag.String("save-repositories", "", "keep what TestNewRepositories writes as testdata/repositories/`NAME`.zip, which must not exist")

// savedKeys has the key file of each repository in a set. The secret protects nothing.
var savedKeys = map[string]string{"plain": "", "encrypted": "LONGSHORE-BACKUP-KEY-" + strings.Repeat("01", 32)}

// savedPoints is what was put into each point, by repository and id.
type savedPoints map[string]map[string]repositorytest.Tables

func value[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func openRepository(t *testing.T, dir, name string) (repository.Store, *backup.Key) {
	key, _ := backup.ParseKey([]byte(savedKeys[name])) // nil for the plain one
	return objstore.Retrying(value(objstore.Open(t.Context(), filepath.Join(dir, name), objstore.Options{}))), key
}

func TestNewRepositories(t *testing.T) {
	dir, saved := t.TempDir(), savedPoints{}
	for name := range savedKeys {
		store, key := openRepository(t, dir, name)
		random, pairs := rand.New(rand.NewPCG(1, 2)), map[string]string{}
		saved[name] = map[string]repositorytest.Tables{}
		for i := range 600 {
			pairs[fmt.Sprintf("key%04d", i)] = fmt.Sprint(random.Perm(30))
		}
		for round := range 11 { // enough for lists to be merged
			tables := repositorytest.Tables{"orders": maps.Clone(pairs), "empty": {}, fmt.Sprint("small-", round/4): {"\x00\xff": ""}}
			saved[name][value(repositorytest.Add(t.Context(), store, key, tables, 1<<20))] = tables
			delete(pairs, fmt.Sprintf("key%04d", 599*round%600))
			pairs[fmt.Sprintf("key%04d", random.IntN(600))], pairs[fmt.Sprint("last", round)] = "", "new"
		}
		// Among many tables, a change to one is stored as edits.
		many := repositorytest.Tables{"orders": pairs}
		for i := range 60 {
			many[fmt.Sprint("t", i)] = map[string]string{"key": fmt.Sprint(i)}
		}
		id := value(repositorytest.Add(t.Context(), store, key, many, 1<<20))
		spool := value(os.Create(filepath.Join(t.TempDir(), "spool")))
		editor := value(backup.Edit(t.Context(), value(repository.Open(t.Context(), store, key, id)), key, spool))
		for _, table := range []string{"t9", "t25"} {
			saved[name][id], many = many, maps.Clone(many)
			many[table] = map[string]string{"edited": table}
			id = value(repositorytest.AddEdited(t.Context(), store, key, many, 1<<20, editor))
		}
		if saved[name][id] = many; len(value(filepath.Glob(filepath.Join(dir, name, "pages/*/*/*/*-edits-*")))) < 2 {
			t.Errorf("%s has no edits", name)
		}
		// Slices pile up on three tables, and those of one are folded on the way.
		for round, fold := range []string{"", "", "orders", ""} {
			before := many
			many = maps.Clone(many)
			many["orders"], many["t1"], many["t2"] = maps.Clone(many["orders"]), map[string]string{fmt.Sprint(round % 2): "sliced"}, map[string]string{}
			many["orders"]["key0100"], many["orders"][fmt.Sprint("a", round)] = fmt.Sprint(round), ""
			delete(many["orders"], fmt.Sprint("key020", round))
			saved[name][value(repositorytest.AddSliced(t.Context(), store, key, before, many, editor, fold))] = many
		}
		// A table comes back from the first point under a new name, and borrows its files.
		first := value(repository.Open(t.Context(), store, key, value(repository.IDs(t.Context(), store))[0]))
		borrowed := value(editor.Import(t.Context(), first, value(first.Tables(t.Context(), backup.Selection{Include: []string{"orders"}}))))
		value(0, editor.Inherit("orders again", 0, borrowed[0]))
		many = maps.Clone(many)
		many["orders again"] = saved[name][first.Point.ID]["orders"]
		id = value(repositorytest.AddSliced(t.Context(), store, key, many, many, editor, ""))
		saved[name][id] = many
		if last := editor.Last().Point; !last.Borrows || !value(repository.Open(t.Context(), store, key, last.Parent)).Point.Plain {
			t.Errorf("the last point of %s is %+v; it should borrow, and its parent be plain", name, last)
		}
		value(0, spool.Close())
	}
	var encoded bytes.Buffer
	value(0, errors.Join(gob.NewEncoder(&encoded).Encode(saved), os.WriteFile(filepath.Join(dir, contentsFile), encoded.Bytes(), 0o600)))
	if *saveRepositories != "" {
		file := value(os.OpenFile(filepath.Join("testdata", "repositories", *saveRepositories+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
		archive := zip.NewWriter(file)
		value(0, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
	}
	checkRepositories(t, dir)
}

func TestEverySavedRepositoryOpens(t *testing.T) {
	sets, _ := filepath.Glob("testdata/repositories/*.zip")
	if len(sets) == 0 {
		t.Fatal("testdata has no repositories")
	}
	for _, path := range sets {
		dir, archive := t.TempDir(), value(zip.OpenReader(path))
		value(0, errors.Join(os.CopyFS(dir, archive), archive.Close()))
		checkRepositories(t, dir)
	}
}

// checkRepositories reads every point in two ways, and then adds one and prunes the others.
func checkRepositories(t *testing.T, dir string) {
	var saved savedPoints
	value(0, gob.NewDecoder(bytes.NewReader(value(os.ReadFile(filepath.Join(dir, contentsFile))))).Decode(&saved))
	for name, points := range saved {
		store, key := openRepository(t, dir, name)
		check := func(id string, want repositorytest.Tables) {
			if !maps.EqualFunc(backuptest.Contents(t, value(repository.Open(t.Context(), store, key, id))), want, maps.Equal) {
				t.Errorf("point %s of %s reads wrong", id, name)
			}
			b := value(repository.Open(t.Context(), store, key, id))
			value(0, b.Check(t.Context(), value(b.Tables(t.Context(), backup.Selection{})), func(_ int, _ backup.File, damage error) {
				if damage != nil {
					t.Errorf("point %s of %s: %v", id, name, damage)
				}
			}))
			if !maps.EqualFunc(readAsDocumented(t, os.DirFS(filepath.Join(dir, name)), savedKeys[name], id), want, maps.Equal) {
				t.Errorf("point %s of %s reads wrong by the rules of docs/backup-format.md", id, name)
			}
		}
		for id, want := range points {
			check(id, want)
		}
		next := points[value(repository.Choose(t.Context(), store, key, repository.Choice{})).Point.ID]
		next["orders"]["key0300"] = "later"
		id := value(repositorytest.Add(t.Context(), store, key, next, 1<<20))
		if pruned := value(repository.Prune(t.Context(), store, key, repository.PruneOptions{})); len(pruned.Points) != len(points) {
			t.Errorf("the prune of %s gave %+v", name, pruned)
		}
		check(id, next)
	}
}

// readAsDocumented reads a point as docs/backup-format.md tells another program to. It uses package backup only for data files.
func readAsDocumented(t *testing.T, dir fs.FS, keyFile, id string) repositorytest.Tables {
	type extent struct {
		Name, SHA256 string
		Offset, Size int64
		Files        int
		Changes      struct{ Lists []extent }
		Table        string
		Folded       []byte `json:"folded_base64"`
	}
	var root struct {
		Sealed     []byte   `json:"sealed_base64"`
		TablePages []extent `json:"table_pages"`
		FilePages  []extent `json:"file_pages"`
		TableEdits []extent `json:"table_edits"`
		FileEdits  []extent `json:"file_edits"`
		SlicePages []extent `json:"slice_pages"`
	}
	secret := value(hex.DecodeString(strings.TrimPrefix(keyFile, "LONGSHORE-BACKUP-KEY-")))
	derive := func(key []byte, text string) []byte { return value(hkdf.Expand(sha256.New, key, text, 32)) }
	if value(0, json.Unmarshal(value(fs.ReadFile(dir, "points/"+id+".json")), &root)); keyFile != "" {
		gcm := value(cipher.NewGCM(value(aes.NewCipher(derive(secret, "root")))))
		value(0, json.Unmarshal(value(gcm.Open(nil, root.Sealed[:12], root.Sealed[12:], nil)), &root))
	}
	read := func(e extent) []byte {
		data := value(fs.ReadFile(dir, e.Name))
		if keyFile != "" {
			cipher.NewCTR(value(aes.NewCipher(derive(derive(secret, "objects"), e.Name))), make([]byte, 16)).XORKeyStream(data, data)
		}
		if data = data[e.Offset:][:e.Size]; fmt.Sprintf("%x", sha256.Sum256(data)) != e.SHA256 {
			t.Fatalf("%+v has another digest", e)
		}
		return data
	}
	entries := func(pages, editPages []extent) (all []extent) {
		type place struct{ Page, Line int }
		inserted, removed := map[place][]extent{}, map[place]bool{}
		for _, page := range editPages {
			for line := range bytes.Lines(value(zstd.DecodeTo(nil, read(page)))) {
				var edit struct {
					place
					Entry *extent
				}
				if value(0, json.Unmarshal(line, &edit)); edit.Entry == nil {
					removed[edit.place] = true
				} else {
					inserted[edit.place] = append(inserted[edit.place], *edit.Entry)
				}
			}
		}
		for i, page := range pages {
			at := place{Page: i}
			for line := range bytes.Lines(value(zstd.DecodeTo(nil, read(page)))) {
				if all = append(all, inserted[at]...); !removed[at] {
					all = append(all, extent{})
					value(0, json.Unmarshal(line, &all[len(all)-1]))
				}
				at.Line++
			}
			all = append(all, inserted[at]...)
		}
		return all
	}
	tables, files := repositorytest.Tables{}, entries(root.FilePages, root.FileEdits)
	for _, table := range entries(root.TablePages, root.TableEdits) {
		pairs := map[string]string{}
		for _, f := range files[:table.Files] {
			value(backup.ScanFile(t.Context(), bytes.NewReader(read(f)), f.Size, func(k, v []byte) { pairs[string(k)] = string(v) }))
			for _, list := range f.Changes.Lists {
				applyAsDocumented(pairs, bytes.NewBuffer(value(zstd.DecodeTo(nil, read(list)))))
			}
		}
		tables[table.Name], files = pairs, files[table.Files:]
	}
	for _, page := range root.SlicePages {
		for line, slice := range entries([]extent{page}, nil) {
			if slice.Name != "" && (page.Folded == nil || page.Folded[line/8]&(1<<(line%8)) == 0) {
				applyAsDocumented(tables[slice.Table], bytes.NewBuffer(value(zstd.DecodeTo(nil, read(slice)))))
			}
		}
	}
	return tables
}

func applyAsDocumented(pairs map[string]string, list *bytes.Buffer) {
	varint := func(from *bytes.Buffer) int { return int(value(binary.ReadUvarint(from))) }
	for key, heads := "", bytes.NewBuffer(list.Next(varint(list))); heads.Len() > 0; {
		shared, other, kind := varint(heads), varint(heads), varint(heads)
		if key = key[:shared] + string(heads.Next(other)); kind == 0 {
			delete(pairs, key)
		} else {
			pairs[key] = string(list.Next(kind - 1))
		}
	}
}
