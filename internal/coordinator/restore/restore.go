// Package restore is a restore job's state machine. It is pure: it reads the
// catalog and the nodes' reports, and returns the commands that come next.
//
// A restore reads top to bottom:
//
//	plan.go       open the job, then write its tables and its scattered shards
//	orders.go     tell each node what to load, and how fast
//	steal.go      move unfinished replicas to nodes that will finish them sooner
//	firstpass.go  have the other zones open the tables that one is behind with
//	leads.go      have them check its shards too, if its processors are the limit
//	secondpass.go share the late replicas out by the nodes' speeds
//	step.go       seal each shard when it is loaded and verified; publish its tables
//	late.go       hurry the replicas that load after the seal, and note when they have
//	finish.go     succeed once the cluster is whole, compact and even; resume after damage
//	timeleft.go   say when it will end
//	opening.go    say when its last table will open
//	stall.go      find the nodes that make no progress, and whom others wait for
//	bottleneck.go say what holds it up
//	progress.go   describe all this to the operator
//
// Package coordinator calls these steps, and package load is the nodes' part.
// The tests are in package simulation.
package restore
