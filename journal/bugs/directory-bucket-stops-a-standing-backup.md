# A standing backup to an S3 directory bucket stopped after 63 points

- **Found by** an independent test.
- **How it showed.** The job stayed paused with "the store does not implement this request", and a long repository restored only with `--point`. The fifth release went on.
- **Cause.** Long folders are listed from a bookmark, with `start-after`, and one job's holds by a prefix that ends in no slash. Such buckets refuse both. Only `finalize` fell back to a whole listing.
- **Fix.** `objstore` has the one fallback: a partial listing that is refused or denied becomes a whole one, which is filtered and sorted, since those buckets list in any order. `finalize` lost its own.
- **Cost.** In such a bucket each point lists all roots and entries, as in the fifth release, after one refused request each. Remembering the refusal would save only that request. Only a mock was tried.
- **Test.** `TestAStandingBackupGoesOnInABucketThatListsOnlyFromTheStart`, `TestPartsOfAFolderAreListedWhetherOrNotTheStoreCanDoThat`.
