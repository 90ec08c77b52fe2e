# A change of witnesses can stay unfinished while a zone is away (open)

- **Found by** the simulation of replication, in seed 8074229. The other 199,999 of seeds 7000001 to 7100000 and 8000001 to 8100000 passed. It has not been seen on real processes.
- **How it shows.** Nine nodes lose a zone, and one node crashes and starts again 8 s later. Another then replaces a witness, and two simulated minutes later still keeps its former ones. Clients were served meanwhile, and no answer was wrong.
- **Cause, as far as it is known.** Of its five new witnesses two are in the absent zone, and it is not sure of the one that restarted. That leaves two, and the change needs three. Why it does not become sure of that witness was not found.
  It may be a form of [the wait after a reboot](cloned-witness.md#why-something-must-wait).
- **Not fixed.** No fix was tried. It was found after the last change to the rules for old disks that could still be checked, and a mistake in those loses writes.
- **Test.** `TestAChangeOfWitnessesEndsWhileAZoneIsAway` replays the seed, and is expected to fail.
