# Removing a dead coordinator removed a sound node of the same name

- **Found by** an independent test of the operator's tools.
- **How it showed.** A machine ran both under its host name. `node remove NAME` drained the node, barred its folder for good and exited with 0. The coordinator could then never be removed.
- **Cause.** Names are unique only within a role. `node remove` looked among the nodes first, and `recover --gone` among the coordinators.
- **Fix.** Both refuse a shared name, and take `node/NAME` or `coordinator/NAME`. Refusing the name when a process starts was rejected, as clusters that have one would no longer start.
- **Test.** `TestRemovingACoordinatorLeavesANodeOfTheSameNameAlone` in `test/e2e`.
- **Cost.** Scripts must add the role to a shared name.
