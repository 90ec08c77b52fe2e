/*
 * One Raft group with one disk that may be rolled back, and any members absent. check.sh runs it.
 *
 * Witnesses are modelled here as one service that never forgets. witnesses.pml shows that five
 * ordinary processes provide that service for a disk.
 *
 * The rule, one of:
 *   (none)              Each disk has witnesses. A decision needs a majority of witnessed promises, or so
 *                       many promises that a majority is left if any unwitnessed one is forgotten. A restarted
 *                       member hears from everyone, or from one member if its disk has every witnessed promise.
 *   -DGROUP_WITNESSES   Each group has witnesses, which hold a term and a position. A decision needs that many
 *                       promises, or a majority and the witnesses. A restarted member hears from everyone,
 *                       or from one member and the witnesses.
 *   -DHEAR_EVERYONE     No witnesses. A restarted member hears from everyone.
 * The group:
 *   -DMOVE              Member 3 replaces member 2 by joint consensus. As in the Raft library, a member
 *                       uses a new membership once it knows that the entry is committed.
 *   -DLOG_ONLY          Member 2 holds the log and no data. It may lead, but takes no writes and serves no reads.
 *   -DASLEEP            Member 0 is appointed to lead the first term, and serves reads before it has made any entry.
 *   -DTERMS, -DENTRIES  The number of terms, and of entries in each.
 *   -DVICTIM            The only member whose disk may be rolled back. By default any one may.
 * Checks, besides those of safety:
 *   -DSERVES            While no disk is old, the group can elect a leader without any one member.
 * Planted bugs: -DNO_GATE, -DNO_VOTE_GATE, -DOWN_PROMISE_IS_FIRM, -DREPEAT_VOTE, -DNO_PROOF,
 * -DANY_RUN_CERTIFIES, -DLOG_ONLY_NEVER_LEADS, -DANY_RUN_IS_APPOINTED, -DASLEEP_READS_ALONE.
 *
 * A request and its answer are one step, and the sender acts on the answers in a later step or never.
 * That covers lost and late answers, and a leader that never learns of its successor covers late requests.
 * A restarted member collects its answers in one step. A leader has one uncommitted entry of its own at a time.
 * No member has to stand for election, so one that sleeps needs no state of its own. twins.pml has settlements.
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 1
#endif
#ifdef MOVE
#define N 4
#else
#define N 3
#endif

/* Entries are numbered in the order that Raft compares logs in, and a log is named by its last entry.
 * Entry 0 is the group's beginning. */
#define LAST        (TERMS * ENTRIES)
#define FIRST(t)    (((t) - 1) * ENTRIES + 1)
#define TERM(e)     (((e) + ENTRIES - 1) / ENTRIES)
#define BIT(n)      (1 << (n))
#define HAS(log, e) ((entries[log] & BIT(e)) != 0)
#define MAX(a, b)   ((a) > (b) -> (a) : (b))

/* Memberships, and sets of members as bits. */
#define BEFORE 0
#define JOINT  1
#define AFTER  2
#define TWO(s)          (((s) & ((s) - 1)) != 0)
#define VOTERS(c)       (c == BEFORE -> 7 : (c == JOINT -> 15 : 11))
#define QUORUM(c, s)    ((c == AFTER || TWO((s) & 7)) && (c == BEFORE || TWO((s) & 11)))
#define MEMBERSHIP(m)   membership[member[m].commit]
#define VOTES(m)        ((VOTERS(MEMBERSHIP(m)) & BIT(m)) != 0)

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2
#define ASKING    3

typedef Member {
	unsigned term : 3; unsigned log : 3; unsigned commit : 3; /* on disk */
#ifdef REPEAT_VOTE
	unsigned vote : 2;
#endif
	unsigned role : 2; unsigned floor : 3;
	unsigned promised : 4;  /* who has voted for it, or stored its last entry */
	unsigned earlier : 4;   /* whose promise was made by a run that has ended */
	unsigned firm : 4       /* whose promise has been witnessed */
}
Member member[N];
byte entries[LAST + 1];     /* the entries in each log, or 0 if there has been no such log */
byte membership[LAST + 1];  /* as of each entry */
byte committed;             /* the last entry that any leader has committed */

Member copy;                /* of the victim's disk */
byte victim = N;
bit copyLacksWitnessed;     /* a promise that the victim made after the copy has been witnessed */
bit disproved, rolledBack;  /* about the victim's present disk */
byte witnessTerm, witnessLog;

byte m, o, e;               /* the acting member, another, and an entry; zero between steps */

#ifdef VICTIM
#define MAY_BE_OLD(m) (m == VICTIM)
#else
#define MAY_BE_OLD(m) true
#endif
#ifdef LOG_ONLY
#define HAS_DATA(m) (m != 2)
#else
#define HAS_DATA(m) true
#endif
#ifdef LOG_ONLY_NEVER_LEADS
#define MAY_LEAD(m) (VOTES(m) && HAS_DATA(m))
#else
#define MAY_LEAD(m) VOTES(m)
#endif

