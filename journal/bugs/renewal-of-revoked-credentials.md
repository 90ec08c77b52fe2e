# Renewing revoked credentials gave no warning

- **Found by** a review of the change that made renewals keep their name.
- **How it showed.** `cert issue` into the folder of revoked credentials reported plain success, and the cluster refused the result.
- **Cause.** Issuing does not ask the cluster.
- **Fix.** `cert revoke` notes the name in the authority's folder, and `cert issue` warns of such a name. Any other renewal says that it keeps the name, since another operator may have revoked that.
- **Rejected.** Asking the cluster, since the authority's folder should be kept offline. Refusing, since one authority may serve several clusters.
- **Test.** `TestRevocationsOutlastARestoreOntoNewDisks`.
