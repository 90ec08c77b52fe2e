/*
 * A backup's cut of one shard. changed_cut.pml has the shards that a standing backup leaves out.
 *
 * The cut's moment is when every node that takes part has answered the hold. A backup is one cut if each shard has
 * all the writes that were committed by then, and none that began later. The moment is the same for all shards, so one is
 * enough here. Its content is the number of writes in a prefix of its log. Splits and merges are left out.
 *
 * Leaders change at any time, a shard may have none at the moment, holds run out, proposals are refused, and a node may
 * take no part, or drop out and forget the cut, and yet lead.
 *
 * Each option plants a bug:
 *   UNCONFIRMED       any replica may say that the shard has not changed since its pin
 *   IGNORES_INDEXES   replicas that were pinned at different indexes need no mark
 *   NO_MARK_ON_WRITE  a write after the hold does not follow a mark
 *   IGNORES_LAPSE     a hold that ran out counts as one that was released
 *   IGNORES_TERM      a leader answers for writes that another has admitted
 *   IGNORES_REFUSAL   a mark that was refused is just proposed again
 *   LAST_MARK         a replica pins at every mark, not only at the first
 */
#ifndef N
#define N 2
#endif
#ifndef LOG
#define LOG 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#define NONE 255

mtype = {EARLY, LATE, MARK, OUT, PINNED, HELD, LAPSED, RELEASED, PROPOSED, REFUSED};

mtype log[LOG];
byte length, committed, applied[N];
byte leader, term = 1, inherited; /* inherited is the log's length at the election */
byte believes[N];                 /* the term that a replica last led with all earlier ones applied; it may not know of a later one */

mtype step[N] = OUT, mark[N];
byte pinnedAt[N], markedAt[N] = NONE, heldWrites[N], heldTerm[N], ownMark[N];
bool past, ended; /* the moment, and the try */
byte least, i, k; /* least is the writes that were committed by then */

inline count(upTo) { k = 0; for (i : 0 .. LOG-1) { k = k + (i < upTo && log[i] != MARK) } }
inline append(entry) { log[length] = entry; length++ }

inline proposeMark(n) {
  if
  :: mark[n] == 0 && length < LOG -> append(MARK); mark[n] = PROPOSED; ownMark[n] = length
  :: mark[n] == 0 -> mark[n] = REFUSED
  :: else
  fi
}

active proctype cluster() provided (!ended) {
  byte n;
  do
  :: atomic {
    select (n : 0 .. N-1);
    if
    :: length < LOG -> append(EARLY) /* it may have been admitted long ago */
    :: past && step[leader] != HELD ->
#ifndef NO_MARK_ON_WRITE
      if :: step[leader] == RELEASED -> proposeMark(leader) :: else fi;
#endif
      if :: length < LOG -> append(LATE) :: else fi
    :: committed < length -> committed++
    :: applied[n] < committed ->
#ifdef LAST_MARK
      if :: log[applied[n]] == MARK -> markedAt[n] = applied[n] :: else fi;
#else
      if :: log[applied[n]] == MARK && markedAt[n] == NONE -> markedAt[n] = applied[n] :: else fi;
#endif
      applied[n]++
    :: applied[leader] >= inherited -> believes[leader] = term
    :: term < TERMS -> term++; leader = n;
      do :: length > committed -> length--; log[length] = 0 :: break od;
      inherited = length;
      for (i : 0 .. N-1) { if :: ownMark[i] > length -> ownMark[i] = 0; mark[i] = REFUSED :: else fi }
    :: step[n] == HELD -> step[n] = LAPSED
    :: step[n] = OUT; heldTerm[n] = 0; heldWrites[n] = 0
    :: past && step[n] == HELD -> step[n] = RELEASED
    :: past && step[n] == LAPSED -> step[n] = RELEASED;
#ifndef IGNORES_LAPSE
      heldTerm[n] = 0
#endif
    fi;
    n = 0; i = 0
  }
  od
}

active proctype coordinator() {
  byte n, index = NONE, content;
  bool differ, marked;
  for (n : 0 .. N-1) { /* pin */
    atomic {
      if
      :: step[n] = PINNED; pinnedAt[n] = applied[n];
#ifndef IGNORES_INDEXES
        differ = differ || index != NONE && index != applied[n];
#endif
        index = applied[n]
      :: true
      fi
    }
  }
  index = 0;
  for (n : 0 .. N-1) { /* hold */
    atomic { if :: step[n] == PINNED -> step[n] = HELD; count(applied[n]); heldWrites[n] = k; heldTerm[n] = believes[n]; i = 0; k = 0 :: else fi }
  }
  atomic { past = true; count(committed); least = k; i = 0; k = 0 }
  do /* check, on whichever replica leads */
  :: atomic {
    n = leader;
#ifdef UNCONFIRMED
    select (n : 0 .. N-1);
    count(applied[n]);
#else
    count(committed);
#endif
    content = k; count(pinnedAt[n]);
    if
    :: step[n] == RELEASED && !differ && k == content -> break
    :: step[n] == RELEASED && mark[n] == 0 -> proposeMark(n)
    :: step[n] == RELEASED && mark[n] == REFUSED -> mark[n] = 0;
#ifndef IGNORES_REFUSAL
      heldTerm[n] = 0
#endif
    :: step[n] == RELEASED && mark[n] == PROPOSED && applied[n] >= ownMark[n] ->
      count(markedAt[n]); content = k; marked = true;
#ifdef IGNORES_TERM
      if :: content == heldWrites[n] || heldTerm[n] != 0 -> break :: else -> goto over fi
#else
      if :: content == heldWrites[n] || heldTerm[n] == term -> break :: else -> goto over fi
#endif
    :: true
    fi;
    n = 0; content = 0; i = 0; k = 0
  }
  od;
  atomic { /* whichever replica copies the shard */
    select (n : 0 .. N-1);
    index = (marked -> markedAt[n] : pinnedAt[n]);
    if
    :: step[n] != OUT && index != NONE ->
      count(index);
      assert(k == content && content >= least);
      for (i : 0 .. LOG-1) { assert(i >= index || log[i] != LATE) }
    :: else
    fi
  }
over:
  ended = true
}
