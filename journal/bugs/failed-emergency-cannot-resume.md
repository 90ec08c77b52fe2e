# A failed `restore --emergency` could not be resumed

**Found by** an independent test of the operator's tools. With disks at 87% and the missing file put back, `job resume` refused a table of 200 kB for lack of room.

**Cause.** Only a running job had the emergency limit, and a resume chooses its nodes while the job is still failed. Repeating the command with `--emergency` also
reached only running jobs.

**Fix.** Nodes for a job's new shard are chosen under its request's limit, and a repeat raises the limit of a failed job too.

**Test.** `TestAFailedJobIsResumedAsAnEmergency` in `simulation`.

**Cost.** A coordinator of the last release ignores such a repeat, so during an upgrade it may have to be given again.
