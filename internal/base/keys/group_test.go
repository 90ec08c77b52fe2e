package keys

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestGroup(t *testing.T) {
	longest := "{{" + strings.Repeat("x", maxGroup-4) + "}}"
	for key, want := range map[string]string{
		"{{a}}b": "{{a}}", "{{a}}": "{{a}}", "{{}}b": "{{}}", "{{a}}}b}}": "{{a}}", "{{a}b}}c": "{{a}b}}", longest + "k": longest,
		"": "", "{a}b": "", "{{a}b": "", "x{{a}}": "", `{"a":{"b":1}}`: "", "{{x" + longest[2:]: "",
	} {
		if got := Group([]byte(key)); string(got) != want {
			t.Errorf("the group of %.20q is %.20q", key, got)
		}
	}
}

func TestFilesEndBetweenKeyGroups(t *testing.T) {
	const full = 100 // keys, of one byte each
	for _, largest := range []int{1, full / 4, full, 5 * full} {
		random := rand.New(rand.NewPCG(1, 2))
		var aligner FileAligner
		var size, tied int64 // in the file, and since the last file that ended between groups
		for group := range 1000 {
			for i := range 1 + random.IntN(largest) {
				if aligner.EndsBefore(fmt.Appendf(nil, "{{%04d}}%04d", group, i), size, full) {
					size = 0
				}
				if size == 0 && i == 0 {
					tied = 0
				}
				size, tied = (size+1)%full, tied+1
				if tied > int64(full*3/4+largest) {
					t.Fatalf("with groups of up to %d keys, a restore could not divide %d", largest, tied)
				}
			}
		}
	}
}
