package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// TestPartsOfASharedBackupAddUp follows "Many machines" in internal/lab/README.md, on one machine.
func TestPartsOfASharedBackupAddUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	dataset := []string{"--tables", "40", "--files", "200", "--bytes", "20MB", "--distinct", "2MB", "--seed", "5"}
	run := func(args ...string) transcript { return transcribe(t.Context(), t, args...) }
	lab := func(args ...string) transcript { return run(slices.Concat([]string{"lab"}, args, dataset)...) }
	one, other, scratch, cluster := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	made := lab("gen", "--json", "--to", one).want(0).objects()[0]
	lab("gen", "--json", "--to", other).want(0).wantFields(map[string]any{"digest": made["digest"], "files": 200.0})
	run("inspect", "--check", one).want(0)

	files, _ := filepath.Glob(filepath.Join(one, "data", "*", "*", "*.sst"))
	var distinct []os.FileInfo
	var held int64
	for _, file := range files {
		info, err := os.Stat(file)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(distinct, func(seen os.FileInfo) bool { return os.SameFile(seen, info) }) {
			distinct, held = append(distinct, info), held+info.Size()
		}
	}
	if stored := made["stored_bytes"].(float64); held > 3e6 || stored < 19e6 || stored > 21e6 {
		t.Errorf("a backup of %v bytes takes %d on disk; want 20 MB in about 2", stored, held)
	}

	t.Setenv(clusterVariable, cluster)
	t.Cleanup(func() { transcribe(context.Background(), t, "down").want(0) })
	run("up", "--dir", cluster, "--nodes", "3").want(0)
	run("restore", one).want(0)
	var bytes, keys float64
	for i := 1; i <= 3; i++ {
		part := fmt.Sprintf("--part=%d/3", i)
		bytes += run("lab", "fetch", one, part, "--dir", scratch, "--json").want(0).objects()[0]["bytes"].(float64)
		keys += lab("check", part, "--json").want(0).objects()[0]["keys"].(float64)
	}
	if left, _ := os.ReadDir(scratch); bytes != made["stored_bytes"] || keys != made["keys"] || len(left) > 0 {
		t.Errorf("the parts had %v bytes and %v keys of %v, and left %v", bytes, keys, made, left)
	}

	run("put", "table-39", "stray", "value").want(0)
	lab("check").want(1, "stray")
	lab("check", "--part", "4/3").want(exitUsage, "I/N")
	if err := os.WriteFile(files[0], []byte("damage"), 0o600); err != nil {
		t.Fatal(err)
	}
	run("lab", "fetch", one, "--dir", scratch).want(1, "damaged")
}
