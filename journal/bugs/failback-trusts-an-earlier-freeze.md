# A failback gave up writes, trusting a point of an earlier freeze

- **Found by** an independent test, before any release had it.
- **How it showed.** A frozen cluster's backup was slow. The operator unfroze it, clients wrote, and it was frozen again before the backup ended. A failback then took that backup to have every write, and discarded those from between the freezes.
- **Cause.** A cut's place among freezes was the revision of the command that recorded it. A single backup that shares a standing one's point repeats that command once the point is stored.
- **Fix.** The command carries the revision that was read together with the freeze, just after the cut.
- **Test.** `TestAFailbackDoesNotTrustAPointOfAnEarlierFreeze`.
