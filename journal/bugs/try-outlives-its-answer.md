# A command's try could outlive the record of its answer

- **Found by** reading the code; it has not been seen on real processes.
- **How it would show.** The catalog keeps the last 4,096 answers. A try that was held up, or repeated after a long break, for more than that many other commands could act after its refusal, act twice,
  or be refused although it had acted.
- **Cause.** Only table changes said since when they had been tried.
- **Fix.** Every command carries a revision from before its first try, and the catalog neither applies nor refuses one that is older than an answer that it has forgotten. The command says "outcome unknown".
  A caller that sends no revision gets the one at which its try arrives. Keeping answers for a fixed time was rejected: it rests on clocks, and has no bound on memory.
- **Test.** `TestATryThatOutlivesItsAnswerNeitherActsNorIsRefused` in `internal/coordinator`.
- **Cost.** An optional field in five requests and in the catalog's log entries. Table commands make one call fewer.
