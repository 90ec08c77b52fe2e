/* How a catalog without keepers gets them: coordinator/authority.go and founding.go. keepers.pml takes over from there.
 *
 * Any number of groups of coordinators start from the same state, which is blank or, with UPGRADE, that of a release without
 * keepers. Each reaches any of the nodes, at any time. A node remembers the first lineage that it stores anything of.
 *
 * Checked with UPGRADE: two lineages never both acknowledge a change.
 *
 * Checked without: once a cluster has acknowledged its first table, no group that starts later denies it, and no two groups both
 * acknowledge one. A table is acknowledged when two of the three nodes have its shard. That holds by the nodes' word alone while they
 * keep their disks. With LOST, any of them lose their disks after that table, and then the other groups start. Nothing
 * but the lack of an operator's order stops those.
 *
 * Each of these breaks a rule, and must fail:
 *   ONE_NODE_SUFFICES  a catalog is founded on one node's word
 *   HALF_SUFFICES      an upgrade goes on with half of the nodes
 *   ACTS_FIRST         a change is acknowledged before nodes have stored the lineage
 *   NO_ORDER           a group founds a catalog without an order; an order given by mistake does the same, which docs/troubleshooting.md describes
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
bool ordered = true; /* an operator's order to found the cluster is under way */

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

proctype group(byte self) {
	byte n, votes, before;
	before = acknowledged;
#ifndef UPGRADE
#ifndef NO_ORDER
	ordered;
#endif
#endif
	poll(vouch());
	votes >= NEEDED;
	assert(before == 0); /* it now answers as if no change had been made */
#ifdef ACTS_FIRST
	atomic { assert(acknowledged == 0); acknowledged = self };
	poll(store());
#else
	poll(store());
	votes >= NEEDED;
	atomic { assert(acknowledged == 0); acknowledged = self };
#endif
stop:
	skip
}

init {
	byte i;
#ifdef LOST
	run group(1);
	acknowledged != 0;
	for (i : 0 .. NODES - 1) { if :: lineage[i] = 0 :: skip fi };
	ordered = false;
	atomic { for (i : 2 .. GROUPS) { run group(i) } }
#else
	atomic { for (i : 1 .. GROUPS) { run group(i) } }
#endif
}
