# With a backup key, a planned move could wait for good after its own take-over

- **Found by** an independent test, with no fault. No release has it.
- **How it showed.** `job promote` took the repository over, and then said for ever that the history passed over a later point. The source was frozen and no longer the owner, so neither cluster took writes.
- **Cause.** Anyone who can create an object can change the history, so in an encrypted repository no history may hide a root that the key opens. But a take-over rightly sets aside a root that lands while it is made, and the promotion then refused its own work.
- **Fix.** Once the catalog records that this promotion has taken the repository over, its looks accept the history. By then the standby has the point that was newest when it was promoted, and found that under the full rule, so a forged history cannot give it an older one.
- **A gap in that fix,** found by the next test: a repeated `job promote` counts as a new promotion, so the record no longer matched. The leader now remembers the take-over for as long as the standby stays promoted.
- **Not chosen.** Trusting a history whose last owner is this cluster: such an entry can be forged too. So a leader that dies between the take-over and its record, in that same race, still needs the `--now` that the job names. That is a known issue, seen in 2 of 26 encrypted moves whose leader could be killed.
- **Cost.** None.
- **Tests.** `TestAPromotionEndsThoughItSetsAnEncryptedRootAside`, `TestARepeatedPromotionEnds…`, and the marked `TestAPromotionThatSetsAnEncryptedRootAsideOutlastsItsLeader`.
