package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	_ "github.com/longshore-db/longshore/internal/cli" // so that a change to the program voids cached results
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
	"github.com/longshore-db/longshore/test/whole"
)

var (
	binary string
	// interrupted ends on Ctrl-C, so that tests fail and stop their processes.
	interrupted context.Context
	// slots bounds the clusters that run at once.
	slots = make(chan struct{}, min(max(runtime.NumCPU()/4, 2), 8))
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	if description := os.Getenv(crampedVariable); description != "" {
		return runCrampedNode(description)
	}
	if state := os.Getenv(proxiesVariable); state != "" {
		return runProxies(state)
	}
	if flag.Parse(); testing.Short() || whole.Inside() {
		m.Run() // the tests skip themselves, or do not need the program
		return nil
	}
	if memory := os.Getenv(memoryVariable); memory != "" {
		return runWithMemory(memory)
	}
	dir, err := os.MkdirTemp("", "longshore-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "longshore")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../../cmd/longshore").CombinedOutput(); err != nil {
		return fmt.Errorf("build the program: %w\n%s", err, output)
	}
	for _, setting := range objstoretest.Environ() {
		name, value, _ := strings.Cut(setting, "=")
		if err := os.Setenv(name, value); err != nil {
			return err
		}
	}
	var stop func()
	interrupted, stop = signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	m.Run()
	return nil
}
