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
type Selection struct{ Include, Exclude []string }

// Globs is a set of shell-style patterns for table names. "*" matches any text,
// "/" included; "?" one character; "[a-z]" and "[!a-z]" one character in or out
// of a class; and "\" makes the next character plain. A pattern also matches the
// name that it spells, so every table can be named without escaping.
// The zero value matches nothing.
type Globs struct {
	patterns []string // sorted, without repeats
	wild     []wildcard
}

// A wildcard is a pattern that can match more than its own spelling.
type wildcard struct {
	pattern string
	prefix  string // every matching name starts with it
	regexp  *regexp.Regexp
}

// CompileGlobs prepares patterns for matching.
func CompileGlobs(patterns []string) (Globs, error) {
	g := Globs{patterns: slices.Compact(slices.Sorted(slices.Values(patterns)))}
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
		// A pattern with a meaningless class, such as [z-a], can still spell a name.
		if re, err := regexp.Compile(globToRegexp(pattern)); err == nil {
			g.wild = append(g.wild, wildcard{pattern: pattern, prefix: pattern[:special], regexp: re})
		}
	}
	return g, nil
}

// Match reports whether any of the patterns matches name.
func (g Globs) Match(name string) bool {
	if _, found := slices.BinarySearch(g.patterns, name); found {
		return true
	}
	return slices.ContainsFunc(g.wild, func(w wildcard) bool { return w.match(name) })
}

// CheckMatched returns an [ErrNoMatch] error if a pattern matches none of names.
func (g Globs) CheckMatched(names iter.Seq[string]) error {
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
			if unmatched[w.pattern] && w.match(name) {
				delete(unmatched, w.pattern)
			}
		}
	}
	for _, pattern := range g.patterns {
		if unmatched[pattern] {
			return fmt.Errorf("the pattern %q %w", pattern, ErrNoMatch)
		}
	}
	return nil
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

func (w wildcard) match(name string) bool {
	return strings.HasPrefix(name, w.prefix) && w.regexp.MatchString(name)
}

// globToken is an escaped character, a whole class, or any one character.
var globToken = regexp.MustCompile(`(?s)\\.|\[(?:[!^].|[^!^])[^\]]*\]|.`)

func globToRegexp(pattern string) string {
	return `(?s)^` + globToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case token == "*":
			return ".*"
		case token == "?":
			return "."
		case strings.HasPrefix(token, "[!"), strings.HasPrefix(token, "[^"):
			return "[^" + regexp.QuoteMeta(token[2:len(token)-1]) + "]"
		case len(token) > 1 && token[0] == '[':
			return "[" + regexp.QuoteMeta(token[1:len(token)-1]) + "]"
		case len(token) > 1 && token[0] == '\\':
			return regexp.QuoteMeta(token[1:])
		}
		return regexp.QuoteMeta(token)
	}) + `$`
}
