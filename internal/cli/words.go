package cli

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
)

// counted writes "1 table" or "64,000 tables".
func counted[N int | int32 | int64 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return units.Count(n) + " " + noun + "s"
}

// span writes a length of time as "0.4s", "12s", "3m05s" or "2h10m".
func span(seconds float64) string {
	whole := time.Duration(seconds * float64(time.Second)).Round(time.Second)
	switch {
	case seconds < 9.95:
		return fmt.Sprintf("%.1fs", seconds)
	case whole < time.Minute:
		return whole.String()
	case whole < time.Hour:
		return fmt.Sprintf("%dm%02ds", whole/time.Minute, whole%time.Minute/time.Second)
	}
	return fmt.Sprintf("%dh%02dm", whole/time.Hour, whole%time.Hour/time.Minute)
}

var plainWord = regexp.MustCompile(`^[\w./:@+=,-]+$`)

// shellWord writes text as one word of a command that the user may paste.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(printable(text), "'", `'\''`) + "'"
}
