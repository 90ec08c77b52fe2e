# A planned move trusted a replica under the same URL

- **Found by** an independent test.
- **How it showed.** The standby's site had its own replica of the bucket, chosen by its own `AWS_ENDPOINT_URL`, and one point behind. `freeze`, `backup` and `job promote` all succeeded, and the last writes were missing.
- **Cause.** A term names its home by the URL's text and profile. The process's settings can choose another server for the same text.
- **Fix.** The term's STORE also has the endpoint that the settings chose, for each cloud, and so Azure's account. The standby then warns, and its promotion needs `--from-copy`. Who owns a repository goes by PLACE, which is unchanged.
- **Still open.** A replica in a folder of the same path, or behind the same host name. It has the bytes that the home had a moment earlier, so no reading tells a move from a failover there. An inode's number would catch `rsync`, but not a replicated volume, and is not stable on all shares. Only a promotion that is told to expect a frozen point could.
- **Cost.** Two sites that reach one store through different endpoints need `--from-copy`, as they do if their URLs differ.
- **Test.** `TestAReplicaUnderTheOwnersURLIsNotTheHome`, `TestAStoresEndpointFollowsTheProcessesSettings`.
