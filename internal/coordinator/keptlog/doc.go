// Package keptlog writes the catalog's log to its keepers, and only then to the coordinators.
//
// The keepers' log decides what the catalog is. The coordinators' Raft group elects a leader, and keeps
// copies in memory for it to answer from. Each command takes these steps:
//
//  1. The leader puts it into the next record, with any others that are waiting.
//  2. A quorum of keepers stores the record under the leader's epoch, which makes it chosen.
//  3. Raft carries the record to the coordinators, each of which applies it if it follows that one's last.
//
// So every coordinator's state is a prefix of the chosen log, whatever has happened to its disk or to the Raft
// group, and anything may act on it. Only Writer.Confirm shows that the prefix is the whole log.
//
// # Leading
//
// Log.Open is the first phase of Paxos. It fetches the chosen records that the coordinators lack, has a quorum
// promise a new epoch, and finishes the record that an earlier leader may have left. A failover, a start from
// old disks and a recovery onto empty ones all take this path.
//
// # Changing keepers
//
// A record may name new keepers, who choose the records after it. One record is in flight at a time, so no joint
// quorum is needed. The leader that first proposed such a record keeps its epoch: nobody else can have written
// past the record without a later epoch than the one that the record carries.
//
// # Lineages
//
// A state has no keepers until Log.Begin, and until then its commands go through Raft alone. The owner calls Begin before
// anything can be lost, and every coordinator then takes the leader's state.
// A forced recovery calls it again, to go on without the consent of the former keepers.
//
// Safety needs synced writes to last, and either at most one keeper of a list to be rolled back or cloned, or only coordinators:
// see quorum.go. While the coordinators' Raft group is the only one and is sound, any number may be. No timer is part of either argument.
// Past those limits, Log.Outdated lets the owner overrule a quorum with what it has heard from other nodes.
package keptlog
