/*
 * One Raft group of three, whose member 0 runs on two machines, in turn or at once. check.sh runs it.
 *
 * Either machine may be given a copy of the other's disk, and may start a new run at any time, with any epoch that is
 * still free: clocks are not trusted. As in group.pml, the witnesses of a disk are one service that never forgets.
 * There are two such services, and the disk from before the group's first write names the second.
 *
 * The rule: a member or a witness that has met a run refuses those with lower epochs. A run recovers by hearing from both
 * other members, or from one if its witnesses prove its disk and it accounts for every run that this member has met.
 * It may hear from a member by a settlement, which shows only that the member's answer equals its own.
 * A commit, an election or a read needs a majority that is left without any one answer that is not firm.
 *
 *   -DNO_WITNESSES   Every answer is firm, and no disk is proven.
 *   -DTERMS, -DRUNS  The number of terms, and of runs after the first.
 * Planted bugs: -DMEMBERS_TAKE_ANY_RUN, -DWITNESSES_TAKE_ANY_RUN, -DREADS_NOT_FIRM, -DNO_ACCOUNTING, -DSETTLES_ANY_LOG,
 * -DSETTLES_UNMET, -DSETTLES_UNACCOUNTED.
 *
 * Each term has one entry, which names it. Members 1 and 2 do not restart, and the membership does not change.
 */
#ifndef TERMS
#define TERMS 3
#endif
#ifndef RUNS
#define RUNS 1
#endif

#define BIT(n)      (1 << (n))
#define HAS(log, e) ((entries[log] & BIT(e)) != 0)
#define MAX(a, b)   ((a) > (b) -> (a) : (b))
#define TWO(s)      (((s) & ((s) - 1)) != 0)

/* Machines 0 and 3 are both member 0. */
#define MEMBER(p) ((p) % 3)
#define TWIN(p)   (MEMBER(p) == 0)
#define UP(p)     (at[p].role < ASKING)

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2
#define SERVING   3 /* a leader that has committed its entry */
#define ASKING    4
#define OFF       5

typedef Machine {
	unsigned term : 3; unsigned log : 3;           /* on disk */
	unsigned role : 3; unsigned floor : 3;
	unsigned promised : 3; unsigned firm : 3;      /* sets of members */
	unsigned promiser : 2;                         /* the run of member 0 that promised */
	/* Members 1 and 2: the runs that they have met. A twin: those that its disk accounts for. */
	unsigned runs : 4;
	/* Twins only. */
	unsigned epoch : 2; unsigned heard : 3; bit proven; bit missedRun;
	bit service;                                   /* the witnesses that its disk names */
	unsigned lacks : 4                             /* the runs of which they hold a stamp that its disk lacks */
}
Machine at[4];
byte entries[TERMS + 1];
byte committed;
byte used = 1;           /* the epochs that have been chosen */
byte noted[2];           /* the runs that each service has met */
byte stamped;            /* those that have had a promise witnessed by the second */
byte p, o, e;            /* zero between steps */

#define LATEST(set, p) (((set) >> at[p].epoch) <= 1)
#ifdef MEMBERS_TAKE_ANY_RUN
#define TAKES(o, p) true
#else
#define TAKES(o, p) (!TWIN(p) || LATEST(at[o].runs, p))
#endif
#define LINKED(p, o) (MEMBER(p) != MEMBER(o) && TAKES(o, p) && TAKES(p, o))

#if defined(WITNESSES_TAKE_ANY_RUN) || defined(NO_WITNESSES)
#define VOUCHED(p) true
#else
#define VOUCHED(p) (!TWIN(p) || LATEST(noted[at[p].service], p))
#endif
#ifdef NO_WITNESSES
#define DECIDED(p) TWO(at[p].promised)
#else
#define DECIDED(p) (at[p].promised == 7 || TWO(at[p].firm))
#endif
#define WAITING(p) (at[p].role == CANDIDATE || at[p].role == LEADER)

inline become(n, newRole, newTerm) {
	at[n].term = newTerm; at[n].role = newRole; at[n].promised = 0; at[n].firm = 0; at[n].promiser = 0
}

inline start() {
	become(p, ASKING, at[p].term); at[p].floor = 0; at[p].heard = 0; at[p].proven = 0; at[p].missedRun = 0;
	used = used | BIT(e); at[p].epoch = e; at[p].runs = at[p].runs | BIT(e)
}

inline meet() {
	at[o].runs = at[o].runs | (TWIN(p) -> BIT(at[p].epoch) : 0);
	at[p].runs = at[p].runs | (TWIN(o) -> BIT(at[o].epoch) : 0)
}

inline promise(n) {
	at[p].promised = at[p].promised | BIT(MEMBER(n));
	at[p].promiser = (TWIN(n) -> at[n].epoch : at[p].promiser)
}

/* The steps of a twin by itself. */
inline alone() {
	if
	:: select(e : 1 .. RUNS); /* It starts a run, which may then lie idle for any time, */
		if
		:: d_step { !(used & BIT(e)) -> start() } /* on its own disk, */
		:: d_step { !(used & BIT(e)) ->           /* on a copy of the other's, */
			o = 3 - p;
			at[p].term = at[o].term; at[p].log = at[o].log; at[p].runs = at[o].runs; at[p].service = at[o].service; at[p].lacks = at[o].lacks;
			start()
		}
		:: d_step { !(used & BIT(e)) ->           /* or on the first disk, which a change of witnesses has disproved. */
			at[p].term = 1; at[p].log = 0; at[p].runs = 1; at[p].service = 1; at[p].lacks = 1 | stamped; start()
		}
		:: else
		fi
#ifndef NO_WITNESSES
	:: d_step { at[p].role == ASKING && VOUCHED(p) ->
		noted[at[p].service] = noted[at[p].service] | BIT(at[p].epoch); at[p].proven = (at[p].lacks == 0)
	}
#endif
	:: d_step { at[p].role == ASKING && (at[p].heard == 6 || at[p].heard != 0 && at[p].proven && !at[p].missedRun) ->
		at[p].role = FOLLOWER; at[p].heard = 0; at[p].proven = 0; at[p].missedRun = 0
	}
	:: d_step { UP(p) && at[p].floor == 0 -> /* It is repaired, which makes up for every earlier run. */
		e = BIT(at[p].epoch) - 1; at[p].runs = at[p].runs | e; at[p].lacks = at[p].lacks & ~e
	}
	:: else
	fi
}

