/* How a catalog without keepers gets them: coordinator/authority.go and founding.go. keepers.pml takes over from there.
 *
 * Any number of groups of coordinators start from the same state, which is blank or, with UPGRADE, that of a release without
 * keepers. Each reaches any of the nodes, at any time. A node remembers the first lineage that it stores anything of.
 *
 * Checked with UPGRADE: two lineages never both acknowledge a change.
 *
 * Checked without: once a cluster has acknowledged its first table, no group that starts later denies it, and no two groups both
 * acknowledge one. A table is acknowledged when two of the three nodes have its shard. That holds by the nodes' word alone while they
 * keep their disks. With LOST, any of them lose their disks after that table, and then the other groups start. Only the cluster
 * folder's permit can stop those, so one of these must be given too:
 *   WRITABLE  the groups share a folder that can be written
 *   LATE      the founding period ends before the other groups start
 * LOST alone fails, and docs/catalog.md gives that as a limit.
 *
 * Each of these breaks a rule, and must fail:
 *   ONE_NODE_SUFFICES  a blank catalog denies tables on one node's word
 *   HALF_SUFFICES      an upgrade goes on with half of the nodes
 *   ACTS_FIRST         a change is acknowledged before nodes have stored the lineage
 *   SPENDS_LAST        the permit is spent only after the first table is acknowledged
 *   NO_PERIOD          the permit outlasts the founding period
 */
#define GROUPS 3
#ifdef UPGRADE
#define NODES 4
#ifdef HALF_SUFFICES
#define NEEDED 2
#else
#define NEEDED 3
#endif
#else
#define NODES 3
#ifdef ONE_NODE_SUFFICES
#define NEEDED 1
#else
#define NEEDED 2
#endif
#endif

byte lineage[NODES];
byte acknowledged; /* the lineage that has acknowledged a change, or zero */
bool spent, ended; /* the permit in the folder, and the founding period */

#define poll(call) \
	votes = 0; \
	do \
	:: atomic { n < NODES -> if :: skip :: call fi; n++ } \
	:: atomic { n == NODES -> n = 0; break } \
	od

inline vouch() {
	if
	:: lineage[n] == 0 -> votes++
	:: else -> goto stop
	fi
}

inline store() {
	if
	:: lineage[n] == 0 -> lineage[n] = self; votes++
	:: else
	fi
}

inline spend() {
#ifdef WRITABLE
	spent = true
#else
	skip
#endif
}

proctype group(byte self) {
	byte n, votes, before;
	before = acknowledged;
#ifndef UPGRADE
#ifndef NO_PERIOD
	!ended;
#endif
	!spent;
#endif
	poll(vouch());
	votes >= NEEDED;
	assert(before == 0); /* it now answers as if no change had been made */
#ifdef ACTS_FIRST
	atomic { assert(acknowledged == 0); acknowledged = self };
	poll(store());
#else
#ifndef SPENDS_LAST
	spend();
#endif
	poll(store());
	votes >= NEEDED;
	atomic { assert(acknowledged == 0); acknowledged = self };
#endif
	spend();
stop:
	skip
}

init {
	byte i;
#ifdef LOST
	run group(1);
	acknowledged != 0;
	for (i : 0 .. NODES - 1) { if :: lineage[i] = 0 :: skip fi };
#ifdef LATE
	ended = true;
#endif
	atomic { for (i : 2 .. GROUPS) { run group(i) } }
#else
	atomic { for (i : 1 .. GROUPS) { run group(i) } }
#endif
}
