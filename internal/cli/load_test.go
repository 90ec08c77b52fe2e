package cli

import (
	"bytes"
	"errors"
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
		"all of it":       {stdin: `{"table":"t"}` + "\n" + good, writes: 1, stderr: "1 pair"},
		"many chunks":     {stdin: strings.Repeat(good, 50_000) + "{", writes: 50_000, status: 1, stderr: "up to line 50000 were"},
		"a bad line":      {stdin: good + "{\n" + good, writes: 1, status: 1, stderr: "up to line 1 were written"},
		"a missing table": {stdin: astray + good, writes: 1, status: 1, stdout: astray, stderr: "up to line 2 were written"},
		"a lost answer":   {stdin: good, lostAnswers: 1, writes: 1, status: 1, stdout: good, stderr: "outcome unknown"},
		"repeats":         {flag: "--repeat-unknown", stdin: good, lostAnswers: 2, writes: 3, stderr: "1 pair"},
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
