# Revoked credentials without a name could give themselves another

- **Found by** an independent test of credentials. A revoked operator rewrote its certificate's signature from (r, s) to (r, n - s), which needs no key, and dropped a table.
- **Cause.** A certificate with no name went by a hash of all its bytes, and the signature is not among the signed ones. Each renewal changed that hash too, so a revocation missed copies of the earlier folder.
- **Fix.** Every new certificate stores a name, random by default, and a renewal keeps it. An older one goes by a hash of its signed part.
  It also answers to the two hashes that the fourth release could have shown, computed from a fresh encoding so that padding changes nothing. A renewal stores those too.
- **Rejected.** Normalizing the signature, and keeping the old hash as the name: Go signs with either form, so half of all names would have changed anyway.
- **Tests.** `TestRewritingASignatureChangesNoName`, `TestRenewingKeepsEveryName` and `TestARevocationOfAFormerNameHolds`.
  `TestRenewingUnnamedCredentialsKeepsTheirNameAndLimits` replaces the test of the advice to revoke a former name, since none is left to revoke.
- **Cost.** A renewal can no longer add a name or limits. `cert show` gives older unnamed credentials a new name, which processes of the fourth release do not know.
