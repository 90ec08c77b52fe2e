# `verify` was silent for minutes beside a restore that had not listed its tables

- **Found by** an independent test of the commands.
- **How it showed.** With a restore stuck before it had written its tables, `verify` said nothing for over a minute, where it should fail and name the job.
- **Cause.** The leader waited 15 s and answered `unavailable`, and the command asked again up to ten times.
- **Fix.** After its one wait the leader refuses, and names the job.
- **Test.** `TestAVerifyBesideAStuckPlanIsRefused` in `coordinator`.
