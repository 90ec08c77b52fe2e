package history

import (
	"fmt"
	"slices"
)

// maxPerPromise keeps one bug from hiding the others.
const maxPerPromise = 5

type checker struct {
	events     []Event // but for those on churned tables
	violations []Violation
	counts     map[string]int
}

func (c *checker) fail(promise, format string, args ...any) {
	if c.counts[promise]++; c.counts[promise] <= maxPerPromise {
		c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, args...)})
	}
}

// find returns the events of one kind, for one job if it is named.
func (c *checker) find(op Op, job string) (found []Event) {
	for _, e := range c.events {
		if e.Op == op && (job == "" || e.Job == job) {
			found = append(found, e)
		}
	}
	return found
}

// Check returns what a record shows to be wrong. The events are in order of their return.
func Check(events []Event) []Violation {
	c := &checker{counts: map[string]int{}}
	var churn Event
	var churned []Event
	for _, e := range events {
		switch {
		case e.Op == Failed:
			c.fail("progress", "%s", e)
		case e.Outcome == Unexpected:
			c.fail("run", "an error that no fault excuses: %s", e)
		case e.Op == Churn:
			churn = e
		case e.Op != Verify && slices.Contains(churn.Tables, e.Table):
			churned = append(churned, e)
		default:
			c.events = append(c.events, e)
		}
	}
	c.checkAtomic()
	c.events = byKey(c.events)
	c.checkKeys()
	c.checkNames(churn, churned)
	c.checkReports()
	c.checkJobs()
	c.checkVerified(churn.Tables)
	for _, e := range c.find(Pieces, "") {
		for shard, state := range e.Diff {
			if state == "loading" || state == "damaged" {
				c.fail("P1", "shard %s of a reported table is %s: %s", shard, state, e)
			}
		}
	}
	for _, e := range c.find(Layout, "") {
		if err := e.Shape.CheckCompact(e.Count); err != nil {
			c.fail("P4", "%v", err)
		}
		if err := e.Shape.CheckBalanced(); err != nil {
			c.fail("P5", "%v", err)
		}
	}
	return c.violations
}

// checkVerified demands that replicas agree, and that a table nobody wrote equals its backup on all.
func (c *checker) checkVerified(churned []string) {
	written := map[string]bool{}
	for _, e := range c.events {
		written[e.Table] = written[e.Table] || e.mayApply()
	}
	for _, e := range c.find(Verify, "") {
		if e.Detail != "" {
			c.fail("P1", "the replicas are not all alike: %s", e)
		} else if e.Value != Original && !written[e.Table] && !slices.Contains(churned, e.Table) {
			c.fail("P1", "a table that nobody wrote differs from its backup: %s", e)
		}
	}
}

// Tally says how much a run exercised.
type Tally struct {
	Reads       int `json:"reads"`
	Writes      int `json:"writes"` // acknowledged between the first fault and the healing
	Unknown     int `json:"unknown_writes"`
	Unavailable int `json:"unavailable"`
	Faults      int `json:"faults"`
	MidRestore  int `json:"faults_mid_restore"` // after which a table was still being restored

	Commits          int `json:"conditional_writes"` // that were acknowledged
	FailedConditions int `json:"failed_conditions"`
}

// Count tallies a record.
func Count(events []Event) (t Tally) {
	var faults []Event
	var healed bool
	for _, e := range events {
		switch {
		case e.Op == Fault:
			faults = append(faults, e)
		case e.Op == Heal:
			healed = true
		case e.Outcome == Restoring:
			for t.MidRestore < len(faults) && faults[t.MidRestore].Return < e.Call {
				t.MidRestore++
			}
		case e.Outcome == Unavailable:
			t.Unavailable++
		case e.Outcome == ConditionFailed:
			t.FailedConditions++
		case e.Op == Commit && e.Outcome == OK:
			t.Commits++
		case (e.writes() || e.Op == Commit) && e.Outcome == Unknown:
			t.Unknown++
		case e.writes() && e.Outcome == OK && len(faults) > 0 && !healed:
			t.Writes++
		case (e.Op == Get || e.Op == Scan) && e.Outcome == OK:
			t.Reads++
		}
	}
	t.Faults = len(faults)
	return t
}

// Shortfalls says why a run proves nothing, as it does if everything was refused.
func (t Tally) Shortfalls() (found []Violation) {
	if t.MidRestore == 0 {
		found = append(found, Violation{"run", "no fault landed in the middle of a restore"})
	}
	if t.Writes == 0 {
		found = append(found, Violation{"run", "no write was acknowledged between the first fault and the healing"})
	}
	return found
}
