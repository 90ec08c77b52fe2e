package whole

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

var (
	firstSeed  = flag.Uint64("seed", 0, "simulate from this seed on, in place of the usual seeds")
	seedCount  = flag.Uint64("seeds", 1, "how many seeds to simulate with -seed")
	onlyFaults = flag.String("faults", "", "inflict only these kinds of fault, with commas between them")
	keep       = flag.Bool("keep", false, "keep the logs of simulations that pass")
	inside     = flag.Bool("inside", false, "simulate in this process, as a profiler or debugger needs; name a single test")
)

const (
	// Every simulation sees so many cores and so much memory, since the product sizes its work by them.
	cores  = 2
	memory = 8 << 30
)

// Run makes t parallel, and runs a scenario with seed 1.
//
// The scenario gets a process of its own, so a panic or hang fails only this test. That process
// runs the test again from its top, so do nothing costly ahead of this call.
func Run(t *testing.T, scenario func(*World)) {
	t.Helper()
	run(t, 1, scenario)
}

// RunSeeds is Run in a subtest for each of the seeds from 1 to count, and for some more, such as those that once failed.
// The flags -seed and -seeds choose others.
func RunSeeds(t *testing.T, count uint64, scenario func(*World), more ...uint64) {
	t.Helper()
	t.Parallel()
	first := uint64(1)
	if *firstSeed != 0 {
		first, count, more = *firstSeed, *seedCount, nil
	}
	var seeds []uint64
	for i := range count {
		seeds = append(seeds, first+i)
	}
	for _, seed := range append(seeds, more...) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { run(t, seed, scenario, fmt.Sprint("-seed=", seed)) })
	}
}

func run(t *testing.T, seed uint64, scenario func(*World), flags ...string) (output string) {
	t.Helper()
	slowtest.SkipIfShort(t)
	t.Parallel()
	if *inside {
		simulate(t, seed, scenario)
		return ""
	}
	return apart(t, flags...)
}

// Inside reports whether this is a process that runs one scenario.
func Inside() bool { return *inside }

// Sample runs a scenario with each of the seeds from 1 to count, and gives judge what they return, unless one fails.
// The results pass through JSON.
func Sample[T any](t *testing.T, count int, scenario func(*World) T, judge func([]T)) {
	t.Helper()
	slowtest.SkipIfShort(t)
	t.Parallel()
	const mark = "result: "
	results := make([]T, count)
	var done atomic.Int64
	t.Cleanup(func() {
		if int(done.Load()) == count && !*inside {
			judge(results)
		}
	})
	for i := range count {
		t.Run(fmt.Sprint(i+1), func(t *testing.T) {
			output := run(t, uint64(i+1), func(w *World) {
				result, err := json.Marshal(scenario(w))
				w.Must(err)
				w.Log(mark + string(result))
			})
			if _, result, _ := strings.Cut(output, mark); !*inside {
				if err := json.NewDecoder(strings.NewReader(result)).Decode(&results[i]); err != nil {
					t.Fatal(err)
				}
				done.Add(1)
			}
		})
	}
}

// apart runs t again in a process that simulates, passes its verdict on, and returns its output.
func apart(t *testing.T, flags ...string) string {
	t.Helper()
	var pattern []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(name)+"$")
	}
	only := strings.Join(pattern, "/")
	if *onlyFaults != "" {
		flags = append(flags, "-faults="+*onlyFaults)
	}
	program, err := simulator()
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	if deadline, ok := t.Deadline(); ok {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-5*time.Second))
		defer cancel()
	}
	child := exec.CommandContext(ctx, program, slices.Concat([]string{"-test.v", "-test.run=" + only, "-inside", fmt.Sprint("-keep=", *keep)}, flags)...)
	child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
	raw, err := child.CombinedOutput()
	output := framing.ReplaceAllString(string(raw), "")
	switch {
	case err != nil:
		dir, _ := os.Getwd() // only for the message
		t.Fatalf("%v\n%.20000s\nTo replay it: cd %s && go test -count 1 -run '%s'", err, output, dir, strings.Join(slices.Concat([]string{only}, flags), "' '"))
	case strings.Contains(string(raw), "--- SKIP: "+t.Name()):
		t.Skip(output)
	case !strings.Contains(string(raw), "--- PASS: "+t.Name()):
		t.Fatalf("the simulation did not run:\n%s", raw)
	}
	t.Log(output)
	return output
}

var framing = regexp.MustCompile(`(?m)^ *(=== [A-Z]+ |--- [A-Z]+: |PASS$|FAIL$).*\n`)

func simulate(t *testing.T, seed uint64, scenario func(*World)) {
	for _, setting := range append(objstoretest.Environ(), "AWS_CA_BUNDLE=") { // each opened store would parse a bundle
		name, value, _ := strings.Cut(setting, "=")
		if err := os.Setenv(name, value); err != nil {
			t.Fatal(err)
		}
	}
	limits.Assume(memory)
	debug.SetGCPercent(200)
	dir, err := os.MkdirTemp("", "longshore-"+regexp.MustCompile(`\W+`).ReplaceAllString(t.Name(), "-")+"-")
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("a failure leaves its logs in %s", dir)
	watch := watchdog{dir: dir}
	go watch.outside(t.Context())
	var skipped bool
	defer func() {
		// The clock stops with the scenario, and what still runs is left waiting.
		if p := recover(); p != nil && !strings.Contains(fmt.Sprint(p), "main bubble goroutine has exited") {
			panic(p)
		}
		if !t.Failed() && !*keep {
			if err := os.RemoveAll(dir); err != nil && !errors.Is(err, os.ErrNotExist) {
				t.Error(err)
			}
		}
		if skipped {
			t.SkipNow()
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)))
		go watch.inside()
		t.Cleanup(func() { skipped = t.Skipped() })
		w := newWorld(t, seed, dir)
		defer w.end()
		scenario(w)
	})
}
