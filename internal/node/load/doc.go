// Package load fills a node's replicas from a backup, before their Raft groups exist.
//
// The node tells a Loader which replicas it should have ([Loader.Want]) and which jobs run
// ([Loader.SetJob]). Both are level-triggered: repeating an order changes nothing. Each replica
// (replica.go) goes through the same steps (steps.go), in its job's order:
//
//  1. list: get the shard's file entries from the coordinator (list.go, content.go)
//  2. fetch: stream the files into one pack, checking size and SHA-256 (download.go, fetch.go),
//     or the fingerprint that another replica took while it did so (fingerprint.go)
//  3. attach the pack to the engine, and apply a recovery point's changes on top (changes.go)
//  4. read back, on the replica that has claimed the shard (checker.go), and compare with the backup's totals (verify.go)
//  5. write a durable record (record.go), then report
//
// One scheduler (schedule.go, tick.go) sends every job's requests within one budget, which the
// controllers of package pace set, and within the node's budgets for its disk and link (yield.go).
// When the store is the limit (sharing.go), a shard's replicas divide its files among them (peers.go) and copy
// them from each other (copy.go, serve.go). If the backup has mirrors, each request goes to the
// location that has failed its file least (location.go).
//
// At the seal the node takes the replica's lease ([Loader.Take]) and starts its group. A late replica
// joins its group first, and is taken once it has loaded (late.go).
//
// A load ends in one of two ways: loaded, or with damage, which blames the backup (damage.go). Anything else
// is retried for ever, and shown as the job's trouble while it lasts. Files that keep failing are
// reported, so that the coordinator can take their tables out of the way (unserved.go).
//
// One mutex guards all bookkeeping. No I/O happens under it.
package load
