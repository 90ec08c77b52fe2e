package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

// traces names the folder in which the marked tests below show that they ran.
const traces = "KNOWNBUG_TRACES"

func TestAMarkedTestRunsAndDoesNotFail(t *testing.T) {
	marksAreOn := os.Getenv(Variable) == ""
	if marksAreOn {
		if err := os.Setenv(traces, t.TempDir()); err != nil { // t.Setenv forbids parallel subtests
			t.Fatal(err)
		}
	} else if os.Getenv(traces) == "" {
		t.Skip("marks are off")
	}
	for name, end := range map[string]func(*testing.T){
		"fails (a+b)": func(t *testing.T) { t.Fatal("wrong") },
		"crashes":     func(*testing.T) { panic("wrong") },
		"passes":      func(*testing.T) {},
	} {
		trace := filepath.Join(os.Getenv(traces), name)
		t.Run(name, func(t *testing.T) {
			Open(t, "An example")
			if err := os.WriteFile(trace, nil, 0o600); err != nil {
				t.Fatal(err)
			}
			end(t)
		})
		t.Cleanup(func() {
			if _, err := os.Stat(trace); err != nil && marksAreOn {
				t.Errorf("the test that %s did not run: %v", name, err)
			}
		})
	}
}
