package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// eachCommand visits every command that does something itself.
func eachCommand(command *cobra.Command, visit func(*cobra.Command)) {
	if command.Runnable() {
		visit(command)
	}
	for _, child := range command.Commands() {
		eachCommand(child, visit)
	}
}

// refusal runs a command line with every command's own code taken out, and returns its error.
func refusal(t *testing.T, args ...string) string {
	var out bytes.Buffer
	env := &environment{stdout: &out, stderr: &out}
	root := newRootCommand(env)
	eachCommand(root, func(c *cobra.Command) {
		c.Args, c.PreRun, c.PreRunE, c.RunE = cobra.ArbitraryArgs, nil, nil, func(*cobra.Command, []string) error { return nil }
		c.Flags().VisitAll(func(f *pflag.Flag) { delete(f.Annotations, cobra.BashCompOneRequiredFlag) })
	})
	if env.execute(t.Context(), root, args) == 0 {
		return ""
	}
	return out.String()
}

// twoValues returns two ways to set a flag, which it accepts.
func twoValues(t *testing.T, flag *pflag.Flag) (a, b string) {
	for _, pair := range [][2]string{
		{"true", "false"}, {"1", "2"}, {"1s", "2s"}, {"1/2", "2/2"}, {"127.0.0.1", "127.0.0.2"}, {"info", "warn"}, {"clients", "restore"},
		{"2027-01-08T09:30Z", "2027-01-08T09:31Z"}, {"20270108-093000.000-01234567", "20270108-093100.000-01234567"},
	} {
		if flag.Value.Set(pair[0]) == nil && flag.Value.Set(pair[1]) == nil {
			return "--" + flag.Name + "=" + pair[0], "--" + flag.Name + "=" + pair[1]
		}
	}
	t.Fatalf("--%s takes none of this test's values: add a pair", flag.Name)
	return "", ""
}

func TestNoFlagOfAnyCommandIsDropped(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, file := range []string{"true", "false"} { // for --tables-from
		if err := os.WriteFile(file, []byte("t"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	eachCommand(newRootCommand(new(environment)), func(command *cobra.Command) {
		path := strings.Fields(command.CommandPath())[1:]
		if command.Args == nil {
			t.Errorf("%v takes any arguments", path)
		}
		command.Flags().AddFlagSet(command.InheritedFlags())
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			var beside []string
			expect := func(want string, flags ...string) {
				args := slices.Concat(path, beside, flags)
				if got := refusal(t, args...); (got == "") != (want == "") || !strings.Contains(got, want) {
					t.Errorf("%q gave %q, want %q", args, got, want)
				}
			}
			a, b := twoValues(t, flag)
			if other := needed(flag); other != "" {
				expect("no effect without --"+other, a)
				on, off := twoValues(t, command.Flag(other))
				if command.Flag(other).Value.Type() == "bool" {
					expect("no effect without --"+other, a, off)
				}
				beside = []string{on}
				if third := needed(command.Flag(other)); third != "" {
					on, _ = twoValues(t, command.Flag(third))
					beside = append(beside, on)
				}
			}
			expect("", a, "argument", a)
			if _, list := flag.Value.(pflag.SliceValue); list || repeatable(flag) {
				expect("", a, b)
			} else {
				expect("--"+flag.Name+" is given twice", a, "argument", b)
			}
			if mayBeEmpty(flag) {
				expect("", "--"+flag.Name+"=")
			} else {
				expect("--"+flag.Name, "--"+flag.Name+"=")
			}
			if kind := flag.Value.Type(); strings.HasPrefix(kind, "int") || strings.HasPrefix(kind, "uint") {
				expect("no leading zero", "--"+flag.Name+"=010")
			}
			if flag.NoOptDefVal == "" {
				expect("--"+flag.Name, "--"+flag.Name, "--json")
			}
		})
	})
}

func TestAFlagThatAnotherMakesVoidIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, text := range map[string]string{
		"backup --to b --take-over":                     "--repo",
		"restore b --verify-only --prefix p":            "prefix",
		"restore b --verify-only --ready-copies 1":      "ready-copies",
		"restore b --verify-only --source peers":        "source",
		"job resume j --allow-missing-revocations":      "--from",
		"job resume j --without-hold":                   "--from",
		"plan b --nodes 3 --emergency":                  "--disk",
		"inspect b --backup-key k --plaintext":          "plaintext",
		"export --from-disk d --timeout 1s":             "timeout",
		"get t k --raw --json":                          "--raw",
		"scan t --limit 0":                              "--limit",
		"down --dir a --cluster b":                      "different folders",
		"--cluster a jobs --cluster b":                  "twice",
		"init --dir a --replaces b --coordinators h:80": "coordinators",
	} {
		transcribe(t.Context(), t, strings.Fields(line)...).want(exitUsage, text)
	}
	transcribe(t.Context(), t, "version", "--cluster", "c").want(0, "--cluster had no effect")
	transcribe(t.Context(), t, cobra.ShellCompRequestCmd, "restore", "--dry").want(0, "--dry-run")
}

func TestAnErrorIsJSONUnderThatFlag(t *testing.T) {
	for line, status := range map[string]int{"jobs --cluster missing --json": exitFailure, "jobs --fast --json": exitUsage, "restor --json": exitUsage} {
		r := transcribe(t.Context(), t, strings.Fields(line)...).want(status)
		var got struct {
			Error  string `json:"error"`
			Status int    `json:"exit_status"`
		}
		if err := json.Unmarshal([]byte(r.stderr), &got); err != nil || got.Error == "" || got.Status != status || r.stdout != "" {
			t.Errorf("%s printed %q and %q: %v", line, r.stdout, r.stderr, err)
		}
	}
}
