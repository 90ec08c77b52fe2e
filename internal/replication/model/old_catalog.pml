/* Who may speak for the catalog over a cluster's life: keptlog/quorum.go, keptlog/runs.go and coordinator/outdated.go.
 * keepers.pml checks how one record is chosen, so here that is a single step.
 *
 * A cluster begins with three nodes and grows. Its keepers change, and former keepers are not told. Nodes lose their disks. The
 * coordinators go back to a snapshot of any age. As keepers they agree to everything, so a quorum is most of a list's nodes.
 * An operator forces a recovery, after which no node helps the old lineage, or gives up a node that the catalog waits for.
 *
 * Checked: a catalog that answers has every acknowledged change, except those that a forced recovery dropped. Once a node
 * has been given up, it still has every change of the nodes that it has heard from. It admits no node whose changes it lacks.
 *
 * Options:
 *   CLONES              a second set of coordinators runs beside the first
 *   LOSSES              how many nodes lose their disks
 *   UNFORCED            no recovery is forced, which makes the search smaller
 * Each of these breaks a rule, and must fail:
 *   ELECTS_ON_EXCUSES   with ANY_RUNS_GO_ON: a lost disk counts for half a vote in an election too
 *   FOUNDS_ALONE        a catalog is founded with no node among its keepers
 *   FORCES_ALONE        a forced recovery goes on with none
 *   IGNORES_HELLOS      a node that knows of a later history does not stop the catalog
 *   COMPARES_REVISIONS  histories are compared by their revisions, which elections raise
 *   ANY_RUNS_ELECT      with CLONES: most of the nodes elect coordinators whose locks are not the listed ones
 *   ANY_RUNS_GO_ON      with CLONES: coordinators whose runs are not the listed ones go on with a single node
 */
#define NODES 4
#ifndef STATES
#define STATES 3
#endif
#ifndef LOSSES
#define LOSSES 2
#endif
#ifdef CLONES
#define GROUPS 2
#else
#define GROUPS 1
#endif
#define FIRST_LIST 7
#define GROWN_LIST 8
#define only(i) (1 << (i))
#define member(set, i) (((set) >> (i)) & 1)
#define count(set) (member(set, 0) + member(set, 1) + member(set, 2) + member(set, 3))

/* Each change makes a state, which has a set of states as its history, a set of nodes as its keepers, and a revision. */
byte states = 1, history[STATES], keepers[STATES], revision[STATES];
byte acknowledged = 1, left; /* sets of states; a forced recovery has left the second */

/* The states that list runs of each set of coordinators, and those of them that list its present runs. */
byte listsLocks[GROUPS], listsRuns[GROUPS];

/* Each node has a copy of one state, and has acted on one. */
byte copy[NODES], acted[NODES];
byte lost, givenUp; /* sets of nodes */

/* Each set of coordinators is at a state. Some nodes have promised a later epoch than the one that it leads in. */
byte at[GROUPS], outbid[GROUPS];
bool leads[GROUPS], raised[GROUPS]; /* raised: it has had several elections since its last change */

#define includes(s) member(history[at[g]], s)
#ifdef COMPARES_REVISIONS
#define seemsIncluded(s) (revision[s] <= revision[at[g]])
#else
#define seemsIncluded(s) includes(s)
#endif
#ifdef ANY_RUNS_GO_ON
#define asListed true
#else
#define asListed member(listsRuns[g], at[g])
#endif
#define list keepers[at[g]]
#define quorum(excused) (!member(left, at[g]) && (list == 0 || \
	asked != 0 && 2 * count(asked | list & givenUp) + count(list & (excused) & ~givenUp) > count(list)))

byte g, n, asked;

/* Picks the keepers that answer. */
inline ask(refusing) {
	for (n : 0 .. NODES - 1) {
		if
		:: member(list & ~lost & ~(refusing), n) -> asked = asked | only(n)
		:: true
		fi
	}
}

inline advance(next) {
	history[states] = history[at[g]] | only(states);
	keepers[states] = next;
	revision[states] = revision[at[g]] + 1 + STATES * raised[g];
	raised[g] = false;
	listsLocks[g] = listsLocks[g] | only(states);
	listsRuns[g] = listsRuns[g] | only(states);
	at[g] = states;
	states++
}

inline elect() {
	ask(0);
	leads[g] = true;
	for (n : 0 .. NODES - 1) {
		if
		:: member(asked, n) && !includes(copy[n]) ->
			leads[g] = false;
			at[g] = (member(history[copy[n]], at[g]) -> copy[n] : at[g])
		:: else
		fi
	}
#ifdef ELECTS_ON_EXCUSES
	leads[g] = leads[g] && quorum(lost);
#else
	leads[g] = leads[g] && quorum(0);
#endif
#ifdef CLONES
#ifndef ANY_RUNS_ELECT
	leads[g] = leads[g] && (!member(listsLocks[1 - g], at[g]) || (list & ~asked & ~lost) == 0);
#endif
	outbid[1 - g] = (leads[1 - g] -> outbid[1 - g] | asked : 0);
	outbid[g] = 0;
#endif
#ifdef COMPARES_REVISIONS
	raised[g] = leads[g]
#endif
}

/* The leader hears a node's hello, answers a request, and may admit the node or change the catalog. */
inline serve() {
	ask(outbid[g]);
	select(n : 0 .. NODES - 1);
#ifndef IGNORES_HELLOS
	leads[g] = seemsIncluded(acted[n]) || member(left, acted[n]);
#endif
	if
	:: leads[g] && quorum((asListed -> lost : 0)) ->
		assert(givenUp != 0 || (acknowledged & ~history[at[g]]) == 0);
		assert(includes(acted[n]) || member(left, acted[n]));
		if
		:: !member(lost, n) && seemsIncluded(acted[n]) -> assert(includes(acted[n])); acted[n] = at[g]
		:: states < STATES ->
			if
			:: advance(list)
			:: advance(GROWN_LIST); asked = asked | GROWN_LIST & ~lost
			fi;
			acknowledged = acknowledged | only(at[g]);
			for (n : 0 .. NODES - 1) { copy[n] = (member(asked, n) -> at[g] : copy[n]) }
		:: true
		fi
	:: else
	fi
}

inline force() {
	left = only(states) - 1;
	if
	:: advance(FIRST_LIST)
	:: advance(GROWN_LIST)
#ifdef FORCES_ALONE
	:: advance(0)
#endif
	fi;
	acknowledged = history[at[g]];
	leads[g] = false
}

init {
	history[0] = 1;
#ifndef FOUNDS_ALONE
	keepers[0] = FIRST_LIST;
#endif
	do
	:: atomic {
		select(g : 0 .. GROUPS - 1);
		if
		:: !leads[g] -> elect()
		:: leads[g] -> serve()
		:: select(n : 0 .. states - 1); at[g] = n; leads[g] = false; outbid[g] = 0; listsRuns[g] = 0
		:: count(lost) < LOSSES -> select(n : 0 .. NODES - 1); lost = lost | only(n); copy[n] = 0; acted[n] = 0
#ifndef UNFORCED
		:: left == 0 && states < STATES -> force()
#endif
#ifndef CLONES
		:: givenUp == 0 -> select(n : 0 .. NODES - 1); givenUp = only(n)
#endif
		fi;
		g = 0; n = 0; asked = 0
	}
	od
}
