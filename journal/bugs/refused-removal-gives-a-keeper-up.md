# A refused `recover --gone` still gave a keeper up

- **Found by** an independent test of the catalog.
- **How it showed.** The catalog waited for two of three nodes. One returned during `recover --gone`, which was refused. When both were next down, the leader committed with the third alone. After a lost disk and a rollback of the coordinators, a restored table was denied.
- **Cause.** The coordinator must stop waiting for a keeper before it can lead, and so before it can check the command. Nothing took that back.
- **Fix.** It ends when the keeper answers, when the command is refused because the node is live, or when the coordinator loses the lead of its group.
- **Cost.** After such a change of leader, the command may have to be repeated, as it already had to be if another coordinator took over.
- **Test.** `TestAKeeperThatReturnsIsNoLongerGivenUp`.
