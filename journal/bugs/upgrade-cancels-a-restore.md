# An upgrade from the fifth release cancelled a restore whose plan was being written

- **Found by** an independent test, which upgraded the leading coordinator just after it had accepted 100,000 tables.
- **How it showed.** The new leader cancelled the job. Going back left it paused for good.
- **Cause.** A leader finishes a plan by making the same split again. The sixth release's planner differs from the fifth's in one estimate, and was used whatever the job or the cluster's version.
- **Fix.** The planner can make either split. A job is finished by the one that began it, and a cluster below version 6 begins with the earlier one. `plan.Version` is unchanged.
- **Cost.** Until `upgrade finish`, a restore of tiny tables may wait for merges, as under the fifth release.
- **The fix caused a bug,** which an independent test found: a coordinator of the sixth release, in a cluster still at version 5, cancelled such a plan. Below version 6, the leader now asks the live coordinators for their releases, and uses the later planner if one runs the sixth.
  If none does, going back to the sixth release still cancels the plan. That is a known issue, since no plan suits both releases.
- **Tests.** `TestTheFifthReleasesSplitsCanBeMadeAgain` in `plan`, and `earlier_plan_test.go` in `coordinator`.
