/*
 * A standing backup's cut, which leaves out the shards that have not changed since its last point.
 *
 * A point is one consistent cut if there is a moment at which, for every shard, it has all the writes that
 * a client could have seen, and only writes that were committed. The coordinator's steps fix that moment for all
 * shards at once, so one shard is enough here. Its content is the number of writes in its log. A split or
 * merge is a change of the record, since nodes note keys and not shards. A move is not, and nodes list no snapshot.
 *
 * Any member may apply a committed write at any time, and then show it: as the leader, after its caller has
 * timed out, or in a read without a leader. Holds are left out, because leaving a shard out must not rest on them.
 * pinned_cut.pml has how a shard is cut. A new leading coordinator goes on from the last point, or, if it has
 * not applied that point's commands itself, knows nothing.
 *
 * Each option plants a bug:
 *   RESTART_VOUCHES      a restarted node's empty list is believed
 *   ABSENT_VOUCHES       a node that does not answer is taken to have applied nothing
 *   IGNORES_RECORDS      a shard is not cut for a change of its record
 *   IGNORES_LATE_MEMBER  a member that joins during the cut is not looked at
 *   IGNORES_FORMER_MEMBER  nor is one that has left since the last point
 *   NO_LAST_ROUND        the lists come with the holds' answers, and are not read again
 *   FORGETS_AT_ASK       a try that fails has used the lists up
 *   FORGETS_AT_COMMIT    the next list begins when the point is stored, and not before its cut
 */
#define N 3
#ifndef WRITES
#define WRITES 2
#endif
#ifndef FAULTS
#define FAULTS 1
#endif

byte committed, seen, applied[N], writes, faults;
bool member[N] = {1, 1, 0};
/* A node has applied a write since the last point's question, and since this try's. */
bool listed[N], listedNow[N];
/* Its process has run since it answered the last point's question, and this try's. */
bool known[N], knownNow[N];
/* The record has changed since the last point's plan, and since this try's. */
bool changed = true, changedNow, joinedNow[N];
/* A node has stopped being a member since the last point's plan, and since this try's. */
bool departed[N], departedNow[N];
byte point; /* the shard's content in the last point */
bool trying;

inline changeRecord() { changed = true; changedNow = true }

active proctype cluster() {
  byte n;
  do
  :: atomic {
    if :: n = 0 :: n = 1 :: n = 2 fi;
    if
    :: writes < WRITES -> writes++; committed++
    :: member[n] && applied[n] < committed ->
      listed[n] = true; listedNow[n] = true; applied[n]++;
      if :: applied[n] > seen -> seen = applied[n] :: else fi
    :: member[n] && member[(n+1)%N] && applied[n] < applied[(n+1)%N] -> applied[n] = applied[(n+1)%N] /* a snapshot */
    :: member[n] && member[(n+2)%N] && applied[n] < applied[(n+2)%N] -> applied[n] = applied[(n+2)%N]
    :: faults < FAULTS -> faults++; /* restart */
      listed[n] = false; listedNow[n] = false;
#ifndef RESTART_VOUCHES
      known[n] = false; knownNow[n] = false
#endif
    :: faults < FAULTS && !member[n] -> faults++; member[n] = true; joinedNow[n] = true; applied[n] = 0
    :: faults < FAULTS && member[n] && member[0] + member[1] + member[2] > 1 -> faults++; member[n] = false; departed[n] = true; departedNow[n] = true
    :: faults < FAULTS && member[n] && !trying -> faults++; /* recover --shard: the log goes back to one member's */
      committed = applied[n]; seen = committed;
      member[0] = false; member[1] = false; member[2] = false; member[n] = true; changeRecord()
    :: faults < FAULTS && !trying -> faults++; changeRecord() /* a new coordinator that knows nothing */
    :: true
    fi;
    n = 0
  }
  od
}

inline readLists() {
  for (i : 0 .. N-1) {
    atomic {
      if
      :: vouches[i] && !knownNow[i] -> goto failed
      :: vouches[i] && knownNow[i] && listedNow[i] && !cut -> cut = true; again = true
      :: else
      fi
    }
  }
}

active proctype coordinator() {
  bool vouches[N], cut, again;
  byte i, seenThen, committedThen, content;
next:
  atomic { trying = true; cut = false; for (i : 0 .. N-1) { vouches[i] = false } }
  for (i : 0 .. N-1) { /* ask */
    atomic {
      if
      :: vouches[i] = known[i]; cut = cut || known[i] && listed[i]; listedNow[i] = false; knownNow[i] = true;
#ifdef FORGETS_AT_ASK
        listed[i] = false
#endif
      :: knownNow[i] = false
#ifdef ABSENT_VOUCHES
        ; vouches[i] = true; knownNow[i] = true; listedNow[i] = false
#endif
      fi
    }
  }
  atomic { /* plan */
#ifndef IGNORES_RECORDS
    cut = cut || changed;
#endif
#ifndef IGNORES_FORMER_MEMBER
    for (i : 0 .. N-1) { cut = cut || departed[i] && !vouches[i] }
#endif
    changedNow = false;
    for (i : 0 .. N-1) { cut = cut || member[i] && !vouches[i]; joinedNow[i] = false; departedNow[i] = false }
  }
  do /* The nodes hold writes, in rounds until one finds no new shard. */
  :: again = false; readLists();
    if :: again :: else -> break fi
  od;
  atomic { seenThen = seen; committedThen = committed; content = (cut -> committed : point) } /* the moment */
#ifndef NO_LAST_ROUND
  readLists(); /* with the release */
  if :: again -> goto failed :: else fi;
#endif
  atomic { /* the catalog, afterwards */
#ifndef IGNORES_LATE_MEMBER
    for (i : 0 .. N-1) { if :: !cut && joinedNow[i] && !vouches[i] -> goto failed :: else fi }
#endif
    trying = false
  }
  if :: goto failed /* the copy is lost */ :: true fi;
  atomic {
    assert(seenThen <= content && content <= committedThen);
    point = content; changed = changedNow;
    for (i : 0 .. N-1) {
#ifdef FORGETS_AT_COMMIT
      listedNow[i] = false;
#endif
      listed[i] = listedNow[i]; known[i] = knownNow[i]; departed[i] = departedNow[i]
    }
  }
failed:
  atomic { trying = false; again = false; seenThen = 0; committedThen = 0; content = 0; i = 0; goto next }
}
