package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
)

// maxNamesFile bounds the file of --tables-from, since a job's record holds its selection.
const maxNamesFile = 1 << 20

// addTablesFlags adds --tables and --tables-from, which both add to patterns. Their help begins with what.
func addTablesFlags(command *cobra.Command, patterns *[]string, what string) {
	command.Flags().Func("tables", what+" that match this `glob` (repeatable)", func(pattern string) error {
		*patterns = append(*patterns, pattern)
		return nil
	})
	command.Flags().Func("tables-from", what+" named in this `file`, one a line (repeatable)", func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		named, err := readNames(file)
		*patterns = append(*patterns, named...)
		return err
	})
}

// readNames returns a pattern for exactly the name on each line that is not blank. It refuses a list without
// names, since no patterns would select every table.
func readNames(r io.Reader) (patterns []string, _ error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxNamesFile+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxNamesFile {
		return nil, fmt.Errorf("the file is larger than %s; use --tables with a glob, or divide it", units.BinarySize(maxNamesFile))
	}
	for i, name := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		if strings.TrimSpace(name) == "" {
			continue
		}
		if err := backup.CheckTableName(name); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		patterns = append(patterns, backup.QuoteGlob(name))
	}
	if len(patterns) == 0 {
		return nil, errors.New("the file names no table")
	}
	return patterns, nil
}
