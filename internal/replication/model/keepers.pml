/* The catalog's log on its keepers: packages keeper and coordinator/keptlog.
 *
 * Each leader starts from any prefix of the chosen log, as coordinators on old, cloned or recovered disks do, and none
 * ever stops. Any call may be lost. One keeper of each list is rolled back again and again, so it agrees to everything and
 * remembers nothing; it has no state here, and each quorum counts it. A record is named by the leader that first proposed it.
 *
 * With four keepers a quorum is two of three sound ones. That is also the rule for three nodes and three rolled-back coordinators.
 *
 * Checked: one record at most is chosen for each index, keepers know only chosen ones as chosen, and a confirmed read
 * misses no record.
 *
 * Options:
 *   CHANGE             the first leader's first record replaces every sound keeper
 * Each of these breaks a rule, and must fail:
 *   MAJORITY           a quorum is a majority of three keepers
 *   IGNORES_PROPOSED   a new leader does not finish its predecessor's record
 *   ACCEPTS_ANY_EPOCH  keepers store records of earlier epochs than they promised
 *   UNCONFIRMED_READS  a leader answers without asking the keepers
 *   KEEPS_EPOCH        a leader that finishes another's change of keepers does not ask the new ones for promises
 */
#ifdef MAJORITY
#define KEEPERS 3
#define QUORUM 2
#else
#ifndef KEEPERS
#define KEEPERS 4
#endif
#define QUORUM ((KEEPERS + 3) / 2)
#endif
#ifndef LEADERS
#define LEADERS 3
#endif
#define RECORDS 2
#define quit head = 0; ahead = 0; epoch = 0; record = 0; votes = 0; best = 0; before = 0; goto stop
#define SOUND (KEEPERS - 1)

#ifdef CHANGE
#define DISKS (2 * SOUND)
#define changes(index, record) (index == 0 && record == 1)
#else
#define DISKS SOUND
#define changes(index, record) false
#endif
/* The first sound keeper of the list that chooses the record after head. */
#define first ((head > 0 && changes(0, chosen[0])) -> SOUND : 0)

byte chosen[RECORDS], firstEpoch[LEADERS + 1];
byte length; /* of the log that coordinators have applied */

/* Each keeper has `known` chosen records, and perhaps one more, `last`, which it stored in the epoch `accepted`. */
byte promised[DISKS], known[DISKS], last[DISKS], accepted[DISKS];

/* Calls any of the list's keepers, and leaves the number that agreed in votes. The calls take one step, which keeps the
 * search small; the simulation in package keptlog delays each by itself. */
#define poll(call) atomic { \
	k = first; votes = 1; \
	do \
	:: k < first + SOUND -> if :: skip :: call fi; k++ \
	:: else -> k = 0; break \
	od; \
	if :: votes < QUORUM -> quit :: else -> votes = 0 fi \
}

inline promise() {
	if
	:: epoch > promised[k] ->
		promised[k] = epoch; votes++;
		if
		:: known[k] > ahead -> ahead = known[k]
		:: known[k] == head && last[k] != 0 && accepted[k] > best -> record = last[k]; best = accepted[k]
		:: else
		fi
	:: else
	fi
}

/* A keeper that lags gets the chosen records first. */
inline append() {
	if
#ifdef ACCEPTS_ANY_EPOCH
	:: known[k] <= head ->
#else
	:: known[k] <= head && epoch >= promised[k] ->
#endif
		promised[k] = epoch; known[k] = head; last[k] = record; accepted[k] = epoch; votes++
	:: else
	fi
}

inline confirm() {
	if
	:: promised[k] <= epoch && known[k] <= head -> votes++
	:: else
	fi
}

proctype leader(byte self) {
	byte head, ahead, epoch, record, best, votes, k, before;
	atomic { select(head : 0 .. length) };
campaign:
	/* Any epoch above the head's may be asked for, even one that another leader has. */
	atomic {
		select(epoch : 1 .. LEADERS);
		if
		:: head > 0 && changes(0, chosen[0]) && epoch <= firstEpoch[1] -> quit
		:: else
		fi;
		ahead = head; record = 0;
		poll(promise());
		best = 0;
#ifdef IGNORES_PROPOSED
		record = 0;
#endif
		if
		:: ahead > head -> head = ahead; goto campaign
		:: else -> ahead = 0
		fi
	};
write:
	atomic {
		if
		:: head == RECORDS -> quit
		:: head < RECORDS && record == 0 ->
			record = self;
			if
			:: changes(head, record) -> firstEpoch[self] = epoch
			:: else
			fi
		:: else
		fi;
		poll(append());
		assert(chosen[head] == 0 || chosen[head] == record);
		chosen[head] = record; head++;
		length = (head > length -> head : length);
		if
#ifndef KEEPS_EPOCH
		:: record != self && changes(head - 1, record) -> goto campaign
		:: record != self && !changes(head - 1, record) -> record = 0; goto write
#else
		:: record != self -> record = 0; goto write
#endif
		:: record == self -> record = 0
		fi
	};
	/* It has written a record of its own, and now serves. */
	if
	:: goto write
	:: before = length
	fi;
#ifndef UNCONFIRMED_READS
	poll(confirm());
#endif
	atomic { assert(head >= before); quit };
stop:
	skip
}

init {
	byte i;
	atomic { for (i : 1 .. LEADERS) { run leader(i) } }
}
