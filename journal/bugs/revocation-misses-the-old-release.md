# A revocation in mid-upgrade missed the old release's nodes

**Found by** an independent test of clients and their guards.

**How it showed.** `cert revoke` succeeded for credentials that the fourth release had issued without a name. 12 s later they overwrote a key through a node that still ran that release.

**Cause.** Such credentials have several names now, and that release knows one. Its leader took a new node's word that it had seen the new name, and revoked only that. And a renewal stored the new name where that release reads it, so a revocation of the old name missed the renewed certificate.

**Fix.** A renewal keeps, as its common name, the name that the fourth release gave it. A node no longer vouches to such a leader for credentials with several names, and `cert issue` does not record them as issued. With `--force`, and no process that has seen the certificate, only the name given is revoked, as for any misspelling; the manual says which to give.

**Cost.** Revoking such credentials while they are unused takes `--force`, even just after a renewal.

**Tests.** `TestTheFourthReleaseKnowsARenewalByTheSameName`. The case of the old leader was checked only with both releases' programs, by the finder's script.
