# An export passed without a table that it was asked for

**Found by** an independent test of clients.

**How it showed.** `export --tables a --tables b` exited with 0 and without `b`, if `b` was renamed or dropped as it started.

**Cause.** Each glob was checked against a listing of its own, and the tables came from a later one.

**Fix.** The globs are checked against the listing that is exported. One earlier listing of all of them still refuses a typo before anything is printed.

**Test.** `TestAGlobWhoseTableGoesAsTheExportStartsFailsIt`. **Cost.** None.
