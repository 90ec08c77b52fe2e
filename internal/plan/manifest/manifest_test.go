package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// write stores a manifest of invented 100 kB files, and returns a request for it
// and its file entries.
func write(t *testing.T) (Request, []*pb.File) {
	dir := t.TempDir()
	store, err := objstore.Open(t.Context(), dir, objstore.Options{})
	must(t, err)
	w, err := backup.Create(t.Context(), objstore.Retrying(store), "id")
	must(t, err)
	var all []*pb.File
	for table, files := range []int{3 * blockFiles, 0, 1, blockFiles + 1, 7, 2} {
		var totals backup.Totals
		for i := range files {
			f := backup.File{
				Name: backup.DataName("id", int64(len(all))), Size: 100_000 + int64(i), SHA256: [32]byte{byte(i), 31: byte(table + 1)},
				FirstKey: fmt.Appendf(nil, "\x00%04d", i), LastKey: fmt.Appendf(nil, "\x00%04d\xff", i), Totals: backup.Totals{Keys: 2, Bytes: 200_000},
			}
			must(t, w.AddFile(f))
			totals.Add(f.Totals)
			all = append(all, &pb.File{Name: f.Name, Size: f.Size, Sha256: f.SHA256[:], FirstKey: f.FirstKey, LastKey: f.LastKey, Totals: pb.TotalsOf(f.Totals)})
		}
		must(t, w.EndTable(fmt.Sprint("t", table), totals))
	}
	_, err = w.Commit(t.Context())
	must(t, err)
	return Request{URL: dir, Split: plan.Options{Nodes: 3}, SpoolFS: vfs.Default, SpoolPath: filepath.Join(t.TempDir(), "spool")}, all
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestServesEveryShardsFiles(t *testing.T) {
	request, all := write(t)
	request.Selection.Exclude, request.First = []string{"t4"}, []string{"t5"}
	m, err := Load(t.Context(), request)
	must(t, err)
	served := 0
	check := func(first, n int64) {
		files, sum, err := m.Files(first, n)
		if must(t, err); len(files) != int(n) || sum.Keys != uint64(2*n) {
			t.Fatalf("%d files from %d, summing to %v; want %d", len(files), first, sum, n)
		}
		for i, f := range files {
			if !proto.Equal(f, all[int(first)+i]) {
				t.Fatalf("got %v, want %v", f, all[int(first)+i])
			}
		}
		served += len(files)
	}
	for _, shard := range m.Split.Shards {
		if shard.Piece {
			check(shard.FirstFile, shard.Files)
			continue
		}
		for _, table := range m.Tables[shard.FirstTable:][:shard.Tables] {
			check(table.FirstFile, table.Files)
		}
	}
	if served != len(all)-7 || m.Tables[0].Name != "t5" {
		t.Errorf("served %d files of %d, and %s is first", served, len(all), m.Tables[0].Name)
	}
	for _, span := range [][2]int64{{-1, 1}, {int64(len(all)) - 10, 2}, {int64(len(all)) - 1, 2}} {
		if _, _, err := m.Files(span[0], span[1]); err == nil {
			t.Errorf("files %v are served, though not all are selected", span)
		}
	}

	nodes := []plan.Node{{Free: 1 << 40}, {Free: 1 << 30}, {Free: 1 << 40}}
	placement, err := plan.Scatter(m.Split.Shards, nodes, plan.ScatterOptions{})
	must(t, err)
	if p := Summary(m, nodes, placement); p.Tables != 5 || p.Files != int64(served) || p.SmallShards != 0 || p.DiskNeeded != p.Bytes || p.DiskFree != 1<<30 {
		t.Errorf("summary %v", p)
	}

	must(t, m.Close())
	if _, err := os.Stat(request.SpoolPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the spool outlives Close: %v", err)
	}
}

func TestDamagedSpoolIsNoticed(t *testing.T) {
	request, _ := write(t)
	m, err := Load(t.Context(), request)
	must(t, err)
	defer m.Close()
	data, err := os.ReadFile(request.SpoolPath)
	must(t, err)
	data[10]++
	for _, damaged := range [][]byte{data, data[:5]} {
		must(t, os.WriteFile(request.SpoolPath, damaged, 0o600))
		if _, _, err := m.Files(0, 1); !errors.Is(err, ErrSpool) {
			t.Errorf("got %v", err)
		}
	}
}

func TestRefusals(t *testing.T) {
	good, _ := write(t)
	for want, change := range map[error]func(*Request){
		ErrChanged:        func(r *Request) { r.Digest = make([]byte, 32) },
		backup.ErrNoMatch: func(r *Request) { r.First = []string{"absent"} },
		fs.ErrNotExist:    func(r *Request) { r.URL = t.TempDir() },
	} {
		request := good
		change(&request)
		if _, err := Load(t.Context(), request); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
