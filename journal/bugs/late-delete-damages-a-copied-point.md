# A prune's slow deletion removed a file that a copy had put back

**Found by** an independent test of object stores.

**How it showed.** Both commands succeeded, and then the copied point lacked a file.

**Cause.** A retry that succeeded hid the try that got no answer, so the prune withdrew its notice.

**Fix.** The notice stays for just those objects and roots. [Late requests](../restore/late-requests.md) has the design.

**Cost.** Copies that would bring those points back fail until `--release`, or until the source prunes them too.

**Tests.** `TestACopyBringsBackNothingThatALateDeleteMayRemove`.
