package cli

import (
	"strings"

	"github.com/spf13/pflag"
)

// checkNoFlagIsAValue refuses a command line in which one flag was taken as another's value. That is what an empty
// variable makes of `--id $ID --dry-run`, and the command would then run for real.
func checkNoFlagIsAValue(flags *pflag.FlagSet, args []string) error {
	for i := 0; i+1 < len(args) && args[i] != "--"; i++ {
		flag := flagIn(flags, args[i])
		if flag == nil || flag.NoOptDefVal != "" || strings.Contains(args[i], "=") {
			continue
		}
		if i++; flagIn(flags, args[i]) != nil {
			return usagef("--%s lacks its value, as %s is another flag; if that is the value, write --%[1]s=%[2]s", flag.Name, args[i])
		}
	}
	return nil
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
