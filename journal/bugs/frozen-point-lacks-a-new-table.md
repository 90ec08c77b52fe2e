# A planned move left a large new table behind

- **Found by** an independent test. A rate-limited standing backup was storing a new table aside. `freeze --now`, `backup --full` and `job promote` all exited with 0, and the new cluster had no such table.
- **Cause.** Any cut under a freeze was marked as frozen, also one that then went on without late tables. Those partial points were newer than the operator's whole one, so the promotion opened one of them.
- **Fix.** A frozen cluster's point waits for a copy that runs aside, and never gives up on a new table. A cut that a freeze overtakes, and that lacks such a table, is taken again.
- **Cost.** While it is frozen and such a table is being stored, a standing backup adds no point. No writes arrive then, and a single backup waited for that table already.
- **Test.** `TestAFrozenPointLeavesNoTableOut`.
