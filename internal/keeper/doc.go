// Package keeper stores copies of the catalog's log on nodes, so that the catalog outlives every coordinator.
//
// A keeper is a Paxos acceptor. The leading coordinator is the proposer: see package coordinator/keptlog.
// A record is chosen once a Quorum of the keepers that the record before it names has stored it in one epoch.
// A leader proposes a record only after the one before it is chosen, which gives these invariants:
//
//  1. A copy is a checkpoint and the records that follow it, with no gap.
//  2. Everything in a copy is chosen, except perhaps its last record. Only that record is ever replaced.
//  3. A copy's promised epoch never falls, and no record is stored in an earlier one.
//  4. No answer shows anything that is not yet synced.
//
// rules.go has the pure rules, store.go applies them to a disk, and server.go and client.go carry the calls.
package keeper
