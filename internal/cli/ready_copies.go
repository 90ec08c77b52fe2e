package cli

import (
	"fmt"

	"github.com/longshore-db/longshore/api"
)

var copiesInWords = [...]string{1: "one copy", 2: "two copies"}

// opensEarly reports whether tables that open with so many copies do so before their last. A backup gives zero.
func opensEarly(readyCopies uint32) bool { return readyCopies == 1 || readyCopies == 2 }

// keepBackup is what an operator must know of a restore whose tables open early.
func keepBackup(readyCopies uint32) string {
	return fmt.Sprintf("tables open with %s, and the backup must stay until the job ends with three", copiesInWords[readyCopies])
}

func describeReload(r *api.Reload) string {
	return fmt.Sprintf("a shard whose only copy goes away is unavailable until it is loaded again: for up to about %s if a node does, and %s if a zone does",
		span(r.NodeSeconds), span(r.ZoneSeconds))
}

// summarizeCopies says when the tables of a job that opens them early did so, and what they still lack.
func summarizeCopies(f *facts, job *api.Job) {
	if !opensEarly(job.ReadyCopies) {
		return
	}
	if job.ReadySeconds > 0 {
		f.add("Opened", "the last table after %s, each with at least %s", span(job.ReadySeconds), copiesInWords[job.ReadyCopies])
	}
	if job.LateReplicas > 0 {
		f.add("Copies", "%s yet to load; `longshore tables` shows the copies of each table", counted(job.LateReplicas, "late replica"))
	}
	if job.Reload != nil {
		f.add("Risk", "%s", describeReload(job.Reload))
	}
}
