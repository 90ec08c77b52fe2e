/*
 * A process, its clone and their five witnesses, of which witness 0 may be rolled back in place. check.sh runs it.
 *
 * The clone lists the runs that the original did when it was copied. The clone is proven by four witnesses, or by three listed runs whose
 * refusals of the original are firm. The original has a stamp witnessed by four, or by three while fewer than three listed
 * runs lack it. It unlists a run of witness 0 once that run's successor says that it has ended.
 *
 * Witness 0's own witnesses are one service that never forgets, as witness_twins.pml shows although the twins may be among
 * them. A refusal is firm once that service holds a later stamp, and an audit passes if the disk holds the service's stamp.
 * A repair adopts that stamp without what came before it.
 *
 * Checked: no stamp that the original begins after the clone's proof is witnessed.
 *
 * Planted bugs: -DNO_AUDIT, -DNOT_FIRM, -DEVERY_HOLDER_HAS_ENDED, -DFIRM_ONLY_AT_FIRST.
 */
#define W    5
#define RUNS 3

#define BIT(n)   (1 << (n))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define ALL      (BIT(W) - 1)

/* Witness 0's disk: whether it refuses the original, whether it has the stamp that follows that, and who wrote it last. */
typedef Disk { bit refuses; bit stamped; byte holder }
Disk disk, copy;
byte current, last; /* the present run of witness 0, and the holder that it found on the disk */
bit audited, repaired, service;
byte refusing; /* the other witnesses that refuse the original */

byte answered, sure; /* to the clone */
bit cloned, proven, restarted;
byte prover; /* the run of witness 0 that it lists, plus one */
byte listed = ALL, listedRun, stored, storedBy; /* of the original; storedBy is the run of witness 0 */
bit late; /* its stamp was begun after the proof */
byte w;

#ifdef NO_AUDIT
#define VOUCHES (current > 0)
#else
#define VOUCHES audited
#endif
#ifdef EVERY_HOLDER_HAS_ENDED
#define ENDED (VOUCHES && listedRun <= last)
#else
#define ENDED (VOUCHES && listedRun == last)
#endif
#ifdef NOT_FIRM
#define FIRM 1
#elif defined FIRM_ONLY_AT_FIRST
#define FIRM (service || restarted)
#else
#define FIRM service
#endif
#define SAME      (storedBy == listedRun -> ALL : ALL - 1)
#define WITNESSED (COUNT(stored) >= 4 || COUNT(stored) == 3 && COUNT(listed & ~(stored & SAME)) < 3)

inline assign(to, from) { to.refuses = from.refuses; to.stamped = from.stamped; to.holder = from.holder }

active proctype world() {
	do
	:: atomic {
		if
		:: assign(copy, disk)
		/* Witness 0 restarts under the same lock, on its disk or the copy. */
		:: current < RUNS -> if :: skip :: assign(disk, copy) fi;
			current++; last = disk.holder; disk.holder = current; audited = 0; repaired = 0
		:: current > 0 && !repaired && (disk.stamped || !service) -> audited = 1
		:: repaired = 1; disk.stamped = disk.stamped | service
		:: disk.refuses -> disk.stamped = 1; service = 1

		/* The clone is made, or calls a witness. All but witness 0 are alike, so it calls them in order. */
		:: !cloned -> cloned = 1; prover = (listed & 1 -> listedRun + 1 : 0)
		:: cloned -> disk.refuses = 1; answered = answered | 1; sure = (current + 1 == prover && FIRM -> sure | 1 : sure & ~1)
		:: cloned && COUNT(refusing) < W - 1 -> w = COUNT(refusing) + 1; refusing = refusing | BIT(w); answered = answered | BIT(w); sure = sure | BIT(w)
		:: COUNT(answered) >= 4 || COUNT(sure) >= 3 -> proven = 1
#ifdef FIRM_ONLY_AT_FIRST
		/* It restarts with the same list. Its last run has ended, but the original has not. Otherwise a restart only forgets answers. */
		:: cloned -> restarted = 1
#endif

		/* The original begins a stamp, or calls a witness. */
		:: stored = 0; late = proven
		:: !disk.refuses -> stored = stored | 1; storedBy = current;
			if :: ENDED -> listed = listed & ~1 :: else fi
		:: select(w : 1 .. W - 1); stored = stored | BIT(w) & ~refusing
		/* It withdraws a run, and lists the present one. A clone from before a withdrawal is an old disk, for witness_twins.pml. */
		:: !cloned && current > listedRun -> listed = listed & ~1
		:: stored & ~listed & 1 -> listed = listed | 1; listedRun = storedBy
		fi;
		w = 0;
		assert(!(late && WITNESSED))
	}
	od
}
