# A failed request blamed a follower

- **Found by** independent tests of clients, beside three other faults.
- **How it showed.** With a silent leader or no catalog, the error ended in "not the leader".
- **Cause.** It gave the cause of the last try, and a round ends at a follower.
- **Fix.** A replica that only names the leader does not replace an earlier cause.
- **Test.** `TestAFailureNamesTheLeadersTroubleAndNotItsFollowers` in `internal/transport/route`.
- **Cost.** None.
