package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLimit bounds the search of one key's history. Running out of it fails the check.
const searchLimit = time.Minute

// register returns the model of the key that has these events.
//
// The search leaves out writes of unknown outcome whose values nobody read, as each would double its work. But one may be
// why a condition failed. So the model lets a failed condition apply one of those that had begun by its return.
func register(events []Event) porcupine.Model {
	type state struct {
		value  string
		unread int // how many such writes have been applied
	}
	var unread []time.Duration // their calls
	read := firstReads(events)
	for _, e := range events {
		if _, seen := read[e.Value]; e.Outcome == Unknown && !seen {
			unread = append(unread, e.Call)
		}
	}
	slices.Sort(unread)
	return porcupine.Model{
		Init: func() any { return state{value: Original} },
		Step: func(before, input, _ any) (bool, any) {
			e, s := input.(*Event), before.(state)
			expected, conditional := e.Conditions[e.Key]
			switch {
			case conditional && s.value != expected:
				return e.Outcome == ConditionFailed || e.Outcome == Unknown, s
			case e.Outcome == ConditionFailed:
				return s.unread < len(unread) && unread[s.unread] <= e.Return, state{"unread", s.unread + 1}
			case e.writes():
				return true, state{e.Value, s.unread}
			}
			return s.value == e.Value, s
		},
	}
}

// checkKeys checks each key as a register that starts with the backup's value (P1, P7). A scan is a
// read of every key in its range, and so is a backup, at a time no earlier than its latest write.
func (c *checker) checkKeys() {
	tables := map[string]map[string][]Event{}
	for _, e := range c.events {
		if e.mayApply() {
			if tables[e.Table] == nil {
				tables[e.Table] = map[string][]Event{}
			}
			tables[e.Table][e.Key] = append(tables[e.Table][e.Key], e)
		}
	}
	written := map[string][]string{}
	for table, keys := range tables {
		written[table] = slices.Sorted(maps.Keys(keys))
	}
	read := func(e Event, key, value string) {
		e.Key, e.Value, e.Diff = key, value, nil
		if events, ok := tables[e.Table][key]; ok {
			tables[e.Table][key] = append(events, e)
		} else if e.Outcome == OK && value != Original || e.Conditions[key] == Original {
			c.fail("P1", "a key that nobody wrote differs from the backup: %s", e)
		}
	}
	cuts := c.earliestCuts()
	for _, e := range c.events {
		if e.Op == Get && e.Outcome == OK {
			read(e, e.Key, e.Value)
		}
		if e.Outcome == ConditionFailed {
			read(e, e.Key, "")
		}
		if e.Op != Scan && e.Op != Backup || e.Outcome != OK {
			continue
		}
		if e.Op == Backup {
			e.Call = max(e.Call, cuts[e.Job])
		}
		for key, value := range e.Diff {
			read(e, key, value)
		}
		keys := written[e.Table]
		for i, _ := slices.BinarySearch(keys, e.Key); i < len(keys) && (e.End == "" || keys[i] < e.End); i++ {
			if _, differs := e.Diff[keys[i]]; !differs {
				read(e, keys[i], Original)
			}
		}
	}
	for _, table := range slices.Sorted(maps.Keys(tables)) {
		for _, key := range written[table] {
			c.linearize("P7", register(tables[table][key]), tables[table][key])
		}
	}
}

// earliestCuts returns, for each backup, when the last of the writes that it holds began.
func (c *checker) earliestCuts() map[string]time.Duration {
	began, cuts := map[string]time.Duration{}, map[string]time.Duration{}
	for _, e := range c.find(Put, "") {
		began[e.Value] = e.Call
	}
	for _, e := range c.find(Backup, "") {
		for _, value := range e.Diff {
			cuts[e.Job] = max(cuts[e.Job], began[value])
		}
	}
	return cuts
}

// linearize fails unless the events can be put in an order that the model and their times allow.
func (c *checker) linearize(promise string, model porcupine.Model, events []Event) {
	check := func(by time.Duration) porcupine.CheckResult {
		return porcupine.CheckOperationsTimeout(model, operations(events, by), searchLimit)
	}
	switch check(math.MaxInt64) {
	case porcupine.Ok:
	case porcupine.Unknown:
		c.fail(promise, "the search gave up on the %d events like %s", len(events), events[0])
	default:
		slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Return, b.Return) })
		first, _ := slices.BinarySearchFunc(events, 0, func(e Event, _ int) int {
			if check(e.Return) == porcupine.Illegal {
				return 1
			}
			return -1
		})
		first = min(first, len(events)-1)
		if events[first].Op == Backup {
			promise = "backup"
		}
		c.fail(promise, "not linearizable: %s, after %s", events[first], events[max(0, first-4):first])
	}
}

// operations returns the history up to the reads that returned by a time. A Put of unknown outcome
// has taken effect once it is read. If it never is, it is left out, as if it came after all the rest.
func operations(events []Event, by time.Duration) (list []porcupine.Operation) {
	firstRead := firstReads(events)
	for i, e := range events {
		if (e.Op == Get || e.Op == Scan || e.Op == Backup || e.Outcome == ConditionFailed) && e.Return > by {
			continue
		}
		if e.Outcome == Unknown {
			at, seen := firstRead[e.Value]
			if e.Return = math.MaxInt64; e.Op == Put && seen {
				e.Return = max(at, e.Call)
			} else if e.writes() && !seen {
				continue
			}
		}
		input := &events[i]
		if input.Return > by && e.Conditions != nil {
			e.Conditions, input = nil, &e // a condition is a read too
		}
		list = append(list, porcupine.Operation{Input: input, Call: int64(e.Call), Return: int64(e.Return)})
	}
	return list
}

// firstReads returns when the first read of each value returned.
func firstReads(events []Event) map[string]time.Duration {
	first := map[string]time.Duration{}
	for _, e := range events {
		value, read := e.Value, !e.writes()
		if e.writes() && e.Outcome == OK {
			value, read = e.Conditions[e.Key]
		}
		if at, seen := first[value]; read && (!seen || e.Return < at) {
			first[value] = e.Return
		}
	}
	return first
}

// ChurnedNames is how many names a Churn event has.
const ChurnedNames = 3

// checkNames checks, as one object, a few names whose tables are created, dropped and renamed while
// clients use one key of each. The state is the key's value under each name, or "" for no table.
func (c *checker) checkNames(churn Event, events []Event) {
	type names = [ChurnedNames]string
	events = slices.DeleteFunc(events, func(e Event) bool { return e.Outcome == Unavailable })
	if len(events) == 0 {
		return
	}
	c.linearize("names", porcupine.Model{
		Init: func() any {
			var state names
			for i := range churn.Count {
				state[i] = Original
			}
			return state
		},
		Step: func(before, input, _ any) (bool, any) {
			e, state := input.(*Event), before.(names)
			value := &state[slices.Index(churn.Tables, e.Table)]
			ok := *value != ""
			switch {
			case e.Outcome == NoTable:
				ok = !ok
			case e.Outcome == Restoring:
				ok = false
			case e.Op == Get:
				ok = *value == e.Value
			case e.Op == Put && ok:
				*value = e.Value
			case e.Op == Create:
				ok, *value = !ok, Original
			case e.Op == Drop:
				*value = ""
			case e.Op == Rename:
				state[slices.Index(churn.Tables, e.Value)], *value = *value, ""
			}
			return ok, state
		},
	}, events)
}
