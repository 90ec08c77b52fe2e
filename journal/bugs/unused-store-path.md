# `status` did not name a broken path to the store until a job used it

**Found by** a review of the promises.

**How it showed.** A path that broke between the points of a daily standing backup, or while a job was paused, stayed unnamed until the job went on.

**Cause.** Only a job's start and its own failures made suspects.

**Fix.** Every node tries the store of each unfinished job once a minute. That costs a read, and for a backup a refused upload of 10 kB. A cluster with no such job has no store: it cannot know whether a URL that it once used is still meant to be reachable, so naming it could be a false report.

**Test.** `TestTheStoreOfAJobThatWaitsIsTried`.
