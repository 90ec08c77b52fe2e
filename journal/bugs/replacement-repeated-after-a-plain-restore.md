# A repeated `--replace` ran again once its table had been dropped and restored plainly

- **Found by** an independent test.
- **How it showed.** `restore monday --replace` ended. The table was later dropped, restored from a newer backup and written to. The first command, repeated, exited with 0 and erased all that.
- **Cause.** A later job that had replaced nothing counted as proof that the operator had dealt with the first job's table. That says nothing of the writes since.
- **Fix.** The exception is deleted. A new `--id` asks for a second replacement.
- **Test.** `TestAReplacementFromARepositoryIsARepeatAtAnyURL`.
