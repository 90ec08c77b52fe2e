// Package cli is the longshore command line, with one file for each command.
//
// Results go to stdout, and progress and logs to stderr. The exit status is 0 for success, 1 for
// failure and 2 for bad usage. A crash ends the process with SIGABRT.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// Main runs the process's command line and returns its exit status. The first interrupt cancels the
// command's context, and a second ends the process. A closing terminal only cancels it, since that may signal twice.
func Main() int {
	// A panic would exit with status 2, which service managers are told means bad usage and no
	// restart. This makes it end the process with SIGABRT instead.
	debug.SetTraceback("crash")
	limits.FitRuntime()
	ctx := context.Background()
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit status.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	env := &environment{stdin: stdin, stdout: stdout, stderr: stderr, dial: dialOf(ctx)}
	return env.execute(ctx, newRootCommand(env), args)
}

func (env *environment) execute(ctx context.Context, root *cobra.Command, args []string) int {
	root.SetArgs(append([]string{}, args...)) // Given nil, cobra would read os.Args.
	root.SetIn(env.stdin)
	root.SetOut(env.stdout)
	root.SetErr(env.stderr)
	root.InitDefaultCompletionCmd()
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if command.DisableFlagParsing { // a shell asks how to complete a line
			return nil
		}
		if err := checkFlags(command.Flags(), args); err != nil {
			return err
		}
		return resolveFolders(command.Flags())
	}
	started := false
	noteStart(root, &started)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		// This is no refusal, since a wrapper may add the flag to every command.
		if started && env.cluster != "" && !env.usesCluster {
			env.logf("Note: this command used no cluster, so --cluster had no effect.")
		}
		return 0
	}
	status := exitFailure
	if _, usage := errors.AsType[usageError](err); usage || !started {
		status = exitUsage
	}
	if !started { // cobra indents its suggestions with tabs, which would be shown as escapes
		err = errors.New(strings.TrimSpace(strings.ReplaceAll(err.Error(), "\n\t", "\n  ")))
	}
	// Parsing stops at a bad flag, and so may not have reached --json.
	if env.json || !started && slices.Contains(args, "--json") {
		_ = writeJSON(env.stderr, object{{"error", describe(err)}, {"exit_status", status}})
		return status
	}
	env.logf("longshore: %s", describe(err))
	if status == exitUsage {
		env.logf("Run `%s --help` for usage and examples.", command.CommandPath())
	}
	return status
}

// noteStart sets started when a command's own code begins: any earlier error is bad usage. It also
// makes the refusal of wrong arguments, or of an unknown subcommand, say what is expected.
func noteStart(command *cobra.Command, started *bool) {
	if check := command.Args; check != nil {
		command.Args = func(command *cobra.Command, args []string) error {
			if check(command, args) == nil {
				return nil
			}
			return usagef("got %s, but the usage is `%s`", counted(len(args), "argument"), command.UseLine())
		}
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			*started = true
			return run(command, args)
		}
	} else if command.HasParent() && command.HasSubCommands() {
		command.RunE = needSubcommand
	}
	for _, child := range command.Commands() {
		noteStart(child, started)
	}
}

func needSubcommand(command *cobra.Command, args []string) error {
	var names []string
	for _, child := range command.Commands() {
		if child.IsAvailableCommand() {
			names = append(names, child.Name())
		}
	}
	if len(args) > 0 {
		return usagef("unknown command %q: `%s` takes one of %s", args[0], command.CommandPath(), strings.Join(names, ", "))
	}
	return usagef("`%s` takes one of %s", command.CommandPath(), strings.Join(names, ", "))
}

// usageError is an error in the command line itself.
type usageError struct{ error }

// usagef returns an error that makes the exit status 2.
func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

var grpcPrefix = regexp.MustCompile(`rpc error: code = \w+ desc = `)

// describe returns an error's text for people: without gRPC's framing, and safe for a terminal.
func describe(err error) string {
	lines := strings.Split(grpcPrefix.ReplaceAllString(err.Error(), ""), "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}
