# The catalog judged its keepers by their former zones

- **Found by** independent tests of the catalog and of maintenance.
- **How it showed.** After coordinators were restarted with corrected zones, one zone held three keepers, and its loss stopped the catalog. After nodes had left the zone `default`, `status` said for good that the catalog needed it.
- **Cause.** A coordinator's zone came from its seat, which is written once. Two lists of keepers counted as equal if they had the same disks, so a new zone was never recorded.
- **Fix.** A coordinator's zone is that of its last greeting, and lists differ if any zone does.
- **Cost.** One change of keepers for each keeper that changes its zone.
- **Test.** `TestAKeeperInAnotherZoneIsAChange`.
