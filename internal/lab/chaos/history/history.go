// Package history is the record of what clients sent and got back during a fault test, and the
// checker of that record against the promises. The checker does no I/O and sees nothing else.
package history

import (
	"fmt"
	"time"

	"github.com/longshore-db/longshore/internal/lab/rig"
)

// Op is a kind of event. The comments name the fields that it uses.
type Op string

// Requests to tables.
const (
	Get    Op = "get"    // Table, Key, Value
	Put    Op = "put"    // Table, Key, Value
	Delete Op = "delete" // Table, Key, and the Value that a read then gives
	Scan   Op = "scan"   // Table, Key to End, and Diff for the keys that are not Original
	// Commit has Table, Conditions, its writes as Diff, and as Key that of the condition which failed, if one did.
	// It writes each key that it tests. Two that share a key share all, and if those are several, nothing else writes them.
	Commit   Op = "commit"
	Snapshot Op = "snapshot" // Table, and as Diff all the keys of some Commit, read at one moment
)

// Requests of an operator.
const (
	Submit Op = "submit" // Job, Tables, the id that came back as Value, and any groups of tables as Diff
	Status Op = "status" // Job, its state as Value, Count of tables done, its reason as Detail
	Cancel Op = "cancel" // Job
	Jobs   Op = "jobs"   // the ids of the run's jobs as Tables
	List   Op = "list"   // Diff gives each listed table's state, or WrongTotals
	Verify Op = "verify" // Table, Value is Original if it matches the backup, the problem as Detail
	Backup Op = "backup" // as Scan, for one whole table of the backup that Job wrote
	Create Op = "create" // Table
	Drop   Op = "drop"   // Table
	Rename Op = "rename" // Table, the new name as Value
	Pieces Op = "pieces" // Table, which has been reported, and the states of its shards as Diff
	Layout Op = "layout" // Shape, Count of the cluster's tables
)

// What the test did or saw for itself.
const (
	Churn  Op = "churn"  // Tables will be created, dropped and renamed; the first Count exist
	Fault  Op = "fault"  // Detail
	Heal   Op = "heal"   // every fault has ended
	Damage Op = "damage" // the file Key of Table in Job's backup is made wrong
	Repair Op = "repair" // and right again, for Job
	Note   Op = "note"   // Detail, for people
	Failed Op = "failed" // Detail: a process crashed, or something did not happen in time
)

// Outcome is how a request ended.
type Outcome string

// A Get of a missing key is OK, with the Value Absent or Original.
const (
	OK              Outcome = "ok"
	NoTable         Outcome = "no such table"
	Restoring       Outcome = "being restored"
	Unavailable     Outcome = "unavailable"      // and nothing was done
	Unknown         Outcome = "unknown"          // it may take effect at any later time
	ConditionFailed Outcome = "condition failed" // and nothing was done
	Unexpected      Outcome = "unexpected"       // an error that no fault excuses
)

// Values are recorded as labels. Each Put has its own.
const (
	Original = "original" // what the backup has for the key, be that nothing
	Absent   = "absent"   // nothing, where the backup has a value
)

// WrongTotals stands for the state of a listed table whose totals are not the backup's.
const WrongTotals = "wrong totals"

// An Event is one request with its answer, or one act of the test.
type Event struct {
	Op      Op            `json:"op"`
	Call    time.Duration `json:"call"` // since the run began
	Return  time.Duration `json:"return"`
	Outcome Outcome       `json:"outcome,omitempty"`
	Via     string        `json:"via,omitempty"` // the node that was asked, if the client did not choose

	Job    string            `json:"job,omitempty"`
	Table  string            `json:"table,omitempty"`
	Key    string            `json:"key,omitempty"`
	End    string            `json:"end,omitempty"` // empty for the table's end
	Value  string            `json:"value,omitempty"`
	Diff   map[string]string `json:"diff,omitempty"`
	Tables []string          `json:"tables,omitempty"`
	Count  int64             `json:"count,omitempty"`
	Shape  *rig.Shape        `json:"shape,omitempty"`
	Detail string            `json:"detail,omitempty"`

	Conditions map[string]string `json:"conditions,omitempty"` // the values that keys must have
}

func (e Event) String() string {
	text := fmt.Sprintf("%.3f-%.3fs %s", e.Call.Seconds(), e.Return.Seconds(), e.Op)
	for _, part := range []string{e.Job, e.Table, e.Key, e.Value, string(e.Outcome), e.Via, e.Detail} {
		if part != "" {
			text += " " + part
		}
	}
	if expected, ok := e.Conditions[e.Key]; ok {
		text += " if " + expected
	}
	return "[" + text + "]"
}

func (e Event) writes() bool { return e.Op == Put || e.Op == Delete }

// mayApply reports whether e is a write that took effect or still may.
func (e Event) mayApply() bool { return e.writes() && (e.Outcome == OK || e.Outcome == Unknown) }

// A Violation is a broken promise, or a reason why the run does not count.
type Violation struct {
	Promise string `json:"promise"` // P1 to P7, "backup", "batches", "names", "groups", "commands", "progress" or "run"
	Text    string `json:"text"`
}

func (v Violation) String() string { return v.Promise + ": " + v.Text }
