// Package knownbug marks the one check in a test that an open bug makes fail. The rest of the test
// must pass as usual.
package knownbug

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"testing"
)

// Variable names the environment variable that makes marked checks fail like any other. Set it to
// work on one of these bugs.
const Variable = "LONGSHORE_SHOW_KNOWN_BUGS"

// Expect judges err, the result of a check that the known issue with the given title makes fail.
//
//   - If err matches the regular expression symptom, the test goes on, and ends as skipped unless the rest fails.
//   - If err is any other error, the test fails.
//   - If err is nil, the test goes on, since some bugs show only now and then.
//
// The test also fails if the README lists no known issue with that title.
func Expect(t testing.TB, title, symptom string, err error) {
	t.Helper()
	titles, readErr := listed()
	switch {
	case readErr != nil:
		t.Fatal(readErr)
	case !slices.Contains(titles, title):
		t.Fatalf("%q is not in the README's known issues: list it there, or remove the mark", title)
	case err == nil:
		t.Logf("known bug %q did not show this time; if it is fixed, remove the mark", title)
	case os.Getenv(Variable) != "":
		t.Fatal(err)
	case !regexp.MustCompile(symptom).MatchString(err.Error()):
		t.Fatalf("%v\nThis is not the known bug %q, whose error matches %q.", err, title, symptom)
	default:
		t.Cleanup(func() {
			if !panicking() { // a skip would end the panic, and the test would pass
				t.Skipf("known bug %q: %.2000s", title, err)
			}
		})
	}
}

// panicking reports whether this goroutine runs its deferred calls for a panic.
func panicking() bool { return bytes.Contains(debug.Stack(), []byte("\npanic(")) }

var boldTitle = regexp.MustCompile(`(?m)^- \*\*(.+?)\.\*\*`)

// listed returns the titles of the README's known issues.
func listed() ([]string, error) {
	root, err := moduleRoot()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(root, "README.md"))
	if err != nil {
		return nil, err
	}
	var titles []string
	_, issues, _ := bytes.Cut(text, []byte("## Known issues\n"))
	for _, match := range boldTitle.FindAllSubmatch(issues, -1) {
		titles = append(titles, string(match[1]))
	}
	return titles, nil
}

// startedIn is the folder of the package under test, which a test may leave.
var startedIn, _ = os.Getwd()

// moduleRoot returns the nearest folder at or above that one that has a go.mod.
func moduleRoot() (string, error) {
	for dir := startedIn; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir, nil
		}
	}
	return "", errors.New("the test does not run inside the repository")
}
