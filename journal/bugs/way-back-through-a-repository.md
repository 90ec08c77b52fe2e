# The manual's way back from a finished upgrade did not work with a repository

- **Found by** an independent tester's reading, and shown on real processes.
- **How it showed.** After `upgrade finish` and one more recovery point, the fourth release refused to restore even a point that it had written.
- **Cause.** The first such point gives the repository a history, and a format that keeps that release from pruning or adding to it. The changelog said so, and the page on upgrading did not.
- **Fix.** That page asks for a single backup before the upgrade. The fourth release restored one in the same run.
- **Cost.** Room for one more backup.
- **Test.** None, since no code changed.
