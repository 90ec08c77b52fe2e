// Package directory answers clients' questions about tables without making work for the leading
// coordinator's loop: which exist, whether one is still hidden, and when some are ready.
//
// The answers come from a [Snapshot], an immutable list of all tables that is read with no lock.
// The leader makes each snapshot from the one before and the catalog's changes. A node that is asked
// keeps a copy, which it brings up to date with one call for all the questions that have gathered
// ([ForNode]). So the leader's work follows the number of nodes and of changes, and not of clients.
//
// Every answer comes from a snapshot that was fetched after its question arrived. That keeps a node
// from saying "being restored" of a table that has been reported.
//
// [Server] serves the calls on both kinds of process, within budgets. [Locator] and [Remote] are
// the callers' side. See journal/scale/rush-of-clients.md.
package directory
