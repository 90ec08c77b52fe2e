// Package units reads and writes sizes, rates and lists as people do: 64MiB, 10MB/s, "a, b and 7 more".
package units

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize reads a number of bytes, such as 4096, 64MiB or 1.5GB.
func ParseSize(text string) (int64, error) {
	n, ok := parse(text)
	if !ok {
		return 0, fmt.Errorf("%q is not a size: write one like 64MiB or 4GB", text)
	}
	return n, nil
}

// ParseRate reads bytes a second, such as 10MB/s. The "/s" may be left out.
func ParseRate(text string) (int64, error) {
	n, ok := parse(strings.TrimSuffix(strings.TrimSpace(text), "/s"))
	if !ok {
		return 0, fmt.Errorf("%q is not a rate: write one like 10MB/s", text)
	}
	return n, nil
}

func parse(text string) (int64, bool) {
	n, err := humanize.ParseBytes(strings.TrimSpace(text))
	// A comma is a decimal point to some and a separator to others. Zero often means "no limit",
	// so a fraction of a byte must not round to it.
	ambiguous := strings.Contains(text, ",") || (n == 0 && strings.ContainsAny(text, "123456789"))
	return int64(n), err == nil && n <= math.MaxInt64 && !ambiguous
}

// Size writes bytes in decimal units, such as "1.50 GB".
func Size(bytes int64) string { return signed(bytes, humanize.BytesN) }

// BinarySize writes bytes in binary units, such as "256 MiB".
func BinarySize(bytes int64) string { return signed(bytes, humanize.IBytesN) }

func signed(bytes int64, format func(uint64, int) string) string {
	const digits = 3
	if bytes < 0 {
		return "-" + format(uint64(-bytes), digits)
	}
	return format(uint64(bytes), digits)
}

// Rate writes bytes a second, such as "10.0 MB/s".
func Rate[N int | int64 | float64](bytesPerSecond N) string {
	return Size(int64(bytesPerSecond)) + "/s"
}

// Count writes a number with separators, such as "64,000".
func Count[N int | int32 | int64 | uint32 | uint64](n N) string { return humanize.Comma(int64(n)) }

// Some lists the first few names, and counts the rest.
func Some(names []string) string { return SomeOf(names, len(names)) }

// SomeOf is Some for the start of a list of count names.
func SomeOf(names []string, count int) string {
	const few = 5
	if names = names[:min(few, len(names))]; count > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), count-len(names))
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

// FirstTrouble quotes the trouble of the first node by name, and says which nodes have that one and which have
// another. The map must not be empty.
func FirstTrouble(byNode map[string]string) string {
	nodes := slices.Sorted(maps.Keys(byNode))
	trouble := byNode[nodes[0]]
	var same, others []string
	for _, node := range nodes {
		if byNode[node] == trouble {
			same = append(same, node)
		} else {
			others = append(others, node)
		}
	}
	if len(others) == 0 {
		return fmt.Sprintf("%s (on %s)", trouble, Some(same))
	}
	return fmt.Sprintf("%s (on %s; also held up: %s)", trouble, Some(same), Some(others))
}

// SizeFlag is a size as a command-line flag: flags.Var((*units.SizeFlag)(&size), ...).
type SizeFlag int64

// Set implements pflag.Value.
func (f *SizeFlag) Set(text string) error {
	n, err := ParseSize(text)
	*f = SizeFlag(n)
	return err
}

func (f *SizeFlag) String() string {
	switch {
	case *f == 0:
		return "0"
	case *f%1000 == 0:
		return Size(int64(*f))
	}
	return BinarySize(int64(*f))
}

// Type implements pflag.Value.
func (*SizeFlag) Type() string { return "size" }

// RateFlag is a rate in bytes a second as a command-line flag.
type RateFlag int64

// Set implements pflag.Value.
func (f *RateFlag) Set(text string) error {
	n, err := ParseRate(text)
	*f = RateFlag(n)
	return err
}

func (f *RateFlag) String() string {
	if *f == 0 {
		return "0"
	}
	return Rate(int64(*f))
}

// Type implements pflag.Value.
func (*RateFlag) Type() string { return "rate" }
