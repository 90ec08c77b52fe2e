# A restarted witness was found late, so a crash 2 s after it could make shards wait for a lost zone

- **Found by** a second reader of a changed test, who saw that it allowed 3 s where the promises say about a second.
- **How it showed.** With a zone away and clients at work, nodes crashed in turn. Some could not prove their disks, and their shards waited for the zone. Nothing was lost.
- **Cause.** A host must call a witness's new run and list it before that run can prove it. Two things delayed the call.
  Only one call to a witness is made at a time, and under traffic one is nearly always under way, so it met the crash and hung. And after a failed call, the pause before the next dial (up to 1 s) and the wait for the next call (0.5 s) added up.
- **Fix.** A host that gets a stamp from a contact's new run gives up its call to the old one, and calls at once (`callNewRun`). A failed call ends the pause before the next dial.
- **A first fix** also gave up a call that followed a failed one. That could be the only try of a moved witness's new address, and `TestAGroupServesAfterAPowerCutWithoutOneMember` failed once.
- **Wrong guess.** That the hanging call was only the simulation's. Traffic was then stopped in the test, which made it easier, not harder.
- **Limit.** Coordinators get no stamps from their witnesses, and in a large cluster nor do most nodes. Their call to a machine that has lost power still ends only when its connection is reset or found silent.
- **Cost.** A host dials an absent witness or candidate up to twice as often.
- **Test.** `TestNodesMayCrashSoonAfterEachOtherWhileAZoneIsAway`, idle and busy, with gaps of 1 s for processes and 2 s for machines.

Seeds of 40 in which a shard waited, with six nodes and clients at work:

| Gap | Processes, before | After | Machines, before | After |
|---|---|---|---|---|
| 1 s | 7 | 0 | 22 | 15 |
| 1.5 s | 5 | 0 | 10 | 0 |
| 2 s | 6 | 0 | 7 | 0 |
| 3 s | 0 | 0 | 2 | 0 |

On real processes, with the fix, a witness that had been down for 2.5 s was listed 0.2 to 1.4 s after its start (about 20 listings, on a busy machine), and a crash after 1.0 s was not always proven.
That is the promise's "about a second" at its widest; by design the wait is at most 1 s, and the rest was not traced. Before the fix the delay was not measured. Counting the log's "proven" lines over longer runs gave nothing to rely on:
it missed some at gaps of 1.5 to 3 s, with and without the fix, but a node without replicas can be repaired before it is proven, and then logs no such line. The one miss that was examined, at 3 s, fits that.
