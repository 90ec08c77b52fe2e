# Outdated credentials got the wrong advice, or no name

- **Found by** [an independent test of credentials](../testing/credentials.md), and repeated on real processes.
- **How it showed.** A folder of a former authority, or of another cluster, got a bare TLS error and the advice to check that the coordinators run.
  `cert show` on an expired folder did not say whose it was, although a renewal needs the same name and limits.
- **Cause.** Neither TLS error had an explanation, and that advice followed every failure to connect. A folder was verified before its holder was read.
- **Fix.** Both errors now say that the folders' authorities differ, and advise `cert issue`. The advice on coordinators is left out if all fail in that way. Every command that meets an expired folder describes its holder.
- **Not changed.** Such a command still tries until its timeout, since coordinators trust different authorities for a while during a change.
- **Cost.** None.
- **Tests.** `TestAFolderOfAnotherAuthorityIsToldToGetNewCredentials`, `TestShowNamesExpiredCredentials`.
