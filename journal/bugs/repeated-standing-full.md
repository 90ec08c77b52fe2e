# A repeated standing backup with `--full` stored nothing anew

- **Found by** an independent test of the fixes to repositories. After a file had rotted, the operator repeated `backup --every --full`. It attached to the running job and exited with 0, and later points still shared that file.
- **Cause.** A job's `--full` holds only for its first point, but the job still matched the command.
- **Fix.** Once the job has a point, the repeat is refused, with the advice to leave out `--every`. The standing job then goes on from that full point.
- **Test.** `TestARepeatDoesNotPassForAnotherFullPoint`.
- **Cost.** A script that repeats the command to make sure that the job runs must leave out `--full`.
