// Package tooltest finds the outside programs that tests drive. Without one a test is skipped,
// except in CI, where it fails.
package tooltest

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// Find returns the path of a program.
func Find(t testing.TB, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	need(t, err)
	return path
}

// Node returns the path of Node.js, if it can load a package of the repository's package.json.
func Node(t testing.TB, module string) string {
	t.Helper()
	node := Find(t, "node")
	if err := exec.CommandContext(t.Context(), node, "--eval", "require.resolve(process.argv[1])", module).Run(); err != nil {
		need(t, fmt.Errorf("%s is missing; run `npm ci`: %w", module, err))
	}
	return node
}

func need(t testing.TB, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}
