package backup

import (
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// A Selection picks the tables that match some Include pattern (all of them, if
// there is none) and no Exclude pattern.
type Selection struct {
	Include, Exclude []string
	// Lenient allows patterns that match nothing, as long as some table is picked.
	Lenient bool
}

// Matcher returns the test of whether the selection picks a table.
func (s Selection) Matcher() (func(table string) bool, error) {
	include, err := CompileGlobs(s.Include)
	if err != nil {
		return nil, err
	}
	exclude, err := CompileGlobs(s.Exclude)
	return func(table string) bool { return (len(s.Include) == 0 || include.Match(table)) && !exclude.Match(table) }, err
}

// Globs is a set of shell-style patterns for table names. "*" matches any text,
// "/" included; "?" one character; "[a-z]" and "[!a-z]" one character in or out
// of a class; and "\" makes the next character plain, in a class too. A pattern also matches the
// name that it spells. If it then matches another name too, it is ambiguous;
// see [Globs.CheckUnambiguous].
// The zero value matches nothing.
type Globs struct {
	patterns []string // sorted, without repeats
	wild     []wildcard
	proceed  func() bool // see Interruptible
}

// A wildcard is a pattern that can match more than its own spelling.
type wildcard struct {
	pattern string
	prefix  string // every matching name starts with it
	head    string // what the pattern spells before its WildPart
	needle  string // what follows the head in a matching name has it, which is far quicker to test than rest
	rest    *regexp.Regexp
}

// WildPart returns a pattern from its first unescaped "*", "?" or "[" on. Only that part is costly to compile and to match,
// and patterns in which it is the same share the compiled form.
func WildPart(pattern string) string {
	for i := 0; i < len(pattern); i++ {
		switch pattern[i] {
		case '\\':
			i++
		case '*', '?', '[':
			return pattern[i:]
		}
	}
	return ""
}

// CompileGlobs prepares patterns for matching. It refuses named classes such as "[[:alpha:]]",
// whose members depend on a shell's locale.
func CompileGlobs(patterns []string) (Globs, error) {
	g := Globs{patterns: slices.Compact(slices.Sorted(slices.Values(patterns)))}
	compiled, needles := map[string]*regexp.Regexp{}, map[string]string{}
	for _, pattern := range g.patterns {
		if pattern == "" {
			return Globs{}, errors.New(`a table pattern is empty; use "*" for every table`)
		}
		if !utf8.ValidString(pattern) {
			return Globs{}, fmt.Errorf("the table pattern %q is not UTF-8", pattern)
		}
		special := strings.IndexAny(pattern, `*?[\`)
		if special < 0 {
			continue
		}
		part := WildPart(pattern)
		rest, known := compiled[part]
		if !known {
			if slices.ContainsFunc(globToken.FindAllString(part, -1), namedClass.MatchString) {
				return Globs{}, fmt.Errorf("the table pattern %q has a named class, which is not supported: list the characters, "+
					"as in [0-9] or [A-Za-z], or write %s for a table of that name", pattern, QuoteGlob(pattern))
			}
			rest, _ = regexp.Compile(globToRegexp(part)) // a pattern with a meaningless class, such as [z-a], can still spell a name
			compiled[part], needles[part] = rest, longestText(part)
		}
		if rest != nil {
			head := unescape(strings.TrimSuffix(pattern, part))
			g.wild = append(g.wild, wildcard{pattern: pattern, prefix: pattern[:special], head: head, needle: needles[part], rest: rest})
		}
	}
	return g, nil
}

// longestText returns the longest run of plain characters in a pattern.
func longestText(pattern string) (longest string) {
	start := 0
	for _, token := range globToken.FindAllStringIndex(pattern, -1) {
		// A regular expression takes any byte that is not UTF-8 for U+FFFD.
		if strings.ContainsAny(pattern[token[0]:token[1]], "*?[\\\ufffd") {
			start = token[1]
		} else if token[1]-start > len(longest) {
			longest = pattern[start:token[1]]
		}
	}
	return longest
}

// unescape returns the text that a pattern without wildcards matches. A last "\" stands for itself.
func unescape(pattern string) string {
	text := make([]byte, 0, len(pattern))
	for i := 0; i < len(pattern); i++ {
		if pattern[i] == '\\' && i+1 < len(pattern) {
			i++
		}
		text = append(text, pattern[i])
	}
	return string(text)
}

// Match reports whether any of the patterns matches name.
func (g Globs) Match(name string) bool {
	return g.spells(name) || slices.ContainsFunc(g.wild, func(w wildcard) bool { return g.match(w, name) })
}

// Matching yields the patterns that match name. One may come twice.
func (g Globs) Matching(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if g.spells(name) && !yield(name) {
			return
		}
		for _, w := range g.wild {
			if g.match(w, name) && !yield(w.pattern) {
				return
			}
		}
	}
}

// spells reports whether name is itself one of the patterns.
func (g Globs) spells(name string) bool {
	_, found := slices.BinarySearch(g.patterns, name)
	return found
}

// ErrAmbiguous marks a pattern that is one table's exact name and also matches another table.
var ErrAmbiguous = errors.New("is ambiguous")

// QuoteGlob returns a pattern that has no wildcards and matches name.
func QuoteGlob(name string) string { return globQuoter.Replace(name) }

var globQuoter = strings.NewReplacer(`*`, `\*`, `?`, `\?`, `[`, `\[`, `]`, `\]`, `\`, `\\`)

// CheckUnambiguous returns an [ErrAmbiguous] error if a pattern is the exact name of one table and
// also matches another, unless that other is named exactly too. Either reading could surprise the
// user, so neither is chosen. exists reports whether a name is among names, which are read only
// for a pattern that it accepts.
func (g Globs) CheckUnambiguous(exists func(name string) bool, names iter.Seq[string]) error {
	for _, w := range g.wild {
		if !exists(w.pattern) {
			continue
		}
		for name := range names {
			if g.match(w, name) && !g.spells(name) {
				return fmt.Errorf("the pattern %q %w (write %s for that table alone): it is a table's name, and also matches %q",
					w.pattern, ErrAmbiguous, QuoteGlob(w.pattern), name)
			}
		}
	}
	return nil
}

// CheckMatched returns an [ErrNoMatch] error if a pattern matches none of names, and an
// [ErrAmbiguous] error if one is ambiguous among them. It may read names more than once.
func (g Globs) CheckMatched(names iter.Seq[string]) error {
	if len(g.wild) > 0 {
		spelled := map[string]bool{}
		for name := range names {
			if g.spells(name) {
				spelled[name] = true
			}
		}
		if err := g.CheckUnambiguous(func(name string) bool { return spelled[name] }, names); err != nil {
			return err
		}
	}
	unmatched := make(map[string]bool, len(g.patterns))
	for _, pattern := range g.patterns {
		unmatched[pattern] = true
	}
	for name := range names {
		if len(unmatched) == 0 {
			break
		}
		delete(unmatched, name)
		for _, w := range g.wild {
			if unmatched[w.pattern] && g.match(w, name) {
				delete(unmatched, w.pattern)
			}
		}
	}
	for _, pattern := range g.patterns {
		if unmatched[pattern] {
			return NoMatchError{pattern}
		}
	}
	return nil
}

// A NoMatchError is an [ErrNoMatch] error about one pattern.
type NoMatchError struct{ Pattern string }

func (e NoMatchError) Error() string { return fmt.Sprintf("the pattern %q %v", e.Pattern, ErrNoMatch) }
func (NoMatchError) Unwrap() error   { return ErrNoMatch }

// WildcardUnder reports whether a pattern with a wildcard could match a name that begins with prefix.
func (g Globs) WildcardUnder(prefix string) bool {
	return slices.ContainsFunc(g.wild, func(w wildcard) bool {
		return strings.HasPrefix(w.prefix, prefix) || strings.HasPrefix(prefix, w.prefix)
	})
}

// mayMatchBetween reports whether a name from first to last, inclusive, could match.
func (g Globs) mayMatchBetween(first, last string) bool {
	if i, _ := slices.BinarySearch(g.patterns, first); i < len(g.patterns) && g.patterns[i] <= last {
		return true
	}
	return slices.ContainsFunc(g.wild, func(w wildcard) bool {
		return w.prefix <= last && (first <= w.prefix || strings.HasPrefix(first, w.prefix))
	})
}

// Interruptible returns globs that call proceed before they test a name against a pattern's wildcards, which
// is all that can take long. If it returns false they skip that test, and their answers then mean nothing.
func (g Globs) Interruptible(proceed func() bool) Globs {
	g.proceed = proceed
	return g
}

func (g Globs) match(w wildcard, name string) bool {
	rest, ok := strings.CutPrefix(name, w.head)
	return ok && (g.proceed == nil || g.proceed()) && strings.Contains(rest, w.needle) && w.rest.MatchString(rest)
}

var (
	// globToken is an escaped character, a whole class, or any one character. A "]" that comes first
	// in a class is one of its members.
	globToken = regexp.MustCompile(`(?s)\\.|\[(?:[!^](?:\\.|[^\\])|\\.|[^!^\\])(?:\\.|[^\]\\])*\]|.`)
	// namedClass matches a globToken that ends in one of POSIX's [:digit:], [=a=] and [.a.].
	namedClass = regexp.MustCompile(`(?s)^\[(?:\\.|[^\\])*\[(?::.+:|=.+=|\..+\.)\]$`)
	// classToken is one character of a class, escaped or not.
	classToken = regexp.MustCompile(`(?s)\\?.`)
)

// classToRegexp translates what stands between a class's brackets.
func classToRegexp(body string) string {
	return classToken.ReplaceAllStringFunc(body, func(token string) string {
		if token == "-" {
			return token
		}
		char, _ := utf8.DecodeLastRuneInString(token)
		return fmt.Sprintf(`\x{%x}`, char)
	})
}

func globToRegexp(pattern string) string {
	return `(?s)^` + globToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case token == "*":
			return ".*"
		case token == "?":
			return "."
		case strings.HasPrefix(token, "[!"), strings.HasPrefix(token, "[^"):
			return "[^" + classToRegexp(token[2:len(token)-1]) + "]"
		case len(token) > 1 && token[0] == '[':
			return "[" + classToRegexp(token[1:len(token)-1]) + "]"
		case len(token) > 1 && token[0] == '\\':
			return regexp.QuoteMeta(token[1:])
		}
		return regexp.QuoteMeta(token)
	}) + `$`
}
