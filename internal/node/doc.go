// Package node runs a storage node: it hosts shard replicas and serves clients.
//
// The leading coordinator sends the catalog's records of the node's shards
// (orders.go). Whenever a record or a replica changes, that shard is reconciled
// (reconcile.go): the difference between the record and the disk decides what to
// load, found, join or delete, and what to report. A shard's leader also commits
// the record's fences, split or merge to the log (lead.go), where every replica's
// machine carries them out (machine.go, snapshot.go). Requests pass through kv.go.
// Keys that a shard still needs outlast the replica that held them (leftovers.go).
// A disk follows one catalog (binding.go), and borrows records if that is down when the node starts (borrow.go).
//
// Locks are taken in this order: the replica that absorbs or installs, the
// replica that it takes over, the remnants, then node.mu. Nothing waits for a
// disk or the network under node.mu.
package node
