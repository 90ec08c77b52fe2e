# An import needed the right to list, and found out after its upload

**Found by** an independent test of backups and stores. It came with the [check before the root](backup-without-proof.md), and no release has it.

**How it showed.** With an identity that may read and write but not list, `import` uploaded everything and failed. No later import deleted its files.

**Cause.** The check looked for files only in a listing. And the import deleted its mark before the check, so any failure or kill there left unmarked files.

**Fix.** If listing is denied, the check reads a byte of each file, which gives its size. The mark goes after the first check has passed, just before the root is sent.

**Not on S3.** A second independent test showed that this helps only where a missing object still gets a 404. Without `s3:ListBucket`, S3 answers 403, so an import cannot see
that no backup is there. It stops at its first request, as it always has. The error and the documents now name the rights that it needs.

**Tests.** `TestAnImportThatMayNotListStillChecksItsFiles`, `TestAnImportThatCannotSeeAMissingRootNamesItsRightsAndStoresNothing` and `TestARerunDeletesWhatAFailedCheckLeft`.

**Cost.** One request for each file, only without the right to list.
