package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const never = time.Duration(math.MaxInt64)

// sightings returns, for each restored table, every event that shows it as missing, being restored
// or reported, with the outcome NoTable, Restoring or OK.
func (c *checker) sightings() map[string][]Event {
	tablesOf, damaged := map[string][]string{}, map[string]bool{}
	groupOf := map[string]string{}
	for _, e := range c.find(Submit, "") {
		tablesOf[e.Job] = e.Tables
		maps.Copy(groupOf, e.Diff)
	}
	seen := map[string][]Event{}
	see := func(e Event, table string, outcome Outcome) {
		e.Table, e.Outcome = table, outcome
		seen[table] = append(seen[table], e)
	}
	listed := map[string]Outcome{"": NoTable, "restoring": Restoring, "failed": Restoring, "ready": OK, "unavailable": OK}
	for _, e := range c.events {
		switch {
		case e.Op == Damage:
			damaged[cmp.Or(groupOf[e.Table], e.Table)] = true
		case e.Op == List && e.Outcome == OK:
			for _, tables := range tablesOf {
				for _, table := range tables {
					if state := e.Diff[table]; state == WrongTotals {
						c.fail("P1", "%s is reported with totals that are not the backup's: %s", table, e)
					} else {
						see(e, table, listed[state])
					}
				}
			}
		case e.Op == Status && (e.Value == "succeeded" || e.Value == "failed"):
			for _, table := range tablesOf[e.Job] {
				if e.Value == "succeeded" || !damaged[cmp.Or(groupOf[table], table)] {
					see(e, table, OK)
				}
			}
		case e.Table != "" && (e.Outcome == OK || e.Outcome == NoTable || e.Outcome == Restoring):
			see(e, e.Table, e.Outcome)
		}
	}
	return seen
}

// checkReports checks that each table goes from missing to being restored to reported, and never back
// (P2); that a cancel keeps reported tables and no others; and that a damaged table stays hidden (P6).
func (c *checker) checkReports() {
	seen := c.sightings()
	for _, submit := range c.find(Submit, "") {
		cancel := Event{Call: never, Return: never}
		if found := c.find(Cancel, submit.Job); len(found) > 0 {
			cancel = found[0]
		}
		for _, table := range submit.Tables {
			c.checkReport(submit, cancel, seen[table])
		}
		c.checkGroups(submit, seen)
	}
	for _, damage := range c.find(Damage, "") {
		repaired := never
		if found := c.find(Repair, damage.Job); len(found) > 0 {
			repaired = found[0].Call
		}
		if i := slices.IndexFunc(seen[damage.Table], func(e Event) bool { return e.Outcome == OK && e.Return < repaired }); i >= 0 {
			c.fail("P6", "a table was reported while its file %s was damaged: %s", damage.Key, seen[damage.Table][i])
		}
	}
}

// checkReport takes one table's sightings, in order of their return.
func (c *checker) checkReport(submit, cancel Event, seen []Event) {
	first, reported := Event{Return: never}, Event{Return: never}
	if i := slices.IndexFunc(seen, func(e Event) bool { return e.Outcome != NoTable }); i >= 0 {
		first = seen[i]
	}
	if i := slices.IndexFunc(seen, func(e Event) bool { return e.Outcome == OK }); i >= 0 {
		reported = seen[i]
	}
	for _, e := range seen {
		// Reads and writes know of a table once its job exists, and listings once the job has written it.
		exists := first
		if e.Op != List && submit.Return < first.Return {
			exists = submit
		}
		switch {
		case e.Outcome == OK:
			continue
		case e.Call > reported.Return:
			c.fail("P2", "%s came after %s", e, reported)
		case e.Outcome == NoTable && e.Call > exists.Return && e.Return < cancel.Call:
			c.fail("P2", "%s came after %s", e, exists)
		case reported.Return != never && (e.Call > cancel.Return || e.Outcome == NoTable && e.Call > exists.Return):
			c.fail("P2", "the job was cancelled by %s, and yet %s", e, reported)
		default:
			continue
		}
		return
	}
}

// checkJobs checks that a job is made once, outlives faults and keeps its progress (P3), and that it
// fails only for damage, which it names (P6).
func (c *checker) checkJobs() {
	for _, submit := range c.find(Submit, "") {
		if submit.Outcome == OK && submit.Value != submit.Job {
			c.fail("P3", "a submit gave another job: %s", submit)
		}
		for _, e := range c.find(Jobs, "") {
			if others := slices.DeleteFunc(slices.Clone(e.Tables), func(id string) bool { return id != submit.Job }); len(others) != 1 {
				c.fail("P3", "job %s is listed %d times in %q", submit.Job, len(others), e.Tables)
			}
		}
		damage, cancels := c.find(Damage, submit.Job), c.find(Cancel, submit.Job)
		var furthest Event
		for _, e := range c.find(Status, submit.Job) {
			ended := furthest.Value == "succeeded" || furthest.Value == "cancelled"
			switch {
			case e.Outcome != OK:
				continue
			case e.Call > furthest.Return && (e.Count < furthest.Count || ended && e.Value != furthest.Value):
				c.fail("P3", "%s with %d tables done came after %s with %d", e, e.Count, furthest, furthest.Count)
			case e.Value == "cancelled" && len(cancels) == 0:
				c.fail("P3", "nobody cancelled the job: %s", e)
			case e.Value == "failed" && (len(damage) == 0 || !strings.Contains(e.Detail, damage[0].Key)):
				c.fail("P6", "the job failed without naming a damaged file: %s", e)
			}
			if !ended && e.Count >= furthest.Count {
				furthest = e
			}
		}
	}
}
