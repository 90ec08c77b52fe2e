package cli

import (
	"slices"
	"strings"
	"testing"
)

func TestAListOfNamesReadsTheSameHoweverItWasSaved(t *testing.T) {
	for _, text := range []string{
		"a b\nc*", "a b\nc*\n", "\xef\xbb\xbfa b\r\n\r\n \r\nc*\r\n", "a b\rc*\r", "\xff\xfea\x00 \x00b\x00\r\x00\n\x00c\x00*\x00",
	} {
		if got, err := readNames(strings.NewReader(text)); err != nil || !slices.Equal(got, []string{"a b", `c\*`}) {
			t.Errorf("%q gave %q and %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"": "no table", "\n \n": "no table", "a\nb\xff": "line 2", strings.Repeat("a\n", maxNamesFile): "larger than",
	} {
		if _, err := readNames(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q gave %v", text, err)
		}
	}
}
