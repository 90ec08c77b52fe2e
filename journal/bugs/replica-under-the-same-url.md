# A planned move trusted a replica under the same URL

- **Found by** an independent test.
- **How it showed.** The standby's site had its own replica of the bucket, chosen by its own `AWS_ENDPOINT_URL`, and one point behind. `freeze`, `backup` and `job promote` all succeeded, and the last writes were missing.
- **Cause.** A term names its home by the URL's text and profile. The process's settings can choose another server for the same text.
- **Fix.** The term's STORE also has the endpoint that the settings chose, for each cloud, and so Azure's account. The standby then warns, and its promotion needs `--from-copy`. Who owns a repository goes by PLACE, which is unchanged.
- **At the same path or host name,** a replica has the bytes that the home had a moment earlier, so [no rule tells a move from a failover](../restore/what-a-repository-proves.md#a-replica-at-the-sources-own-url). The manual's move says which it is, with `job promote --frozen`, and then waits for the frozen point. Before cluster version 7 it does not wait, but fails once it has opened another. The plain command stays a known issue.
- **Cost.** Two sites that reach one store through different endpoints need `--from-copy`, as they do if their URLs differ.
- **Test.** `TestAReplicaUnderTheOwnersURLIsNotTheHome`, `TestAStoresEndpointFollowsTheProcessesSettings`, `TestAPlannedMoveWaitsForTheFrozenPoint`, `TestAPlannedMoveThatWaitsCanBecomeAFailover`.
