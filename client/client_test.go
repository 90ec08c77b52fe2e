package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func start(t *testing.T, options ...client.Option) (*routetest.Cluster, *client.Client) {
	t.Parallel()
	letters := map[string]string{}
	for _, letter := range strings.Split("abcdefghxyz", "") {
		letters[letter] = strings.ToUpper(letter)
	}
	cluster := routetest.Start(t, map[string]*routetest.Table{
		"letters": {ID: 1, State: "ready", Pairs: letters, Edges: []string{"e", "m", "p"}},
		"loading": {ID: 2, State: "restoring"},
		"m":       {ID: 3}, "n": {ID: 4}, "o": {ID: 5},
	})
	c, err := client.Open(cluster.Folders.ClientDir, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return cluster, c
}

func TestPutGetDelete(t *testing.T) {
	var dials atomic.Int32
	_, c := start(t, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	key := bytes.Repeat([]byte{0xff}, backup.MaxKey)
	for _, value := range [][]byte{nil, make([]byte, backup.MaxValue)} {
		if err := c.Put(t.Context(), "letters", key, value); err != nil {
			t.Fatal(err)
		}
		if got, err := c.Get(t.Context(), "letters", key); err != nil || !bytes.Equal(got, value) {
			t.Fatalf("got %d bytes, %v; want %d", len(got), err, len(value))
		}
	}
	if err := c.Delete(t.Context(), "letters", key); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Get(t.Context(), "letters", key); !errors.Is(err, client.ErrNoSuchKey) || dials.Load() == 0 {
		t.Errorf("after a delete: %v, with %d dials", err, dials.Load())
	}
}

func TestErrors(t *testing.T) {
	cluster, c := start(t)
	put := func(table string, key []byte) error { return c.Put(t.Context(), table, key, nil) }
	want := func(err, sentinel error) {
		t.Helper()
		if !errors.Is(err, sentinel) || !strings.Contains(err.Error(), sentinel.Error()) {
			t.Errorf("got %v, want %v", err, sentinel)
		}
	}
	k := []byte("k")
	want(put("absent", k), client.ErrNoSuchTable)
	want(put("loading", k), client.ErrBeingRestored)
	want(put("letters", nil), client.ErrInvalid)
	want(put("\xff", k), client.ErrInvalid)

	cluster.With(func(s *routetest.State) {
		s.After = func(int, any) error { return status.Error(codes.Unavailable, "reset") }
	})
	err := put("letters", k)
	if want(err, client.ErrOutcomeUnknown); errors.Is(err, client.ErrUnavailable) {
		t.Error("a write of unknown outcome claims to be safe to repeat")
	}

	cluster.Servers[routetest.Catalog].Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err = c.Put(ctx, "m", k, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v does not match the context's error", err)
	}
	want(err, client.ErrUnavailable)
	for _, err = range c.Tables(ctx) {
	}
	want(err, client.ErrUnavailable)

	_ = c.Close()
	want(put("letters", k), client.ErrClosed)
}

func keysOf(t *testing.T, c *client.Client, r client.Range) (keys string) {
	for pair, err := range c.Scan(t.Context(), "letters", r) {
		if err != nil || !bytes.Equal(pair.Value, bytes.ToUpper(pair.Key)) {
			t.Fatalf("%q, %v", pair, err)
		}
		keys += string(pair.Key)
	}
	return keys
}

func TestScanCrossesPagesAndShards(t *testing.T) {
	_, c := start(t)
	for want, r := range map[string]client.Range{
		"abcdefghxyz": {},
		"cdefghx":     {Start: []byte("c"), End: []byte("y")},
		"abcde":       {Limit: 5},
		"g":           client.Prefix([]byte("g")),
		"":            {Start: []byte("z"), End: []byte("a")},
	} {
		if got := keysOf(t, c, r); got != want {
			t.Errorf("%+v: got %q, want %q", r, got, want)
		}
	}
	ranges, err := c.Ranges(t.Context(), "letters")
	var parts []string
	for _, r := range ranges {
		parts = append(parts, keysOf(t, c, r))
	}
	if got := strings.Join(parts, "|"); err != nil || got != "abcd|efgh||xyz" {
		t.Errorf("ranges hold %q, %v", got, err)
	}
}

func TestScanNeverMixesATableWithItsSuccessor(t *testing.T) {
	cluster, c := start(t)
	var last error
	for _, last = range c.Scan(t.Context(), "letters", client.Range{}) {
		cluster.With(func(s *routetest.State) { s.Tables["letters"].ID = 9 })
	}
	if !errors.Is(last, client.ErrNoSuchTable) {
		t.Errorf("the scan ended with %v", last)
	}
}

func TestBrokenListingGoesOn(t *testing.T) {
	cluster, c := start(t)
	cluster.With(func(s *routetest.State) {
		s.After = func(int, any) error { return status.Error(codes.Unavailable, "reset") }
	})
	var names []string
	for table, err := range c.Tables(t.Context()) {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, table.Name)
	}
	if got := strings.Join(names, " "); got != "letters loading m n o" {
		t.Errorf("listed %q", got)
	}
}

func TestABrokenListingDoesNotGoOnPastARename(t *testing.T) {
	cluster, c := start(t)
	cluster.With(func(s *routetest.State) {
		s.After = func(int, any) error {
			s.Naming++
			return status.Error(codes.Unavailable, "reset")
		}
	})
	var err error
	for _, err = range c.Tables(t.Context()) {
	}
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "renamed") {
		t.Errorf("the listing ended with %v", err)
	}
}
