# One outage of a disk made the next take longer to notice

**Found by** `lab chaos`, seed 400124 of the trial `frozen disk`.

**How it showed.** A frozen disk went unnoticed for 12 s, and its shards did not serve meanwhile. The same disk had been full for 7 s a little earlier.

**Cause.** A write's limit was twice the slowest recent write, so that a disk that is always slow can still commit. A single outage taught it as much as lasting slowness did.

**Fix.** The limit follows the second slowest, and writes that waited together count as one.

**Test.** `TestASlowDiskIsStalledOnlyUntilItsPaceIsKnown`, which used to demand that one slow write raises the limit.

**Cost.** A disk that is always slow raises one more false alarm, and so loses its leaderships once more.
