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
