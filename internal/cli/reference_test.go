package cli

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

var updateReference = flag.Bool("update", false, "write docs/commands.md from the commands' help")

// repeatedHelp matches the parts of a command's help that every command has.
var repeatedHelp = regexp.MustCompile(`(?m)^ +-h, --help .*\n|^Global Flags:\n(?: .*\n)+\n?|^Use "longshore.* --help" for .*\n?`)

// reference returns the help of every command as one page. It leaves out the commands under `lab`.
func reference(t *testing.T) string {
	var page, help bytes.Buffer
	page.WriteString("# Commands\n\nThis is the output of `longshore COMMAND --help`. Every command also takes `--cluster` and `--json`.\n" +
		"[The lab](../internal/lab/README.md) has a page of its own. To change this page, edit the help and run `go test ./internal/cli -run Reference -update`.\n")
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		help.Reset()
		command.SetOut(&help)
		if err := command.Help(); err != nil {
			t.Fatal(err)
		}
		text := strings.ReplaceAll(repeatedHelp.ReplaceAllString(help.String(), ""), "Flags:\n\n", "")
		fmt.Fprintf(&page, "\n## %s\n\n```text\n%s\n```\n", command.CommandPath(), strings.TrimSpace(text))
		for _, child := range command.Commands() {
			if !child.Hidden && command.Name() != "lab" {
				visit(child)
			}
		}
	}
	visit(newRootCommand(&environment{}))
	return page.String()
}

func TestTheReferenceIsTheCommandsHelp(t *testing.T) {
	const path = "../../docs/commands.md"
	want := reference(t)
	if *updateReference {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("docs/commands.md differs from the commands' help (%v): run `go test ./internal/cli -run Reference -update`", err)
	}
}
