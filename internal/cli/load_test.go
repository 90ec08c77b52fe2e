package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestALoadSaysWhatItWrote(t *testing.T) {
	const good, astray = `{"table":"t","key":"k","value":"v"}` + "\n", `{"table":"absent","key":"k","value":"v"}` + "\n"
	for name, test := range map[string]struct {
		flag, stdin                 string
		lostAnswers, writes, status int
		stdout, stderr              string
	}{
		"all of it":             {stdin: `{"table":"t"}` + "\n" + good, writes: 1, stderr: "1 pair"},
		"many chunks":           {stdin: strings.Repeat(good, 50_000) + "{", writes: 50_000, status: 1, stderr: "up to line 50000 were"},
		"a bad line":            {stdin: good + "{\n" + good, writes: 1, status: 1, stderr: "up to line 1 were written"},
		"a missing table":       {stdin: astray + good, writes: 1, status: 1, stdout: astray, stderr: "up to line 2 were written"},
		"a lost answer":         {stdin: good, lostAnswers: 1, writes: 1, status: 1, stdout: good, stderr: "outcome unknown"},
		"no input":              {status: 1, stderr: "may have failed"},
		"a missing empty table": {stdin: `{"table":"absent"}`, status: 1, stderr: "no such table"},
		"repeats":               {flag: "--repeat-unknown", stdin: good, lostAnswers: 2, writes: 3, stderr: "1 pair"},
	} {
		cluster := routetest.Start(t, map[string]*routetest.Table{"t": {ID: 1, State: "ready", Pairs: map[string]string{}}})
		cluster.With(func(s *routetest.State) {
			s.After = func(int, any) error {
				if s.Writes <= test.lostAnswers {
					return errors.New("the answer is lost")
				}
				return nil
			}
		})
		var stdout, stderr bytes.Buffer
		args := append(strings.Fields("load - "+test.flag), "--cluster", cluster.Folders.ClientDir)
		status := Run(t.Context(), args, strings.NewReader(test.stdin), &stdout, &stderr)
		cluster.With(func(s *routetest.State) {
			if status != test.status || s.Writes != test.writes || stdout.String() != test.stdout || !strings.Contains(stderr.String(), test.stderr) {
				t.Errorf("%s: status %d, %d writes, stdout %q, stderr %q", name, status, s.Writes, &stdout, &stderr)
			}
		})
	}
}

func TestAnOutcomeStaysUnknownIfItsRepeatIsRefused(t *testing.T) {
	cluster := routetest.Start(t, map[string]*routetest.Table{"t": {ID: 1, State: "ready", Pairs: map[string]string{}}})
	cluster.With(func(s *routetest.State) {
		s.After = func(int, any) error {
			delete(s.Tables, "t")
			return errors.New("the answer is lost")
		}
	})
	var stdout, stderr bytes.Buffer
	args := []string{"load", "-", "--repeat-unknown", "--cluster", cluster.Folders.ClientDir}
	status := Run(t.Context(), args, strings.NewReader(`{"table":"t","key":"k","value":"v"}`), &stdout, &stderr)
	if status != 1 || !strings.Contains(stderr.String(), "1 may have taken effect") || !strings.Contains(stderr.String(), "outcome unknown") {
		t.Errorf("status %d, stderr %q", status, &stderr)
	}
}

func TestImportRefusesAnEmptyPartBesideAWholeOne(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	whole := write("whole.jsonl", `{"table":"t","key":"k","value":"v"}`)
	for _, name := range []string{"part.jsonl", "part.jsonl.zst", "part.jsonl.gz"} {
		transcribe(t.Context(), t, "import", whole, write(name, ""), "--to", destination(t)).want(1, name)
	}
}

func TestALoadWhoseRepeatsGetNowhereEnds(t *testing.T) {
	cluster := routetest.Start(t, map[string]*routetest.Table{"t": {ID: 1, State: "ready", Pairs: map[string]string{}}})
	cluster.With(func(s *routetest.State) {
		s.After = func(int, any) error {
			if s.Writes > 2*maxIdleRepeats {
				return nil
			}
			return errors.New("the answer is lost")
		}
	})
	var stdout, stderr bytes.Buffer
	args := []string{"load", "-", "--repeat-unknown", "--cluster", cluster.Folders.ClientDir}
	status := Run(t.Context(), args, strings.NewReader(`{"table":"t","key":"k","value":"v"}`), &stdout, &stderr)
	if status != 1 || strings.Count(stderr.String(), "Repeating 1 write.") != maxIdleRepeats || !strings.Contains(stderr.String(), "1 may have taken effect") {
		t.Errorf("status %d, stderr %q", status, &stderr)
	}
}
