# Under a leader of the fourth release, `cert revoke` claimed that every process refused the name

- **Found by** an independent test of the guards.
- **How it showed.** In mid-upgrade the command exited with 0 at once, while a node that was cut off still served the holder.
- **Cause.** That leader asks no process, and the command took its empty list of laggards for a confirmation.
- **Fix.** The reply now says that all were asked. Without that, the command says that the name is revoked but not confirmed, and exits with 1.
- **Cost.** The new command never exits with 0 under such a leader.
- **Test.** `TestRevokeSucceedsOnlyIfEveryProcessWasAsked`.
