# An old node that had been stopped kept a new cluster from starting

- **Found by** an independent test of the catalog.
- **How it showed.** One machine of a lost cluster started on its old folder and was stopped again. No empty catalog could be started from then on, and no message said to restart the coordinators.
- **Cause.** A coordinator keeps each name's last hello for its whole run, and a blank catalog stopped for any of them.
- **Fix.** It stops only for nodes that answer, or have called within 4 s.
- **Cost.** A blank catalog asks every process that it knows before it leads.
- **Test.** `TestBootstrapIsRefusedWhileAnyNodeOfAnEarlierClusterRuns`.
