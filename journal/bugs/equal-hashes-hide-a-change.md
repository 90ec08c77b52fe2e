# A client could keep a change out of later recovery points

- **Found by** a review of the manual, which had it as a limit.
- **How it showed.** Two values that end in the right 16 bytes have one XXH3, and need no search. After one replaced the other, every later point restored the first.
- **Cause.** Both the test for an unchanged file and the comparison with a hash list trusted the checksum's hash.
- **Fix.** Each entry has a SHA-256 of its pairs. Hash lists hold eight bytes of SHA-256, salted with their writer's random id. That is chosen after the file's pairs, so even a client that reads the repository needs a second preimage, at 2^64 tries. Pairs that are put later are in change lists, and are compared in full.
- **Rejected.** The entry's digest alone, which misses a crafted change beside an honest one. A seeded XXH3, which makes no promise against crafted input. Unsalted hashes of 16 bytes, which double what a point reads for the same strength. Reading old files to give them digests, which moves as many bytes as storing them and leaves them without hash lists.
- **Cost.** SHA-256 of all that a point reads, three times for a changed file: [81% more CPU for a full point, and 36% for the next](../testing/cost-of-the-fixes.md). About 35 stored bytes for each entry. Files from before the upgrade are stored once more. A hash list is no longer checked against its file's checksum, only against its own digest and the count of keys.
- **Test.** `TestAChangeThatKeepsTheChecksumIsStored`.
