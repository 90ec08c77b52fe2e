# `--as-of` passed the end of a copy

- **Found by** an independent test.
- **How it showed.** `restore COPY --as-of T --replace`, for a time after the last `backups copy`, overwrote live tables with the copy's older point, and exited with 0. So did a lagging replica that another program had made, even one whose URL differed only by `profile=`. After the first store was lost and the cluster took the copy over, every time among the lost points gave the copy's last.
- **Cause.** The newest point of any history answered for all later times. The first root after a take-over named the copy's last point as the one before it.
- **Fix.** A time after the newest point needs the URL that the last term names, in a history that no copy has brought. Terms now also have a digest of the profile. No time before a take-over chooses a point.
- **Found after it,** by an independent test. The home stayed at the profile that had begun a term, so a change of profile now begins one. A repository's former URL stayed a home, so a cluster now refuses a time there after its own take-over elsewhere.
- **Cost.** Such times need `--point`, which the refusal names. That includes the real repository under another spelling, and one whose last term is an earlier release's, until its next point.
- **Tests.** `TestOnlyTheOwnersURLShowsThatNoLaterPointExists`, `TestTheHomeFollowsTheOwnersProfile`, `TestTheOwnerTrustsNoFormerURL`, `TestTheOwnerTrustsNoRepositoryThatWasPutBack`, `TestAReplicaAnswersForALaterTimeOnlyBesideItsOriginal`, `TestNoChainOfCopiesGivesAWrongPoint`.
