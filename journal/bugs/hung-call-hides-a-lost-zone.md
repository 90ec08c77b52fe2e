# A node that had been cut off took 10 s longer to notice a lost zone

- **Found by** the simulation of replication.
- **How it showed.** A node was cut off for 2 s, a zone was lost, and a witness rebooted 4 s later. The node's shards waited for the zone, which should happen only within about 3 s of its loss.
- **Cause.** A host made one call at a time to each witness, and those that were lost in the cut hung for 10 s. It withdraws a silent witness only when three others have answered since.
- **Fix.** A call to a witness that is a second old no longer keeps the next from being made. Answers count in the order of their calls, so a slow witness still counts.
- **Cost.** Up to ten calls wait for each silent witness, instead of one.
- **Test.** `TestAWitnessMayRebootOnceANodeThatWasCutOffCouldNoticeALostZone` has the demand that had been taken out.
