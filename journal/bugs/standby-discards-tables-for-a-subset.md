# A standby discarded the tables that a point left out

**Seen:** the bucket was emptied, and the source's next backup there had `--tables`. The standby applied that point, and deleted its other tables, which may have been their last copy.

**Cause:** it relied on a restore's check that a point lacks no table of an earlier one. That takes the absence of earlier roots for proof.

**Fix:** the standby tests the point's own patterns against the tables that it has. Only a backup that would have taken a table shows that it was dropped.
