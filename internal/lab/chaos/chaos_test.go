package chaos_test

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/cli"
	"github.com/longshore-db/longshore/internal/lab/chaos"
	"github.com/longshore-db/longshore/internal/process/local"
)

// TestMain lets the test binary stand in for longshore, which starts copies of itself.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// clusters bounds how many run at once. Under the race detector each fills four cores, and a package has
// a quarter of the machine, since others run beside it.
var clusters = make(chan struct{}, max(1, runtime.NumCPU()/4/4))

func run(t *testing.T, options chaos.Options) chaos.Result {
	t.Helper()
	slowtest.SkipIfShort(t)
	if runtime.GOOS != "linux" {
		t.Skip("the lab's links need Linux")
	}
	clusters <- struct{}{}
	defer func() { <-clusters }()
	result, err := chaos.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func mustPass(t *testing.T, options chaos.Options) chaos.Result {
	t.Helper()
	result := run(t, options)
	checkPassed(t, result)
	return result
}

func checkPassed(t *testing.T, result chaos.Result) {
	t.Helper()
	if !result.Passed {
		t.Errorf("seed %d failed, and left its history and logs in %s: %v\n%s", result.Seed, result.Dir, result.Violations, evidence(result.Dir))
	}
}

var allSeeds = flag.Bool("all-seeds", false, "run every seed that has ever failed")

// TestSeeds runs seeds that once failed. journal/testing/chaos.md says why each did. They failed without
// the extras, and so run without.
func TestSeeds(t *testing.T) {
	t.Parallel()
	runs := []chaos.Options{{Seed: 16}, {Seed: 23}, {Seed: 1055}, {Seed: 2129}}
	if *allSeeds {
		for _, seed := range []uint64{25, 29, 34, 49, 51, 2170, 20119} {
			runs = append(runs, chaos.Options{Seed: seed})
		}
		for _, seed := range []uint64{502, 505, 506, 509, 510, 511} {
			runs = append(runs, chaos.Options{Seed: seed, Duration: 20 * time.Second})
		}
		disks := []string{"wipe", "roll back", "corrupt", "power cut", "fill", "pause"}
		for _, seed := range []uint64{4021, 4046} {
			runs = append(runs, chaos.Options{Seed: seed, Duration: 20 * time.Second, Faults: disks})
		}
	}
	for _, options := range runs {
		t.Run(fmt.Sprint(options.Seed), func(t *testing.T) {
			t.Parallel()
			options.Plain = true
			mustPass(t, options)
		})
	}
}

// In these seeds a restarted node yielded to late clients while it downloaded next to nothing, and never went on.
func TestSeedsThatHungWhileYielding(t *testing.T) {
	t.Parallel()
	seeds := []uint64{50147}
	if *allSeeds {
		seeds = append(seeds, 50012, 50030)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustPass(t, chaos.Options{Seed: seed})
		})
	}
}

// TestExtras runs a seed with tiny files, stalling bodies and a slow link.
func TestExtras(t *testing.T) {
	t.Parallel()
	if result := mustPass(t, chaos.Options{Seed: 30016}); result.TinyFiles == 0 {
		t.Errorf("want a pass with tiny files, got %+v", result)
	}
}

func TestExternalCluster(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster, err := local.Open(t.TempDir(), local.Options{Attached: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, p := range cluster.Processes() {
			_ = cluster.Kill(p.Name)
		}
	})
	if err := cluster.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	mustPass(t, chaos.Options{Seed: 3, Cluster: cluster.Dir(), Store: "file://" + t.TempDir(), Started: func() {
		if err := cluster.Kill("node-2"); err != nil {
			t.Error(err)
		}
		if err := cluster.Up(t.Context()); err != nil {
			t.Error(err)
		}
	}})
}

var large = flag.Bool("large", false, "run a seed with large files, which takes gigabytes")

// TestLarge runs a seed in which the loader takes its paths for large files.
func TestLarge(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	t.Parallel()
	result := mustPass(t, chaos.Options{Seed: 60008, Large: true})
	if p := result.LargePaths; min(p.SplitPacks, p.ColdFiles, p.SplitReads, p.LongReadBacks) == 0 {
		t.Errorf("want a pass that takes every path, got %+v", result)
	}
}
