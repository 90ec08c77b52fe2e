package cli

import (
	"bytes"
	"cmp"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
)

// keyRangeFlags limit a command to a range of each table's keys.
type keyRangeFlags struct {
	start, end, prefix string
	data               dataFlags
}

func (f *keyRangeFlags) add(command *cobra.Command, verb string) {
	flags := command.Flags()
	flags.StringVar(&f.prefix, "key-prefix", "", verb+" only keys that begin with this `text`")
	flags.StringVar(&f.start, "key-start", "", verb+" only this `key` and later ones")
	flags.StringVar(&f.end, "key-end", "", verb+" only keys before this `key`")
	flags.BoolVar(&f.data.base64, "base64", false, "keys on the command line are in base64")
	excludes(command, "key-prefix", "key-start", "key-end")
}

// bounds returns the range. An empty bound is the table's edge.
func (f *keyRangeFlags) bounds() (start, end []byte, _ error) {
	start, startErr := f.data.decode("--key-start", f.start)
	end, endErr := f.data.decode("--key-end", f.end)
	prefix, prefixErr := f.data.decode("--key-prefix", f.prefix)
	switch err := cmp.Or(startErr, endErr, prefixErr); {
	case err != nil:
		return nil, nil, err
	case max(len(start), len(end), len(prefix)) > backup.MaxKey:
		return nil, nil, usagef("a key has at most %d bytes", backup.MaxKey)
	case len(prefix) > 0:
		keys := client.Prefix(prefix)
		return keys.Start, keys.End, nil
	case f.data.base64 && len(start)+len(end) == 0:
		return nil, nil, usagef("--base64 needs --key-prefix, --key-start or --key-end")
	case len(end) > 0 && bytes.Compare(start, end) >= 0:
		return nil, nil, usagef("--key-end must come after --key-start")
	}
	return start, end, nil
}
