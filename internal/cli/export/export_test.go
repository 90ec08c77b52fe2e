package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

// start serves more tables than are read at once, and returns their export.
func start(t *testing.T) (*routetest.Cluster, *client.Client, []byte) {
	tables := map[string]*routetest.Table{
		"large":       {Bytes: 1 << 30, Pairs: map[string]string{}},
		"large-empty": {Bytes: 1 << 30, Edges: []string{"a", "b"}},
		"loading":     {State: client.StateRestoring},
	}
	for i := range 200 {
		tables["large"].Pairs[fmt.Sprintf("%03d\xff", i+100)] = fmt.Sprint(i)
		if i%10 == 0 {
			tables["large"].Edges = append(tables["large"].Edges, fmt.Sprintf("%03d", 1+i*2))
		}
	}
	for i := range 1200 {
		table := &routetest.Table{Pairs: map[string]string{}}
		for key := range i % 5 {
			table.Pairs[fmt.Sprint(key)] = ""
		}
		tables[fmt.Sprint("tiny/", i)] = table
	}

	var want []byte
	for i, name := range slices.Sorted(maps.Keys(tables)) {
		table := tables[name]
		if table.ID = uint64(i + 1); len(table.Pairs) == 0 && table.State == "" {
			want, _ = jsonl.Append(want, jsonl.Record{Table: name})
		}
		for _, key := range slices.Sorted(maps.Keys(table.Pairs)) {
			want, _ = jsonl.Append(want, jsonl.Record{Table: name, Key: []byte(key), Value: []byte(table.Pairs[key])})
		}
	}
	cluster := routetest.Start(t, tables)
	c, err := client.Open(cluster.Folders.ClientDir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return cluster, c, want
}

func TestPrintsReadyTablesInOrder(t *testing.T) {
	_, c, want := start(t)
	var out bytes.Buffer
	var skipped []string
	err := Write(t.Context(), c, &out, Options{Skipped: func(t client.Table) { skipped = append(skipped, t.Name) }})
	if err != nil || !bytes.Equal(out.Bytes(), want) || !slices.Equal(skipped, []string{"loading"}) {
		t.Errorf("%d bytes of %d, skipping %v: %v", out.Len(), len(want), skipped, err)
	}
}

func ignore(client.Table) {}

func TestATableThatIsNotRestoredFailsTheExport(t *testing.T) {
	_, c, _ := start(t)
	if err := Write(t.Context(), c, io.Discard, Options{}); !errors.Is(err, client.ErrBeingRestored) {
		t.Errorf("got %v", err)
	}
}

func TestFailsRatherThanLeaveAGap(t *testing.T) {
	cluster, c, want := start(t)
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if scan, ok := request.(*api.ScanRequest); ok && scan.Table == "tiny/904" && len(scan.Start) > 0 {
				delete(s.Tables, scan.Table)
			}
			return nil
		}
	})
	var out bytes.Buffer
	err := Write(t.Context(), c, &out, Options{Skipped: ignore})
	if !errors.Is(err, client.ErrNoSuchTable) || !bytes.HasPrefix(want, out.Bytes()) {
		t.Errorf("printed %d bytes, and ended with %v", out.Len(), err)
	}
}

func TestEachGlobMustMatchAReadyTable(t *testing.T) {
	_, c, _ := start(t)
	for glob, want := range map[string]error{"absent": client.ErrNoSuchTable, "loading": client.ErrBeingRestored, "l*": nil} {
		var out bytes.Buffer
		if err := Write(t.Context(), c, &out, Options{Tables: []string{"large", glob}, Skipped: ignore}); !errors.Is(err, want) || (out.Len() == 0) != (want != nil) {
			t.Errorf("%s: printed %d bytes, and ended with %v", glob, out.Len(), err)
		}
	}
}

func TestReportsAnOutputError(t *testing.T) {
	_, c, _ := start(t)
	reader, writer := io.Pipe()
	_ = reader.Close()
	if err := Write(t.Context(), c, writer, Options{Skipped: ignore}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

func TestAGlobWhoseTableGoesAsTheExportStartsFailsIt(t *testing.T) {
	cluster, c, _ := start(t)
	cluster.With(func(s *routetest.State) {
		s.After = func(_ int, request any) error {
			if listing, ok := request.(*api.ListTablesRequest); ok && slices.Contains(listing.Patterns, "tiny/1") {
				delete(s.Tables, "tiny/1")
			}
			return nil
		}
	})
	var out bytes.Buffer
	// The hook runs once the first listing has been sent, so the second may still show the table.
	if err := Write(t.Context(), c, &out, Options{Tables: []string{"tiny/1", "tiny/2"}}); !errors.Is(err, client.ErrNoSuchTable) && !bytes.Contains(out.Bytes(), []byte("tiny/1")) {
		t.Errorf("the export lacks a table, and ended with %v", err)
	}
}
