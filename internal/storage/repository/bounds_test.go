package repository_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAnOddOrLargeEntryCountsAsDamaged(t *testing.T) {
	const early, late = "20200101-000000.000-00000000", "20200102-000000.000-00000000"
	edits := map[string]func(map[string]any){
		"an id aside":        func(h map[string]any) { h["aside"] = []string{"2020"} },
		"aside out of order": func(h map[string]any) { h["aside"] = []string{late, early} },
		"a term's after":     func(h map[string]any) { lastTerm(h)["after"] = "2020" },
		"a replaced term":    func(h map[string]any) { h["rejected"] = []any{map[string]any{"newest": "2020"}} },
		"many terms":         func(h map[string]any) { h["rejected"] = slices.Repeat([]any{map[string]any{}}, 70_000) },
		"a long text":        func(h map[string]any) { lastTerm(h)["job"] = strings.Repeat("j", 32<<20) },
	}
	for _, field := range []string{"newest", "highest", "copied", "previous"} {
		edits[field] = func(h map[string]any) { h[field] = "20200101" }
	}
	for name, edit := range edits {
		s := newStore()
		newCluster(t, "a").add(s)
		forge(t, s, edit)
		if _, err := repository.ReadState(t.Context(), s); !errors.Is(err, repository.ErrHistory) || !strings.Contains(err.Error(), "history/0000") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestANoticeThatIsTooLongToKeepNamesEverything(t *testing.T) {
	for lines, refused := range map[int]bool{1000: false, 2_000_000: true} {
		s := newStore()
		newCluster(t, "a").add(s)
		must(0, s.Put(t.Context(), "holds/prune-00000000000000aa-0", bytes.NewReader(bytes.Repeat([]byte("data/x\n"), lines))))
		if _, err := newCluster(t, "b").addPoint(s, true); errors.Is(err, repository.ErrPruning) != refused || !refused && err != nil {
			t.Errorf("beside a notice of %d lines, a take-over gave %v", lines, err)
		}
	}
}
