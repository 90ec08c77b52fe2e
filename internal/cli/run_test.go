package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestBadUsageExitsWithTwo(t *testing.T) {
	t.Setenv(clusterVariable, "")
	t.Chdir(t.TempDir())
	for line, text := range map[string]string{
		"restor":  "this?\n  restore",
		"restore": "URL",
		"restore /b --replace --id --dry-run --cluster c": "--id lacks its value",
		"backup --to /b --id --cluster=c":                 "--id lacks its value",
		"restore /b --fast":                               "--fast",
		"restore /b --shard-size big":                     "64MiB",
		"restore /b --source moon":                        "auto, store or peers",
		"restore /b --report missing/r --cluster c":       "missing/r",
		"restore ftp://b --cluster c":                     "s3://",
		"jobs":                                            clusterVariable,
		"job":                                             "wait",
		"job stop x":                                      `"stop"`,
		"job limit x quick":                               "10MB/s",
		"up --dir d --nodes 0":                            "--nodes",
		"up":                                              "--dir",
		"init --dir d --coordinators a,b,c":               "HOST:PORT",
		"cert issue --role root --to d":                   "client, monitor, operator, node or coordinator",
		"recover":                                         "--gone",
	} {
		t.Run(line, func(t *testing.T) {
			if r := transcribe(t.Context(), t, strings.Fields(line)...).want(exitUsage, text); r.stdout != "" {
				t.Errorf("stdout is %q", r.stdout)
			}
		})
	}
	transcribe(t.Context(), t, "jobs", "--cluster", "missing").want(exitFailure, "not a cluster folder")
	transcribe(t.Context(), t, "down", "--dir", "missing").want(exitFailure, "no local cluster")
}

func TestHelpEndsInExamples(t *testing.T) {
	var check func(*cobra.Command)
	check = func(command *cobra.Command) {
		help := transcribe(t.Context(), t, append(strings.Fields(command.CommandPath())[1:], "--help")...).want(0).stdout
		if command.Example == "" || !strings.HasSuffix(help, command.Example+"\n") {
			t.Errorf("the help of `%s` does not end in examples", command.CommandPath())
		}
		for _, child := range command.Commands() {
			if !child.Hidden {
				check(child)
			}
		}
	}
	check(newRootCommand(new(environment)))
	transcribe(t.Context(), t, "completion", "bash").want(0, "__longshore_")
	transcribe(t.Context(), t, "version").want(0, "longshore ")
}

func TestPrintable(t *testing.T) {
	for text, want := range map[string]string{
		`naïve "表" \ 👨‍👩‍👧`: `naïve "表" \ 👨‍👩‍👧`,
		"a\tb\n\x1b[0m\x7f": `a\tb\n\x1b[0m\x7f`,
		"\xff\u009b\u202e":  `\xff\u009b\u202e`,
	} {
		if got := printable(text); got != want {
			t.Errorf("printable(%q) = %q, want %q", text, got, want)
		}
	}
}
