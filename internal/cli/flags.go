package cli

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/longshore-db/longshore/internal/base/fspath"
)

// No command drops a flag in silence. Unless its help says otherwise, a flag has one value, which is not empty.
// The rules are read from the help, so that the two cannot differ:
//
//	"repeatable"        it may have several values
//	"may be empty"      its value may be empty
//	"with --other, ..." it has an effect only beside that flag
//	"`folder`"          its value is a folder's path
//
// Flags that make each other void are declared with [excludes].

var (
	neededFlag  = regexp.MustCompile(`^with --([a-z-]+)`)
	integerType = regexp.MustCompile(`^u?int\d*$`)
	// otherBase matches what pflag would read as octal, binary or hexadecimal.
	otherBase = regexp.MustCompile(`^[+-]?0.`)
)

func repeatable(flag *pflag.Flag) bool { return strings.Contains(flag.Usage, "repeatable") }
func mayBeEmpty(flag *pflag.Flag) bool { return strings.Contains(flag.Usage, "may be empty") }

// needed returns the name of the flag without which this one has no effect, or "".
func needed(flag *pflag.Flag) string {
	if match := neededFlag.FindStringSubmatch(flag.Usage); match != nil {
		return match[1]
	}
	return ""
}

// checkFlags refuses a command line, which flags has parsed, if any part of it would be dropped or misread.
func checkFlags(flags *pflag.FlagSet, args []string) error {
	again := pflag.NewFlagSet("", pflag.ContinueOnError)
	again.AddFlagSet(flags)
	values := map[*pflag.Flag]string{}
	return again.ParseAll(args, func(flag *pflag.Flag, value string) error {
		earlier, repeated := values[flag]
		values[flag] = value
		switch other := needed(flag); {
		case flagIn(flags, value) != nil && !slices.Contains(args, "--"+flag.Name+"="+value):
			// An empty variable makes this of `--id $ID --dry-run`, and the command would then run for real.
			return usagef("--%s lacks its value, as %s is another flag; if that is the value, write --%[1]s=%[2]s", flag.Name, value)
		case value == "" && !mayBeEmpty(flag):
			return usagef("--%s is empty; give it a value, or leave it out", flag.Name)
		case integerType.MatchString(flag.Value.Type()) && otherBase.MatchString(value):
			return usagef("--%s takes a decimal number with no leading zero, not %s", flag.Name, value)
		case repeated && value != earlier && !repeatable(flag):
			return usagef("--%s is given twice, and takes only one value", flag.Name)
		case other != "" && isOn(flag) && !isOn(flags.Lookup(other)):
			return usagef("--%s has no effect without --%s", flag.Name, other)
		}
		return nil
	})
}

// isOn reports whether a flag was given, other than as --name=false.
func isOn(flag *pflag.Flag) bool {
	return flag.Changed && (flag.Value.Type() != "bool" || flag.Value.String() == "true")
}

// flagIn returns the flag that a word of a command line names, or nil.
func flagIn(flags *pflag.FlagSet, word string) *pflag.Flag {
	word, _, _ = strings.Cut(word, "=")
	if name, long := strings.CutPrefix(word, "--"); long {
		return flags.Lookup(name)
	}
	if len(word) == 2 && word[0] == '-' {
		return flags.ShorthandLookup(word[1:])
	}
	return nil
}

// excludes declares that one flag makes each of the others void.
func excludes(command *cobra.Command, name string, others ...string) {
	for _, other := range others {
		command.MarkFlagsMutuallyExclusive(name, other)
	}
}

// resolveFolders takes ".." out of every flag whose help calls its value a folder, since paths are joined to those.
func resolveFolders(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(flag); kind != "folder" || err != nil {
			return
		}
		paths := []string{flag.Value.String()}
		if repeated, ok := flag.Value.(pflag.SliceValue); ok {
			paths, err = repeated.GetSlice(), repeated.Replace(nil)
		}
		for _, path := range paths {
			resolved, failure := fspath.ResolveParents(path)
			if failure != nil {
				err = usagef("--%s: %v", flag.Name, failure)
				return
			}
			err = errors.Join(err, flag.Value.Set(resolved))
		}
	})
	return err
}
