package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestLabRefusesBadUsage(t *testing.T) {
	for want, args := range map[string][]string{
		"--dir":          {"store"},
		"0.02 for 2%":    {"store", "--dir", t.TempDir(), "--errors", "2"},
		"median":         {"store", "--dir", t.TempDir(), "--latency-p99", "1s"},
		"request-bound":  {"bench", "odd"},
		"scale":          {"bench", "even", "--scale", "NaN"},
		"unknown policy": {"bench", "even", "--policy", "odd"},
	} {
		transcribe(t.Context(), t, append([]string{"lab"}, args...)...).want(exitUsage, want)
	}
}

func TestLabStoreTakesAndServesABackup(t *testing.T) {
	objstoretest.SetEnv(t)
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "bucket"), 0o777); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	stdout, writer := io.Pipe()
	status := make(chan int, 1)
	go func() {
		defer writer.Close()
		status <- Run(ctx, []string{"lab", "store", "--json", "--dir", dir, "--listen", "127.0.0.1:0", "--cuts", "0.1"}, nil, writer, t.Output())
	}()
	var served struct{ Endpoint string }
	if line, _ := bufio.NewReader(stdout).ReadBytes('\n'); json.Unmarshal(line, &served) != nil {
		t.Fatalf("lab store printed %q", line)
	}
	url := "s3://bucket/one?endpoint=" + served.Endpoint
	transcribe(ctx, t, "lab", "gen", "--to", url, "--tables", "5", "--bytes", "1MB").want(0)
	transcribe(ctx, t, "inspect", "--check", url).want(0)
	if interrupt(); <-status != 0 {
		t.Error("an interrupt is not a clean exit")
	}
}

func TestDemoSwitchesToAStandby(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	transcribe(t.Context(), t, "demo", "--standby", "--tables", "60", "--bytes", "10MB").want(0, "60 tables, and the last write")
	if left, _ := filepath.Glob(filepath.Join(scratch, "longshore-lab-*")); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
}

func TestDemoChecksItsKeysAndCleansUp(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	transcribe(t.Context(), t, "demo", "--tables", "60", "--bytes", "10MB").want(0, "60 tables read back exactly")
	if left, _ := filepath.Glob(filepath.Join(scratch, "longshore-lab-*")); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
}

func TestLabBenchIsHeldToItsFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	if runtime.GOOS != "linux" {
		t.Skip("link caps need Linux")
	}
	run := transcribe(t.Context(), t, "lab", "bench", "even", "--scale", "0.005", "--seed", "1", "--json", "--dir", t.TempDir()).want(0)
	run.wantFields(map[string]any{"verified": true, "nodes": 3.0, "tables": 10.0})
	result := run.objects()[0]
	// Three replicas cannot arrive through fewer bytes, nor those bytes sooner than the caps and a burst allow.
	copies := result["figures"].(map[string]any)["received_copies"].(float64)
	if seconds, floor := result["seconds"].(float64), result["floor_seconds"].(float64); copies < 3 || floor < 1 || seconds < floor-0.1 {
		t.Errorf("%v copies arrived in %v s, with a floor of %v s", copies, seconds, floor)
	}
}

var restartScale = flag.String("restart-scale", "", "restart a cluster of this share of 150 nodes and 140,000 shards; 1 takes 32 cores for eight minutes")

func TestEveryShardOfAVeryLargeClusterServesAfterARestart(t *testing.T) {
	if *restartScale == "" {
		t.Skip("needs -restart-scale")
	}
	run := transcribe(t.Context(), t, "lab", "bench", "many-shards/uneven", "--scale", *restartScale, "--json", "--dir", t.TempDir()).want(0)
	var err error
	if seconds := run.objects()[0]["figures"].(map[string]any)["all_serve_seconds"].(float64); seconds > 15 {
		err = fmt.Errorf("all shards served after %.0f s", seconds)
	}
	knownbug.Expect(t, "After every process of a very large cluster restarts, some shards are not listed as serving for over 15 s", "all shards served after", err)
}
