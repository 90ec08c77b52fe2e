# Coordinators that lacked the catalog took changes, and listed no revocations

- **Found by** an independent test of the catalog.
- **How it showed.** With the coordinators' disks lost and the nodes still down, `cert revocations` printed an empty list. A repair limit was acknowledged over gRPC, and was gone after the recovery.
- **Cause.** Calls chose among five checks, and the usual one let a blank catalog pass. Only the command line asked first whether there was a catalog.
- **Fix.** The usual check fails for a blank catalog. The few calls that must work then are listed in `coordinator/gate.go`.
- **Cost.** Nothing can be set or revoked before `bootstrap`.
- **Test.** `TestABlankCatalogServesOnlyTheCallsThatSaySo`, which fails for a call that it does not know.
