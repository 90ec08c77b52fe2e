package backup

import (
	"math/rand/v2"
	"regexp"
	"testing"
)

func TestAPatternMatchesAsIfAllOfItWereCompiled(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(1, 0)), []rune(`aaé*?[]\\!-`)
	text := func(most int) (text string) {
		for range 1 + random.IntN(most) {
			text += string(alphabet[random.IntN(len(alphabet))])
		}
		return text
	}
	for range 3000 {
		pattern := text(6)
		globs, err := CompileGlobs([]string{pattern})
		if err != nil {
			t.Fatal(err)
		}
		whole, _ := regexp.Compile(globToRegexp(pattern))
		for range 100 {
			if name := text(3); globs.Match(name) != (name == pattern || whole != nil && whole.MatchString(name)) {
				t.Fatalf("%q on %q gives %v", pattern, name, globs.Match(name))
			}
		}
	}
}

func TestANameWithoutAPatternsTextCostsNoRegularExpression(t *testing.T) {
	globs, err := CompileGlobs([]string{"db?/*_log"})
	if err != nil {
		t.Fatal(err)
	}
	globs.wild[0].rest = regexp.MustCompile("") // so that any use of it shows
	if globs.Match("db1/orders") || !globs.Match("db1/orders_log") {
		t.Error("the regular expression is not run for just the names with _log")
	}
}
