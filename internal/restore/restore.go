// Package restore is a restore job's state machine. It is pure: it reads the
// catalog and the nodes' reports, and returns the commands that come next.
//
// A restore reads top to bottom:
//
//	plan.go       open the job, then write its tables and its scattered shards
//	orders.go     tell each node what to load, and how fast
//	pace.go       judge which nodes are slow
//	rescatter.go  move unfinished replicas away from slow nodes
//	share.go      let nodes that run out of work take some from the others
//	step.go       seal each shard when it is loaded and verified; publish its tables
//	finish.go     succeed once the cluster is whole, compact and even; resume after damage
//	timeleft.go   say when it will end
//	estimate.go   say how fast it goes, and what holds it up
//	progress.go   describe all this to the operator
//
// Package coordinator calls these steps, and package load is the nodes' part.
// The tests are in package simulation.
package restore

import (
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// MaxActive is how many jobs load at once. Later ones wait their turn.
const MaxActive = 8

// Queued reports whether a running job is waiting for one of the active ones to finish.
func Queued(v *health.View, job *pb.JobRecord) bool {
	ahead := 0
	for _, o := range v.Running() {
		if o.Number < job.Number && !o.Held && !catalog.Loaded(o) {
			ahead++
		}
	}
	return ahead >= MaxActive
}

// Active reports whether nodes should be loading a job now.
func Active(v *health.View, job *pb.JobRecord) bool {
	return job.GetState() == pb.JobRecord_RUNNING && job != nil && catalog.Planned(job) && !job.Held && !Queued(v, job)
}
