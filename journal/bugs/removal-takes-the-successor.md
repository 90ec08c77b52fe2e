# One `node remove` removed a node and then its replacement

- **Found by** an independent test of the core.
- **How it showed.** The reply was lost, the replacement joined under the same name, and the command's own retry removed that too. No data was lost.
- **Cause.** Only the first step was under the command's token. The last went by name, for coordinators too.
- **Fix.** A node is removed only while it is still draining, which its successor is not. A coordinator's removed seat records the token, and a try with that token changes nothing more.
- **Cost.** One more field in the stored list of coordinators, which earlier data lacks harmlessly.
- **Test.** `TestARepeatedRemovalLeavesTheSuccessorAlone` in `test/e2e`.
