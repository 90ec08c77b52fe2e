# A plain gRPC client that sent no header could reach another cluster

- **Found by** an independent test. It was a known issue of the sixth release.
- **How it showed.** With a shared authority and a reused address, such a client read and wrote another cluster.
- **Cause.** Nothing that it sent said which cluster it meant.
- **Fix.** A new certificate holds the coordinators' addresses of its folder, in the subject's street addresses, which earlier releases ignore. A server goes by those when a caller sends neither Longshore's opening nor the header. The header may now have spaces.
- **The same for a server of the fifth release,** which states no coordinators and so passed the Go client's check. It is now refused if most of the folder's coordinators have left its version behind.
- **Cost.** After most coordinators move, or if its folder lists proxies, a plain client with a new certificate needs the header or a renewal. The refusal says so. Each connection to a server of the fifth release first asks the other coordinators.
- **Tests.** `TestAPlainClientThatNamesNoCoordinatorsReachesNoOtherCluster`, `TestAServerOfTheFifthReleaseIsNotOfAClusterThatHasLeftItBehind`.

## What cannot be detected

- **An earlier certificate** makes a client send the same bytes whichever cluster it means, so no server can tell. Only renewal cures it.
- **A cluster with the same authority at two of the three addresses** is, to a client that has only its folder, exactly a lost cluster that was founded again in its place, with one coordinator moved. Clients must follow that one, since their folders are read-only and a recovery cannot wait for every application. Any rule gives both the same answer.
- **Two clusters that both run the fifth release** state nothing that differs.