#if defined(HEAR_EVERYONE)
#define PROVEN(m) false
#elif defined(GROUP_WITNESSES) || defined(NO_PROOF)
#define PROVEN(m) true
#else
#define PROVEN(m) (m != victim || !disproved)
#endif

/* The gate: a quorum is left whichever member forgets a promise that was not witnessed. */
#define LEFT(m, o)  QUORUM(MEMBERSHIP(m), member[m].promised & ~(BIT(o) & ~member[m].firm))
#define MAJORITY(m) QUORUM(MEMBERSHIP(m), member[m].promised)
#if defined(HEAR_EVERYONE) || defined(NO_GATE)
#define DECIDED(m) MAJORITY(m)
#elif defined(OWN_PROMISE_IS_FIRM)
#define DECIDED(m) (MAJORITY(m) && (m == 0 || LEFT(m, 0)) && (m == 1 || LEFT(m, 1)) && (m == 2 || LEFT(m, 2)))
#else
#define DECIDED(m) (LEFT(m, 0) && LEFT(m, 1) && LEFT(m, 2) && LEFT(m, 3))
#endif
#ifdef NO_VOTE_GATE
#define ELECTED(m) MAJORITY(m)
#else
#define ELECTED(m) DECIDED(m)
#endif

#define WAITING(m) (member[m].role == CANDIDATE || member[m].role == LEADER && member[m].commit != member[m].log)
#ifdef REPEAT_VOTE
#define FREE_TO_VOTE(o, m) (member[o].term < member[m].term || member[o].term == member[m].term && member[o].vote == m)
#else
#define FREE_TO_VOTE(o, m) (member[o].term < member[m].term)
#endif

inline elected() {
	e = FIRST(member[m].term);
	assert(entries[e] == 0);                                                   /* one leader in a term */
	assert(TERM(committed) > member[m].term || HAS(member[m].log, committed)); /* it has every write */
	member[m].role = LEADER
}

inline become(n, newRole, newTerm) {
#ifdef REPEAT_VOTE
	member[n].vote = (newTerm > member[n].term -> m : member[n].vote);
#endif
	member[n].term = newTerm; member[n].role = newRole; member[n].promised = 0; member[n].firm = 0; member[n].earlier = 0
}

inline append(entry, change) {
	entries[entry] = entries[member[m].log] | BIT(entry);
	membership[entry] = membership[member[m].log] + change;
	member[m].log = entry; member[m].promised = BIT(m); member[m].firm = 0; member[m].earlier = 0
}

inline restart() {
#if !defined(GROUP_WITNESSES) && !defined(HEAR_EVERYONE) && !defined(ANY_RUN_CERTIFIES)
	for (o : 0 .. N - 1) { member[o].earlier = member[o].earlier | member[o].promised & ~member[o].firm & BIT(m) }
#endif
	become(m, ASKING, member[m].term); member[m].floor = 0
}

/* A member that does not vote answers with its commit position. */
inline hear(n) {
	member[m].term = MAX(member[m].term, member[n].term);
	member[m].floor = MAX(member[m].floor, (VOTES(n) -> member[n].log : member[n].commit))
}

/* The steps of member m by itself. */
inline act() {
	if
	:: d_step { member[m].role != ASKING -> restart() }
	:: d_step {
		victim == N && MAY_BE_OLD(m) ->
		victim = m; copy.term = member[m].term; copy.log = member[m].log; copy.commit = member[m].commit
#ifdef REPEAT_VOTE
		; copy.vote = member[m].vote
#endif
	}
	:: d_step {
		victim == m ->
		member[m].term = copy.term; member[m].log = copy.log; member[m].commit = copy.commit;
#ifdef REPEAT_VOTE
		member[m].vote = copy.vote;
#endif
		disproved = copyLacksWitnessed; rolledBack = 1; restart()
	}
	:: d_step { /* It hears from everyone who has not been removed. */
		member[m].role == ASKING ->
		for (o : 0 .. N - 1) { if :: o != m && (o != 2 || membership[committed] != AFTER) -> hear(o) :: else fi }
		member[m].role = FOLLOWER
	}
	:: d_step {
		member[m].role < LEADER && member[m].floor == 0 && MAY_LEAD(m) && member[m].term < TERMS ->
		e = member[m].term + 1; become(m, CANDIDATE, e); member[m].promised = BIT(m)
	}
	:: d_step { member[m].role == CANDIDATE && ELECTED(m) -> elected(); append(e, 0) }
	:: d_step {
		member[m].role == LEADER && WAITING(m) && DECIDED(m) ->
		assert(HAS(member[m].log, committed) || HAS(committed, member[m].log));    /* commits form one log */
		committed = MAX(committed, member[m].log);
		member[m].commit = member[m].log; member[m].promised = 0; member[m].firm = 0; member[m].earlier = 0
	}
	:: member[m].role == LEADER && !WAITING(m) && TERM(member[m].log + 1) == member[m].term ->
		e = member[m].log + 1;
		assert(entries[e] == 0);
		if
		:: d_step { HAS_DATA(m) -> append(e, 0) }
#ifdef MOVE
		:: d_step { MEMBERSHIP(m) == BEFORE || MEMBERSHIP(m) == JOINT && m != 2 -> append(e, 1) }
#endif
		:: else
		fi
#ifdef ANY_RUN_IS_APPOINTED
	:: d_step { m == 0 && member[m].role == ASKING && member[m].term == 1 && member[m].log == 0 -> member[m].role = LEADER }
#endif
#ifdef GROUP_WITNESSES
	:: d_step { /* The witnesses vote as a voter does, and note a position that a follower holds. */
		WAITING(m) && MAJORITY(m) && member[m].log >= witnessLog &&
		(witnessTerm < member[m].term || witnessTerm == member[m].term && member[m].role == LEADER) ->
		witnessTerm = member[m].term; member[m].firm = 15;
		witnessLog = (member[m].role == LEADER -> member[m].log : witnessLog)
	}
#endif
	:: else
	fi
}

