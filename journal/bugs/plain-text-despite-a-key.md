# Backups were written in plain text by a cluster that had a key

- **Found by** independent tests of the operator's tools and of recovery points.
- **How it showed.** Values could be read in the store, and nothing said so, after all coordinators had restarted without their key; when a standing backup went on after they had got one; and with `--backup-key ''`.
- **Cause.** Having no key was taken as a wish for plain text. The coordinators were compared only with each other.
- **Fix.** The catalog notes for good that a leader has had a key. From then on only `--plaintext` permits plain text, which each step of a job checks. An empty option is refused, and reports say whether a backup is encrypted.
- **Rejected.** Going by the jobs' records alone, since those are forgotten; they stand in only until `upgrade finish`. Storing the key's id, since changing keys is allowed. Encrypting the standing job's next point, since a repository has one key.
- **Cost.** One log command. A cluster that gives up encryption needs `--plaintext` from then on.
- **Test.** `TestAClusterThatHasHadAKeyWritesNoPlainTextUnasked`, `TestAnEmptyKeyOptionIsRefused`.
