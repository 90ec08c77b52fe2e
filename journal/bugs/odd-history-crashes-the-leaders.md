# One odd history entry crashed each leader, again after every restart

An independent test added an entry with a right digest and `"newest": "20270110"` to a repository. A standing backup sliced that id at byte 19, and panicked. Each new leader resumed the job, so nobody could cancel it.

`decodeEntry` checked the digest and the fields' names, but no id. It now checks every id, and the order of `aside`. An entry that fails counts as damaged, so the job pauses and names it. A writer decodes its own entry first, and stores none that a reader would refuse.
That costs one match of a pattern for each id.

`TestAnOddOrLargeEntryCountsAsDamaged` shows it. `TestNoForgedHistoryMakesACommandPanicOrLoop` runs every operation on histories whose ids are well formed and make no sense, and `TestFuzzedRepositoriesStopNoProcess` runs the real commands and jobs.
