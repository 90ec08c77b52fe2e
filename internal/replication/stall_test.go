package replication

import "testing"

func TestASlowDiskIsStalledOnlyUntilItsPaceIsKnown(t *testing.T) {
	w := &waits{began: map[int64]int{}}
	stalledAt := func(began, took int64) bool {
		w.add(began, 1)
		defer w.end(began, began+took)
		return w.stalled(began + took)
	}
	for _, step := range []struct {
		what        string
		began, took int64
		want        bool
	}{
		{"a quick write", 0, 1, false},
		{"the first slow write", 10, 12, true},
		{"another as slow", 30, 12, false},
		{"one far slower", 50, 100, true},
		{"one past all patience", 150, mostPatience + 1, true},
		{"a slow one long afterwards", 1000, 12, true},
	} {
		if got := stalledAt(step.began, step.took); got != step.want {
			t.Errorf("%s: stalled is %v", step.what, got)
		}
	}
}
