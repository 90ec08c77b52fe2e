package cli

import (
	"bytes"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// A shell reports only the status of a pipe's last command.
func TestImportRefusesAnExportThatFailed(t *testing.T) {
	cluster := routetest.Start(t, map[string]*routetest.Table{
		"a": {ID: 1, State: "ready", Pairs: map[string]string{"key": strings.Repeat("v", 1<<20)}},
		"b": {ID: 2, State: "ready"},
	})
	// Table b cannot be read, and is dropped once a has been printed.
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if scan, ok := request.(*api.ScanRequest); ok && scan.Table == "b" && s.Tables["b"] != nil {
				return api.NotLeader("")
			}
			return nil
		}
	})
	var exported, stderr bytes.Buffer
	out := writerFunc(func(p []byte) (int, error) {
		cluster.With(func(s *routetest.State) { delete(s.Tables, "b") })
		return exported.Write(p)
	})
	if status := Run(t.Context(), []string{"export", "--cluster", cluster.Folders.ClientDir}, nil, out, &stderr); status != 1 {
		t.Fatalf("export exited with %d: %s", status, &stderr)
	}
	status := Run(t.Context(), []string{"import", "-", "--to", destination(t)}, &exported, io.Discard, &stderr)
	if status != 1 || !strings.Contains(stderr.String(), "export_failed") {
		t.Errorf("import exited with %d: %s", status, &stderr)
	}
}

func TestImportRefusesAnExportThatNeverBeganAndAScanThatFailed(t *testing.T) {
	for refusal, args := range map[string][]string{"did not finish": {"export", "--tables", "typo"}, "export_failed": {"scan", "a", "--json"}} {
		cluster := routetest.Start(t, map[string]*routetest.Table{
			"a": {ID: 1, State: "ready", Pairs: map[string]string{"1": "", "2": "", "3": "", "4": ""}},
		})
		// A scan reads ahead, so its second page must wait until the table has been dropped.
		cluster.With(func(s *routetest.State) {
			s.Before = func(_ int, request any) error {
				if scan, ok := request.(*api.ScanRequest); ok && len(scan.Start) > 0 && s.Tables["a"] != nil {
					return api.NotLeader("")
				}
				return nil
			}
		})
		var printed, stderr bytes.Buffer
		out := writerFunc(func(p []byte) (int, error) {
			cluster.With(func(s *routetest.State) { delete(s.Tables, "a") })
			return printed.Write(p)
		})
		if status := Run(t.Context(), append(args, "--cluster", cluster.Folders.ClientDir), nil, out, &stderr); status != 1 {
			t.Fatalf("%v exited with %d: %s", args, status, &stderr)
		}
		to := destination(t)
		status := Run(t.Context(), []string{"import", "-", "--to", to}, &printed, io.Discard, &stderr)
		left, _ := filepath.Glob(to + "/*")
		inFolders, _ := filepath.Glob(to + "/*/*")
		left = slices.DeleteFunc(append(left, inFolders...), func(path string) bool { return path == to+"/data" || path == to+"/pages" })
		if status != 1 || !strings.Contains(stderr.String(), refusal) || len(left) > 0 {
			t.Errorf("after %v, import exited with %d and left %v: %s", args, status, left, &stderr)
		}
	}
}
