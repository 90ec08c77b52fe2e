package knownbug

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// recorder notes how Expect ends a test.
type recorder struct {
	testing.TB
	outcome string
	atEnd   func()
}

func (r *recorder) Fatal(...any)          { r.outcome = "fails" }
func (r *recorder) Fatalf(string, ...any) { r.outcome = "fails" }
func (r *recorder) Skipf(string, ...any)  { r.outcome = "is skipped" }
func (r *recorder) Cleanup(atEnd func())  { r.atEnd = atEnd }

// Logf keeps the made-up bugs out of CI's list of those that did not show.
func (*recorder) Logf(string, ...any) {}

func TestOnlyTheKnownSymptomIsExcused(t *testing.T) {
	defer func(dir string) { startedIn = dir }(startedIn)
	startedIn = t.TempDir()
	t.Chdir(startedIn)
	if err := errors.Join(
		os.WriteFile("go.mod", nil, 0o600),
		os.WriteFile("README.md", []byte("- **A feature.** It works.\n\n## Known issues\n\n- **Reads wait.** For long.\n"), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	timeout := errors.New("the read timed out")
	for _, c := range []struct {
		title, show string
		err         error
		want        string
	}{
		{"Reads wait", "", timeout, "is skipped"},
		{"Reads wait", "", nil, "goes on"},
		{"Reads wait", "", errors.New("the read gave an old value"), "fails"},
		{"Reads wait", "1", timeout, "fails"},
		{"A feature", "", timeout, "fails"},
		{"A fixed bug", "", nil, "fails"},
	} {
		t.Setenv(Variable, c.show)
		test := &recorder{TB: t, outcome: "goes on", atEnd: func() {}}
		if Expect(test, c.title, "timed out", c.err); test.outcome == "is skipped" {
			t.Errorf("with %+v, the rest of the test is left out", c)
		}
		if test.atEnd(); test.outcome != c.want {
			t.Errorf("with %+v, the test %s", c, test.outcome)
		}
	}
}

func TestEveryKnownIssueHasAMarkedTest(t *testing.T) {
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	untested, err := listed()
	if err != nil {
		t.Fatal(err)
	}
	files := os.DirFS(root)
	if err := fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(files, path)
		untested = slices.DeleteFunc(untested, func(title string) bool { return strings.Contains(string(source), strconv.Quote(title)) })
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for _, title := range untested {
		t.Errorf("no test is marked with the known issue %q", title)
	}
}

func TestAPanicAfterAMarkIsNotSkipped(t *testing.T) {
	t.Setenv(Variable, "")
	titles, err := listed()
	if err != nil || len(titles) == 0 {
		t.Fatalf("the README lists %q: %v", titles, err)
	}
	test := &recorder{TB: t, outcome: "goes on"}
	Expect(test, titles[0], "timed out", errors.New("timed out"))
	defer func() {
		if recover() == nil || test.outcome != "goes on" {
			t.Errorf("the test %s", test.outcome)
		}
	}()
	defer test.atEnd()
	panic("another bug")
}
