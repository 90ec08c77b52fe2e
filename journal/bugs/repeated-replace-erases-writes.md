# Repeating `restore --replace` erased every later write

- **Found by** an independent test of the operator's tools. After Ctrl-C the job ended unseen, clients wrote, and the same command, as the manual advised, replaced the tables again.
- **Cause.** A request without an id matched only unfinished jobs. After that, taken names were the only guard, and `--replace` removes it.
- **Fix.** Without an id, a replacement is refused if an ended one had the same source, and either the same selection or one of the same tables. The source is the digest, or a URL with its choice of point,
  since a repeat may find a newer point there. When such a job is forgotten, hashes of its id and sources stay in the catalog's header. A table whose own job is forgotten needs an id, which covers jobs forgotten before the upgrade.
- **Rejected.** Attaching to the ended job with status 0: an operator who does want a second rollback would be told that it had happened. Demanding `--id` for every replacement: it breaks each documented first use.
- **Tests.** `TestRepeatingAReplacementDiscardsNoWrite` and `TestARepeatedReplacementIsKnownOnceItsJobIsForgotten`.
- **Cost.** A deliberate second replacement needs `--id`. The catalog keeps about 24 bytes for each replacing job, for ever.
- **A gap in that fix:** [a job that was forgotten before `upgrade finish`](replacement-forgotten-in-mid-upgrade.md) left no mark.
