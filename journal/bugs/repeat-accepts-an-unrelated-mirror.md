# A repeated restore whose repository was gone accepted an unrelated `--mirror`

- **Found by** an independent test.
- **How it showed.** The command exited with 0 and no warning, although the mirror was another repository. The job did not read it.
- **Cause.** A repeat may stand for its job if the store says that the job's backup is gone. That looked only at the first URL.
- **Fix** (`jobs/restores/attach.go`). It holds only if every URL is one that the job has, or was asked to read.
- **Test.** `TestARepeatedRestoreWhoseRepositoryIsGoneTakesNoUnrelatedMirror` in `test/whole`.
