# A promotion succeeded at an old or wrong point

**Seen,** each time with exit status 0:

- The main store was silent, and a mirror that another program filled lagged. The promotion opened the mirror's point, without the last writes.
- A move was called off, and made again later. `job promote` did nothing, and printed the first move's summary.
- An old copy of the source's disks had taken the repository over. The standby paused, but a promotion went on. So did a standby that had earlier been resumed for another reason.
- The source's backup left tables out, and the summary claimed every acknowledged write.

**Cause:** each took the lack of a sign for proof: a location without the mark of a copy was the original, a repeat meant the same point, and any resume was consent.

**Fix:** a promotion passes over only a location that it has seen to be a copy. A repeat looks at the repository. A resume accepts only the tenure that the pause has named. The summary gives the point's patterns.
