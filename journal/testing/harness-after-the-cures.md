# Two changes to the fault tests' operator

The first full run after the cures failed three seeds. In each the product did what its manual now says, and the test's stand-in for an operator did not. No limit, seed or check changed.

- **`TestPromisesHoldUnderFaults`, seeds 15 and 102.** It took a new token only after `REFUSED`. A change of tables is now also refused for good with `GAVE_UP`, `FROZEN` or `BEING_RESTORED`, so it repeated a spent token for ever. The changelog has this step, since other programs may do the same.
- **`TestAMoveKeepsItsPromisesUnderFaults`, seed 100052.** A lost cluster had made a table after its last point. A failback with `--discard-writes` now keeps such a table and names it, and the other cluster later took that name. The operator now drops exactly the tables that the job names, and only after an unplanned failover. That showed one fault of the product: the names were only in the first answer, so a repeat of the command lacked them. The job's record now keeps them (`TestARepeatedFailbackNamesTheTablesThatStay`).
