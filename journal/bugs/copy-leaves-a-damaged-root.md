# `backups copy` did not mend a damaged root

- **Found by** an independent test. It exited with 1, and asked the operator to delete the root at the destination.
- **Cause.** Roots were only ever created, so any that differed from the source's was refused.
- **Fix.** A point's root that does not open, or whose manifest is invalid once its objects are mended, is overwritten under the same hold as a new one. Two valid roots that differ are still refused, since either may be the altered one.
- **Cost.** None.
- **Test.** `TestACopyMendsADamagedRoot`.
