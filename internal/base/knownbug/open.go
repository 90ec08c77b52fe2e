package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// Open marks the calling test as expected to fail because of the bug with that title in the
// README's known issues. Call it first. It runs the test in a process of its own, where a crash
// or a hang also counts as failing, and then skips it here with the outcome. A pass is no error,
// since some bugs show only now and then. It hides every other failure too, so new tests use Expect.
func Open(t *testing.T, title string) {
	t.Helper()
	if os.Getenv(Variable) != "" {
		return
	}
	slowtest.SkipIfShort(t)
	t.Parallel()
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+strings.Join(levels, "/"), "-test.timeout=5m")
	// A test that fails keeps its data. This is not t.TempDir, which fails the test if a crashed run's processes still write there.
	scratch, err := os.MkdirTemp("", "longshore-known-bug-")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	child.Env = append(os.Environ(), Variable+"=1", "TMPDIR="+scratch)
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Fatalf("run the test of the known bug %q: %v", title, err)
	}
	if err == nil {
		t.Skipf("known bug %q did not show this time; if it is fixed, remove the mark", title)
	}
	t.Skipf("known bug %q failed as expected:\n%.2000s", title, output)
}
