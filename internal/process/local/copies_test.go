package local

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func TestATakenPortStopsUpUnlessItsProcessIsRetired(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := open(t, t.TempDir(), Options{Nodes: 2})
	must(t, os.MkdirAll(filepath.Join(c.DataDir("node-2"), "data"), 0o700))
	stranger, err := net.Listen("tcp", c.Nodes()[1].Listen)
	must(t, err)
	defer stranger.Close()
	if err := up(t, c); err == nil || !strings.Contains(err.Error(), "is taken") || len(pids(t, c)) > 0 {
		t.Fatalf("it ended with %v, and runs %v", err, pids(t, c))
	}

	must(t, os.WriteFile(filepath.Join(c.Dir(), "node-2.gone"), nil, 0o600))
	removed, err := c.UpAloud(t.Context(), func(string) {})
	if err != nil || len(removed) != 1 || removed[0].Name != "node-2" || len(pids(t, c)) != 4 {
		t.Fatalf("it ended with %v, with %v removed, and runs %v", err, removed, pids(t, c))
	}
}
