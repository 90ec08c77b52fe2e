package keptlog

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Like any function of this package, it stands for the apply of the catalog's log.
func applyWrongly() { panic(parallel.Planted("planted")) }

func TestNothingSurvivesAPanicInTheLog(t *testing.T) {
	const inside = "LONGSHORE_TEST_PANIC"
	if os.Getenv(inside) != "" {
		_ = parallel.Catch(applyWrongly)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inside+"=1")
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "applyWrongly") {
		t.Errorf("the process ended with %v:\n%s", err, output)
	}
}
