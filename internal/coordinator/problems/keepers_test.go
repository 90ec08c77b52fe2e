package problems

import (
	"fmt"
	"testing"
)

func TestKeepersAreNamedOnlyIfTheCatalogWaitsOrTheirDisksAreLost(t *testing.T) {
	for want, keepers := range map[string]Keepers{
		"[][][][]":        {Late: []string{"n1"}},
		"[][][n1 n2][]":   {Late: []string{"n1", "n2"}, TooFew: true},
		"[][][][n1]":      {Lost: []string{"n1"}},
		"[cluster][][][]": {NoCatalog: true},
	} {
		got := ""
		for _, c := range keeperChecks {
			got += fmt.Sprint(c.run(Facts{Keepers: keepers}).Subjects)
		}
		if got != want {
			t.Errorf("%+v names %s, not %s", keepers, got, want)
		}
	}
}
