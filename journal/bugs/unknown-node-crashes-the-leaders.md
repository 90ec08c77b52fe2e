# A misspelt node name crashed each leader

An independent test called `ChangeNode` with `check_only` and a name that was no node's. The leader read a nil record and died. The manual says to try the next coordinator, which died too.

The first fix looked the name up in the `check_only` branch. The new fuzz test broke that in its first run: a request to announce maintenance, with a token that another command had used, skips the catalog's check and gets to the same place.
So `judgeStop`, which reads the record, now refuses the name, under the same lock. That costs nothing.

`TestFuzzedCallsStopNoCoordinator` fills in every request of `Admin` and `Directory` by reflection, beside running jobs. Any other such bug now [fails only its call](../cluster/surviving-panics.md).