/* The steps between members m and o. */
inline exchange() {
	if
	:: d_step {
		member[m].role == ASKING && m != o && PROVEN(m) ->
		hear(o); member[m].role = FOLLOWER;
		member[m].term = MAX(member[m].term, witnessTerm); member[m].floor = MAX(member[m].floor, witnessLog)
	}
	:: d_step {
		member[m].role == CANDIDATE && m != o && member[o].role != ASKING && FREE_TO_VOTE(o, m) &&
		member[m].log >= member[o].log && member[m].log >= member[o].floor ->
		become(o, FOLLOWER, member[m].term); member[m].promised = member[m].promised | BIT(o)
	}
	:: d_step {
		member[m].role == LEADER && m != o && member[o].role != ASKING && member[o].term <= member[m].term ->
		become(o, FOLLOWER, member[m].term);
		member[o].log = (HAS(member[o].log, member[m].log) -> member[o].log : member[m].log);
#ifdef MOVE /* Nothing else depends on what a follower knows to be committed. */
		member[o].commit = MAX(member[o].commit, member[m].commit);
#endif
		member[m].promised = (WAITING(m) -> member[m].promised | BIT(o) : 0);
		member[m].earlier = member[m].earlier & ~BIT(o)
	}
#if !defined(GROUP_WITNESSES) && !defined(HEAR_EVERYONE)
	:: d_step { /* The disk of o is witnessed. A run cannot do that for the promise of an earlier run. */
		WAITING(m) && MAJORITY(m) && !DECIDED(m) && (member[m].promised & ~member[m].earlier & BIT(o)) ->
		member[m].firm = member[m].firm | BIT(o);
		copyLacksWitnessed = copyLacksWitnessed || o == victim
	}
#endif
	:: else
	fi
}

/* A leader that a quorum would confirm has every committed entry. */
#define CONFIRMS(o)  (o < N && member[o % N].role != ASKING && member[o % N].term <= member[m].term -> BIT(o) : 0)
#ifdef ASLEEP
#define UP_TO_DATE   (TERM(member[m].commit) == member[m].term || member[m].term == 1)
#else
#define UP_TO_DATE   (TERM(member[m].commit) == member[m].term)
#endif
#ifdef ASLEEP_READS_ALONE
#define CONFIRMED    (member[m].log == 0)
#else
#define CONFIRMED    QUORUM(MEMBERSHIP(m), CONFIRMS(0) | CONFIRMS(1) | CONFIRMS(2) | CONFIRMS(3))
#endif
#define MAY_READ     (member[m].role == LEADER && HAS_DATA(m) && UP_TO_DATE && CONFIRMED)

/* Members m and o are the only two up, and can both finish recovering and elect m. */
#define ELECTS(m, o) (MAY_LEAD(m) && member[m].log >= member[o].log && member[m].log >= witnessLog && \
	(member[m].role != ASKING || PROVEN(m)) && (member[o].role != ASKING || PROVEN(o)))

inline check() {
	for (m : 0 .. N - 1) {
		member[m].floor = (member[m].log >= member[m].floor -> 0 : member[m].floor);
		assert(!MAY_READ || HAS(member[m].log, committed));
#ifdef SERVES
		o = (m + 1) % 3;
		assert(rolledBack || ELECTS(m, o) || ELECTS(o, m));
#endif
	}
	/* A disk is repaired once its member has recovered and reached its floor. */
	disproved = disproved && (member[victim % N].role == ASKING || member[victim % N].floor != 0);
	m = 0; o = 0; e = 0
}

active proctype group() {
	d_step { entries[0] = 1; member[0].term = 1; member[0].role = LEADER;
#if defined(ASLEEP)
#elif defined(MOVE)
		append(1, 1)
#else
		append(1, 0)
#endif
		for (o : 1 .. N - 1) { member[o].term = 1 }
		o = 0
	}
	do
	:: atomic {
		select(m : 0 .. N - 1);
		if
		:: act()
		:: select(o : 0 .. N - 1); exchange()
		fi;
		d_step { check() }
	}
	od
}
