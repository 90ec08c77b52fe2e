# A restore revoked one of the cluster's own nodes while that was stopped

- **Found by** an independent test.
- **How it showed.** Two clusters shared an authority and names of nodes. A restore adopted the other's revocation of a node that was down, which then never joined.
- **Cause.** The list was compared only with the credentials that were connected at that moment.
- **Fix.** The leader goes by the members in the catalog. A new name that could pass for one is adopted only if that member has shown other credentials. If it has shown none, the restore is refused, and `--allow-missing-revocations` leaves just those names out.
- **Rejected.** Recording each node's credentials in the catalog. It spares that refusal, but needs a new record and still has nothing for coordinators, or for nodes that stopped before an upgrade.
- **Cost.** One connection to each member that a new name could pass for.
- **Test.** `TestARestoreRevokesNoNodeThatIsStopped`.
