# `status` advised emptying the data folder of a node that had been replaced

- **Found by** an independent test of the operator's commands.
- **How it showed.** A removed node was started and stopped again. For 30 s `status` still said "n was removed from the cluster; empty its data folder", even after a successor had joined as n. Following that would have deleted the successor's data.
- **Cause.** A refusal was forgotten only after 30 s, or on a hello from the same address. Its words named the node, and not the process.
- **Fix.** Admitting a node forgets every refusal under its name. A removed or foreign process that asks from elsewhere while another has the name is named by its address, and the advice is to stop it.
  A removed or superseded run asks twice a second, so it is listed for only 5 s after its last hello.
- **Tests.** `TestNoAdviceToEmptyAFolderNamesASuccessor` and `TestADismissedRunIsListedOnlyWhileItAsks` in `internal/coordinator`.