inline elected() {
	e = at[p].term;
	assert(entries[e] == 0);                            /* one leader in a term */
	assert(committed > e || HAS(at[p].log, committed))  /* it has every write */
}

#ifdef SETTLES_ANY_LOG
#define UNCHANGED(p, o) (at[p].term == at[o].term)
#else
#define UNCHANGED(p, o) (at[p].term == at[o].term && at[p].log == at[o].log)
#endif

inline act() {
	if
	:: d_step { at[p].role < LEADER && at[p].floor == 0 && at[p].term < TERMS ->
		e = at[p].term + 1; become(p, CANDIDATE, e); promise(p)
	}
	:: d_step { at[p].role == CANDIDATE && DECIDED(p) ->
		elected(); entries[e] = entries[at[p].log] | BIT(e); at[p].log = e; become(p, LEADER, e); promise(p)
	}
	:: d_step { at[p].role == LEADER && DECIDED(p) ->
		assert(HAS(at[p].log, committed) || HAS(committed, at[p].log)); /* commits form one log */
		committed = MAX(committed, at[p].log); become(p, SERVING, at[p].term)
	}
	:: else
	fi
}

inline exchange() {
	if
	:: d_step { at[p].role == ASKING && LINKED(p, o) ->
		meet();
#ifndef NO_ACCOUNTING
		at[p].missedRun = at[p].missedRun || (at[o].runs & ~at[p].runs) != 0;
#endif
		at[p].term = MAX(at[p].term, at[o].term); at[p].floor = MAX(at[p].floor, at[o].log); at[p].heard = at[p].heard | BIT(o)
	}
	:: d_step { at[p].role == ASKING && LINKED(p, o) && UNCHANGED(p, o) -> /* A settlement. */
#ifndef SETTLES_UNMET
		meet();
#endif
#if !defined(NO_ACCOUNTING) && !defined(SETTLES_UNACCOUNTED)
		at[p].missedRun = at[p].missedRun || (at[o].runs & ~at[p].runs) != 0;
#endif
		at[p].heard = at[p].heard | BIT(o)
	}
	:: d_step { at[p].role == CANDIDATE && UP(o) && LINKED(p, o) && at[o].term < at[p].term && at[p].log >= MAX(at[o].log, at[o].floor) ->
		meet(); become(o, FOLLOWER, at[p].term); promise(o)
	}
	:: d_step { (at[p].role == LEADER || at[p].role == SERVING) && UP(o) && LINKED(p, o) && at[o].term <= at[p].term ->
		meet(); become(o, FOLLOWER, at[p].term); at[o].log = at[p].log;
		if :: at[p].role == LEADER -> promise(o) :: else fi
	}
#ifndef NO_WITNESSES
	:: d_step { /* The disk of o is witnessed, by the run that promised. */
		WAITING(p) && TWO(at[p].promised) && (at[p].promised & BIT(MEMBER(o))) &&
		(!TWIN(o) || UP(o) && at[o].epoch == at[p].promiser && VOUCHED(o)) ->
		at[p].firm = at[p].firm | BIT(MEMBER(o));
		if
		:: TWIN(o) ->
			e = at[o].service; noted[e] = noted[e] | BIT(at[o].epoch); stamped = stamped | e << at[o].epoch;
			at[3 - o].lacks = at[3 - o].lacks | (at[3 - o].service == e -> BIT(at[o].epoch) : 0)
		:: else
		fi
	}
#endif
	:: else
	fi
}

/* A leader that would be confirmed has every committed entry. */
#define AGREES(o) (UP(o) && LINKED(p, o) && at[o].term <= at[p].term)
#ifdef READS_NOT_FIRM
#define FIRM(o) true
#else
#define FIRM(o) VOUCHED(o)
#endif
#define WITH(o)  (AGREES(o) && FIRM(o) && FIRM(p))
#define WITH_ALL ((TWIN(p) || AGREES(0) || AGREES(3)) && (p == 1 || AGREES(1)) && (p == 2 || AGREES(2)))

inline check() {
	for (p : 0 .. 3) {
		at[p].floor = (at[p].log >= at[p].floor -> 0 : at[p].floor);
		assert(at[p].role != SERVING || !(WITH_ALL || WITH(0) || WITH(1) || WITH(2) || WITH(3)) || HAS(at[p].log, committed))
	}
	p = 0; o = 0; e = 0
}

active proctype group() {
	d_step {
		entries[0] = 1; entries[1] = 3; noted[0] = 1;
		for (p : 0 .. 2) { at[p].term = 1; at[p].runs = 1 }
		at[3].term = 1; at[3].runs = 1; at[3].role = OFF;
		p = 1; at[1].log = 1; at[1].role = LEADER; promise(1); p = 0
	}
	do
	:: atomic {
		select(p : 0 .. 3);
		if
		:: TWIN(p) -> alone()
		:: act()
		:: select(o : 0 .. 3); exchange()
		fi;
		d_step { check() }
	}
	od
}
