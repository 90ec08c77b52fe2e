/* Prunes that race with backups and with each other: marker.scan in internal/storage/repository/mark.go.
 *
 * One prune has listed an object and wants to delete it. Point 0 needs that object, and so does any point that is built
 * on one which does. A restore is a backup that stores no root. Other prunes may choose any roots, whatever their holds,
 * and their deletions may take effect at any later time. A listing shows only what was there at both its ends.
 * Copies are left out.
 *
 * Each of these options plants a bug:
 *   ONE_ROUND        the scan lists holds and points once
 *   NO_SCAN_HOLD     it does not check its own hold
 *   NO_PARENT_CHECK  a job does not look for its point after storing its hold
 */
#ifndef JOBS
#define JOBS 3
#endif
#ifdef ONE_ROUND
#define ROUNDS 1
#else
#define ROUNDS 2
#endif
#define BIT(i) (1 << (i))

/* These are sets of points that need the object. Job i has hold i, and adds point i. */
byte roots = 1, holds, running;
byte chosen, doomed; /* by other prunes, before and after they have deleted the scans' holds that they saw */
bool scanHold, scanHoldSeen, deleted;

active [JOBS] proctype job() {
	byte own = BIT(_pid + 1), parent;
	atomic { select(parent : 0 .. JOBS); parent = BIT(parent) }
	roots & parent;
	holds = holds | own;
	if
#ifndef NO_PARENT_CHECK
	:: !(roots & parent)
	:: atomic { roots & parent -> running = running | own; parent = 0 }
#else
	:: running = running | own
#endif
		if
		:: roots = roots | own
		:: skip
		fi
	fi;
	atomic { running = running & ~own; holds = holds & ~own; parent = 0 }
}

active proctype otherPrunes() {
	byte i;
	do
	:: atomic { chosen = roots; scanHoldSeen = scanHold }
	:: atomic { scanHold = scanHold && !scanHoldSeen; doomed = doomed | chosen; chosen = 0; scanHoldSeen = false }
	:: atomic { select(i : 0 .. JOBS); roots = roots & ~(doomed & BIT(i)); i = 0 }
	od
}

inline list(set) {
	first = set;
	atomic { !(first & set); first = 0 } /* a prune that sees a need goes no further */
}

active proctype prune() {
	byte first, round;
	do
	:: atomic { scanHold = true; scanHoldSeen = false }
		for (round : 1 .. ROUNDS) {
			list(holds);
			list(roots)
		}
#ifdef NO_SCAN_HOLD
		break
#else
		if
		:: scanHold -> break
		:: else
		fi
#endif
	od;
	deleted = true
}

active proctype audit() { assert(!(deleted && (roots || running))) }
