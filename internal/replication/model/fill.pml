/*
 * How a member that holds only the log gets its data: logonly.go, and the loader's record in node/load. check.sh runs it.
 * group.pml shows that such a member keeps the group's log safe, so here committed entries simply arrive.
 *
 * The data comes from the backup, which the loader attaches and the member then takes, or from a snapshot. Both may be under way
 * at once. The data and the member's record are in separate databases, and either may store its unsynced writes at any time.
 * Power may fail between any two steps.
 *
 * Checked:
 *   - A member that counts as filled has the backup's pairs and every entry that it has applied, and no more than is committed.
 *   - It can always apply the next entry. So without data it has its whole log, from which and the backup a shard can be recovered.
 *   - Once the catalog counts it as a copy, it never holds only the log again.
 *
 * Planted bugs: -DNO_DATA_SYNC, -DNO_RECORD_SYNC, -DTRIMS_WITHOUT_DATA, -DSNAPSHOT_PAST_COMMIT, -DFILLS_TWICE, -DKEEPS_LOADER_RECORD.
 */
#define ENTRIES 3

/* Data is a set of bits: bit 0 for the backup's pairs, and one for each entry. */
#define BIT(n)   (1 << (n))
#define UP_TO(n) (BIT((n) + 1) - 1)

typedef Record { bit logOnly = 1; byte applied; byte base /* the log has the entries after this */ }
Record record, storedRecord;
byte data, storedData;
byte commit, applied;

/* Who may change the data. */
#define NOBODY   0
#define LOADER   1
#define SNAPSHOT 2
#define MEMBER   3
byte lease;
bit loaded;  /* the loader's record, which is always synced */
bit counted; /* the catalog has cleared the member's mark */

/* The member's next step in a fill, and the entry that the new data is as of. */
#define IDLE       0
#define INSTALLING 1
#define SYNCING    2
#define RECORDING  3
byte step, asOf;

#ifdef FILLS_TWICE
#define MAY_FILL true
#else
#define MAY_FILL record.logOnly
#endif
#ifdef SNAPSHOT_PAST_COMMIT
#define NEWEST ENTRIES
#else
#define NEWEST commit
#endif
#ifdef TRIMS_WITHOUT_DATA
#define MAY_TRIM true
#else
#define MAY_TRIM !record.logOnly
#endif

inline assign(to, from) { to.logOnly = from.logOnly; to.applied = from.applied; to.base = from.base }

inline loader() {
	if
	:: lease == NOBODY -> lease = LOADER; data = BIT(0)
	:: lease == LOADER && !loaded -> storedData = data; loaded = 1
	:: lease == LOADER -> /* it gives the replica up */
#ifndef KEEPS_LOADER_RECORD
		loaded = 0;
#endif
		lease = NOBODY; data = 0
	:: lease == MEMBER && !record.logOnly -> loaded = 0
	fi
}

inline member() {
	if
	:: step == IDLE && commit < ENTRIES -> commit++
	:: step == IDLE && applied < commit ->
		applied++;
		data = (record.logOnly -> data : data | BIT(applied))
	:: step == IDLE && MAY_TRIM -> storedData = data; record.applied = applied; record.base = applied
	:: step == IDLE && !record.logOnly -> counted = 1
	:: step == IDLE && MAY_FILL && loaded && lease == LOADER -> lease = MEMBER; asOf = record.applied; step = SYNCING
	:: step == IDLE && MAY_FILL && (lease == NOBODY || lease == MEMBER) ->
		select(asOf : 0 .. ENTRIES);
		if
		:: asOf <= NEWEST -> lease = SNAPSHOT; data = 0; step = INSTALLING
		:: else -> asOf = 0
		fi
	:: step == INSTALLING -> lease = MEMBER; data = UP_TO(asOf); step = SYNCING
	:: step == SYNCING ->
#ifndef NO_DATA_SYNC
		storedData = data;
#endif
		step = RECORDING
	:: step == RECORDING ->
		record.logOnly = 0; record.applied = asOf; applied = asOf; asOf = 0; step = IDLE
#ifndef NO_RECORD_SYNC
		; assign(storedRecord, record)
#endif
	fi
}

/* Groups claim their data first, then the loader. What nobody claims is swept away. */
inline losePower() {
	assign(record, storedRecord); applied = record.applied; step = IDLE; asOf = 0;
	lease = (record.logOnly -> (loaded -> LOADER : NOBODY) : MEMBER);
	data = (lease == NOBODY -> 0 : storedData)
}

active proctype world() {
	do
	:: atomic {
		if
		:: loader()
		:: member()
		:: storedData = data
		:: assign(storedRecord, record)
		:: losePower()
		fi;
		assert(record.logOnly || (data & UP_TO(applied)) == UP_TO(applied) && data <= UP_TO(commit));
		assert(record.base <= applied && applied <= commit && (!record.logOnly || record.base == 0));
		assert(!counted || !record.logOnly)
	}
	od
}
