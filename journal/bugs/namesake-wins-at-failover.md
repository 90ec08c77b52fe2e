# A change of leader let a refused namesake displace a healthy node

- **Found by** an independent test of the core.
- **How it showed.** Empty machines were started by mistake under names in use, and refused. When the leading coordinator was killed, the next one admitted whichever asked first. With three such, `status` advised dropping tables whose three copies were running.
- **Cause.** A name was taken only while its node had a session, and a new leader has none.
- **Fix.** Before a name moves to another address, the leader dials the old one, and refuses if a node of that name answers.
- **Rejected.** Waiting out the new leader's first seconds: a busy node can take longer, and a broken session opens the same gap at any time.
- **Cost.** A replacement at a new address joins up to 4 s later if the old address is silent.
- **Test.** `TestANamesakeDoesNotDisplaceANodeThatHasYetToFindTheLeader` in `internal/coordinator`.
