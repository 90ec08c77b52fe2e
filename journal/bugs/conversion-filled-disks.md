# Rewriting another program's files filled the disks

**Found by** an independent test of the fix for [files without sizes](files-without-size-properties.md), which caused it. No release has it.

**How it showed.** A backup that fitted in 75% of the disks took them to 100%, and puts to other tables failed. So did a 20 MB backup with 1 MiB blocks,
whose pairs took 320 MB in our smaller blocks.

**Cause.** The plan and the nodes count a shard's stored bytes once. The rewritten copy lay beside them uncounted, and could be of any size.

**Fix.** `Lease.Convert` sets room aside for a copy as large as the files, under the job's limit, and stops if it outgrows that. Without the room,
or if it grows, the checked files are attached as they are, as the last release did. They are measured without their properties, and the janitor mends an absurd size after a cut.

**Not chosen.** Pausing, or planning by logical bytes. Both turn away backups that fit, and that the last release restored.

**Test.** `TestConvertingStaysWithinTheRoomOfARestore` in `engine`.

**Cost.** A conversion that grows is wasted work. A file without sizes that is attached for lack of room has Pebble's absurd size from a cut until the janitor's rewrite, and
a race build panics at that cut. What that size did meanwhile, and the room for the rewrite of tiny files, have [an entry of their own](absurd-size-lost-the-reserve.md).

**Tried since, and left as a known issue.** `DB.Excise` of a span that can hold no key, just before the cut, divides an attached file without an estimate. But it gives each part half the size: parts of 99% and 5% of a 2 MB file both got 1,023,463 bytes.
The janitor would believe that, whereas it recognises the absurd size and rewrites the part. A cut at the file's last key failed, and got the absurd size as before.
`TestAPartOfAFileThatRecordsNoSizesHasASaneSizeBeforeAnyRewrite` is expected to fail.
