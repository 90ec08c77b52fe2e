package history

import (
	"slices"
	"testing"
)

func TestPartOfAGroupIsNoticed(t *testing.T) {
	submit := Event{Op: Submit, Call: 1, Return: 2, Job: "j", Value: "j", Tables: []string{"a/1", "a/2", "b/1"}, Outcome: OK,
		Diff: map[string]string{"a/1": "a", "a/2": "a", "b/1": "b"}}
	open := Event{Op: Get, Call: 4, Return: 6, Table: "a/1", Value: Original, Outcome: OK}
	listing := func(a2 string) Event {
		return Event{Op: List, Call: 3, Return: 9, Outcome: OK, Diff: map[string]string{"a/1": "ready", "a/2": a2, "b/1": "restoring"}}
	}
	for name, c := range map[string]struct {
		then    Event
		partial bool
	}{
		"a hidden table of another group": {Event{Op: Get, Call: 7, Return: 8, Table: "b/1", Outcome: Restoring}, false},
		"a read that began earlier":       {Event{Op: Get, Call: 5, Return: 8, Table: "a/2", Outcome: Restoring}, false},
		"a listing of the whole group":    {listing("ready"), false},
		"a hidden table of the group":     {Event{Op: Get, Call: 7, Return: 8, Table: "a/2", Outcome: Restoring}, true},
		"a table that a cancel removed":   {Event{Op: Get, Call: 7, Return: 8, Table: "a/2", Outcome: NoTable}, true},
		"a listing of half the group":     {listing("restoring"), true},
	} {
		found := Check([]Event{submit, open, c.then})
		if slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == "groups" }) != c.partial {
			t.Errorf("%s gave %v", name, found)
		}
	}
}
